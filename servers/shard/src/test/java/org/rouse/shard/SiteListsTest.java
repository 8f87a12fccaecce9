package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspect.View;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.PointStateRow;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ZoneRow;

class SiteListsTest {
    private final TestCampus campus = new TestCampus();
    private final BuildingPlan.Builder more = BuildingPlan.newBuilder();

    @Test
    void aZoneHasWhatLiesDirectlyUnderItAndNothingOfAZoneWhoseNameBeginsAlike() {
        List.of("a/f1/r1/x", "a/f1/r1/y", "a/f1/r1", "a/f1/r1-b/x", "a/f1/hall", "a/f10/r1/x", "a/f1-b/x")
                .forEach(name -> device(name, "v"));
        install();

        assertThat(inspect(view(View.ZONES).setUnder("a/f1")).getZonesList())
                .extracting(ZoneRow::getName, ZoneRow::getDevices, ZoneRow::getIsDevice)
                .containsExactly(tuple("a/f1/hall", 1, true), tuple("a/f1/r1", 3, true), tuple("a/f1/r1-b", 1, false));
        assertThat(inspect(view(View.ZONES)).getZonesList())
                .extracting(ZoneRow::getName)
                .containsExactly("a");
        assertThat(inspect(view(View.ZONES).setUnder("a/f1/hall")).getZonesList())
                .isEmpty();
        assertThat(inspect(view(View.POINTS).setUnder("a/f1/r1")).getTotal()).isEqualTo(3);
    }

    @Test
    void aZoneIsNotFoundUntilAnEditGivesItADevice() {
        assertThat(ask(view(View.POINTS).setUnder("a/f1")).getNotFound()).contains("no device is at or under 'a/f1'");
        device("a/f1/x", "v");
        install();

        assertThat(inspect(view(View.POINTS).setUnder("a/f1")).getTotal()).isEqualTo(1);
    }

    @Test
    void pagesOfAnySizeGiveEachPointOnceThoughTheyEndInsideADevice() {
        device("a/z/p", "c", "a", "b");
        device("a/z/p-2", "b", "a");
        device("a/z/p.a", "a");
        install();

        for (int limit = 1; limit <= 7; limit++) {
            List<String> seen = new ArrayList<>();
            Inspect.Builder next = view(View.POINTS).setUnder("a/z").setLimit(limit);
            for (int page = 0; page < 7; page++) {
                List<PointStateRow> rows = inspect(next).getPointsList();
                assertThat(rows).hasSizeLessThanOrEqualTo(limit);
                for (PointStateRow row : rows) {
                    seen.add(row.getDevice() + " " + row.getPoint());
                    next.setAfter(row.getDevice()).setAfterPoint(row.getPoint());
                }
            }
            assertThat(seen).containsExactly("a/z/p a", "a/z/p b", "a/z/p c", "a/z/p-2 a", "a/z/p-2 b", "a/z/p.a a");
        }
    }

    @Test
    void aReadingKeepsItsValueAndItsTimeButIsNotObservedOnceItsGatewayIsLost() {
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(500);
        PointStateRow fresh = inspect(view(View.POINTS).setSearch("a/co2.v")).getPoints(0);
        campus.gateway("a").holdUpFor(60_000);
        campus.pass(6_000);

        assertThat(fresh.getValue().getInteger()).isEqualTo(11);
        assertThat(fresh.getObserved()).isTrue();
        assertThat(inspect(view(View.POINTS).setSearch("a/co2.v")).getPoints(0))
                .isEqualTo(fresh.toBuilder()
                        .setObserved(false)
                        .setHealth("unreachable")
                        .build());
    }

    @Test
    void whySaysThatAReadingIsOldAsSoonAsItsGatewayIsLost() {
        campus.install("rule high\nwhen\nrd a/co2 (\"v\", > 20)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(500);
        assertThat(why("high").getItems(0).getDoubt()).isEmpty();
        campus.gateway("a").holdUpFor(60_000);
        campus.pass(6_000);

        assertThat(why("high").getFacts(0)).contains("a/co2 may not be so now: no gateway serves its cell");
        assertThat(why("high").getFactsList()).anyMatch(fact -> fact.endsWith("is not met by what was last known."));
        assertThat(why("a/co2").getFactsList()).contains("Its health is unreachable.");
    }

    @Test
    void theEndOfAHoldIsUnconfirmedIfItCameInAnOutage() {
        campus.gateway("a").sample("a/fan", 0);
        campus.submit("hold a/fan (\"v\", 80) for 10s");
        campus.pass(1_000);
        assertThat(fan().getValue().getInteger()).isEqualTo(80);
        campus.gateway("a").holdUpFor(30_000);
        campus.pass(20_000);
        assertThat(fan().getEndedHold().getInteger()).isEqualTo(80);

        campus.pass(20_000);
        campus.gateway("a").sample("a/fan", 0);
        campus.pass(1_000);
        assertThat(fan().hasEndedHold()).isFalse();
    }

    @Test
    void aBatteryIsDueByTheDayOnWhichItWasFittedAndByNoDateThatCannotBeRead() {
        LocalDate today = LocalDate.ofInstant(
                Instant.ofEpochMilli(inspect(view(View.ZONES)).getNowUs() / 1000), ZoneOffset.UTC);
        // 2,400 mAh at 65.4 + 6 microamps.
        LocalDate spentToday = today.minusDays(1_399);
        device("a/late", "v")
                .putLabels("battery_fitted", spentToday.minusDays(5).toString());
        device("a/soon", "v")
                .putLabels("Battery Fitted", spentToday.plusDays(90).toString());
        device("a/later", "v")
                .putLabels("battery_fitted", spentToday.plusDays(91).toString());
        device("a/odd", "v").putLabels("battery_fitted", "1/5/2001");
        install();
        Inspect.Builder due =
                view(View.BATTERIES).setDueWithinMs(Duration.ofDays(90).toMillis());

        assertThat(inspect(due).getBatteriesList())
                .extracting(BatteryRow::getDevice, BatteryRow::getDue)
                .containsExactly(
                        tuple("a/late", today.minusDays(5).toString()),
                        tuple("a/soon", today.plusDays(90).toString()));
        assertThat(inspect(due.setAfter("a/late")).getBatteriesList())
                .extracting(BatteryRow::getDevice)
                .containsExactly("a/soon");
    }

    private DeviceSpec.Builder device(String name, String... points) {
        DeviceSpec.Builder device = more.addDevicesBuilder()
                .setName(name)
                .setCell("a/gw")
                .setAddress(100 + more.getDevicesCount())
                .setWakePeriodMs(1_000)
                .setAllowanceUa(6);
        List.of(points).forEach(point -> device.addPointsBuilder().setName(point));
        return device;
    }

    private PointStateRow fan() {
        return inspect(view(View.POINTS).setSearch("a/fan.v")).getPoints(0);
    }

    private Explanation why(String name) {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setExplain(name));
        campus.pass(100);
        return reply.get(0).getExplanation();
    }

    private void install() {
        campus.installWith(more);
        campus.pass(100);
    }

    private static Inspect.Builder view(View view) {
        return Inspect.newBuilder().setView(view).setLimit(10);
    }

    private Inspection inspect(Inspect.Builder request) {
        return ask(request).getInspection();
    }

    private ShardReply ask(Inspect.Builder request) {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setInspect(request));
        campus.pass(20);
        return reply.get(0);
    }
}
