package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspect.View;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TimelineRow;

class InspectionTest {
    private final TestCampus campus =
            new TestCampus("rule high\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 80)\nend");
    private final TestGateway gateway = campus.gateway("a");

    @Test
    void aSlowDeviceShowsAsAskedThenPendingAndItsTimelineSaysWhereTheTimeWent() {
        gateway.mute.add("a/fan");
        gateway.asleep.add("a/fan");
        gateway.offer("a/co2", 11, 0);
        campus.pass(300);
        assertThat(inspect(View.LOCKS, "").getLocksList())
                .extracting(LockRow::getBag, LockRow::getState)
                .containsExactly(tuple("a/co2", "locked"), tuple("a/fan", "asked"));
        assertThat(inspect(View.WAITS, "").getWaitsList()).isEmpty();
        gateway.mute.clear();
        campus.pass(700);
        assertThat(inspect(View.LOCKS, "").getLocksList())
                .extracting(LockRow::getBag, LockRow::getState)
                .containsExactly(tuple("a/fan", "pending"));
        gateway.asleep.clear();
        campus.pass(200);

        TimelineRow timeline = inspect(
                        View.TIMELINE,
                        inspect(View.TIMELINES, "high").getTimelines(0).getTxn())
                .getTimelines(0);
        TimelineRow.Part sensor = timeline.getParts(0);
        TimelineRow.Part fan = timeline.getParts(1);
        assertThat(sensor.getVotedInReport() && sensor.getReleased()).isTrue();
        assertThat(fan.getVotedUs() - fan.getCalledUs()).isBetween(300_000L, 400_000L);
        assertThat(fan.getToldUs()).isGreaterThan(timeline.getDecidedUs());
        assertThat(fan.getActedUs() - fan.getToldUs()).isBetween(600_000L, 850_000L);
        assertThat(inspect(View.LOCKS, "").getTotal()).isZero();
        assertThat(inspect(View.WAITS, "").getWaits(0).getBinsMap())
                .containsOnlyKeys(Figures.bin(fan.getDeliveredUs() - timeline.getSetOffUs()));
    }

    @Test
    void aLaterStageIsInTheTimelineOfItsCommitAndIsNoWaitOfItsOwn() {
        campus.install(
                "rule staged\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 1)\nthen\nput a/lamp (\"v\", 1)\nend");
        // A stage is over only on a device that has been heard since it joined, as firmware is at once.
        gateway.sample("a/fan", 0);
        gateway.sample("a/lamp", 0);
        gateway.sample("a/co2", 11);
        campus.pass(1_000);

        String txn = inspect(View.TIMELINES, "staged").getTimelines(0).getTxn();
        assertThat(inspect(View.TIMELINE, txn).getTimelinesList())
                .flatExtracting(TimelineRow::getPartsList)
                .filteredOn(part -> part.getActedUs() > 0)
                .extracting(TimelineRow.Part::getDevice, TimelineRow.Part::getLaterStage)
                .containsExactly(tuple("a/fan", false), tuple("a/lamp", true));
        assertThat(inspect(View.WAITS, "").getWaits(0).getBinsMap().values()).containsExactly(1);
    }

    @Test
    void aCommitIsNotListedAsConfirmedWhileAnotherBuildingsDeviceIsPending() {
        campus.gateway("b").asleep.add("b/fan");
        campus.submit("put a/fan (\"v\", 1)\nput b/fan (\"v\", 1)");
        campus.pass(1_000);

        assertThat(inspect(View.TIMELINES, "").getTimelinesList())
                .extracting(TimelineRow::getOutcome, TimelineRow::getDoneUs)
                .containsExactly(tuple("committed", 0L));
    }

    @Test
    void aPartAfterThenIsListedAsWaiting() {
        gateway.asleep.add("a/fan");
        campus.submit("put a/fan (\"v\", 1)\nthen\nput a/lamp (\"v\", 1)");
        campus.pass(1_000);

        assertThat(inspect(View.LOCKS, "").getLocksList())
                .extracting(LockRow::getBag, LockRow::getState)
                .containsExactlyInAnyOrder(tuple("a/fan", "pending"), tuple("a/lamp", "waiting"));
    }

    @Test
    void theDevicesThatTheStatusCountsAsUnreachableAreListedSo() {
        gateway.holdUpFor(60_000);
        campus.pass(6_000);
        List<ShardReply> status = campus.ask("a", ShardRequest.newBuilder().setStatus(true));
        campus.pass(50);

        assertThat(status.get(0).getStatus().getHealthMap()).containsEntry("unreachable", 5);
        assertThat(inspect(View.DEVICES, "unreachable").getTotal()).isEqualTo(5);
    }

    @Test
    void devicesComeInPagesAndLookingTellsThemNothing() {
        gateway.told.clear();
        Inspection page = inspect(Inspect.newBuilder().setAfter("a/co2").setLimit(2));

        assertThat(page.getDevicesList()).extracting(DeviceRow::getName).containsExactly("a/fan", "a/lamp");
        assertThat(page.getTotal()).isEqualTo(5);
        assertThat(inspect(View.DEVICES, " FAN gw").getTotal()).isOne();
        assertThat(gateway.told).isEmpty();
    }

    @Test
    void onlyWhatHasChangedIsListedAsChanged() {
        campus.pass(5_000);
        gateway.sample("a/co2", 11);
        campus.pass(500);

        assertThat(inspect(Inspect.newBuilder().setChangedWithinMs(1_000).setLimit(9))
                        .getDevicesList())
                .extracting(DeviceRow::getName)
                .containsExactly("a/co2", "a/fan");
    }

    @Test
    void aDeviceIsListedAsChangedWhenItsCellLosesOrRegainsItsGateway() {
        Inspect.Builder changed = Inspect.newBuilder().setChangedWithinMs(1_000).setLimit(99);
        campus.pass(5_000);
        gateway.holdUpFor(8_000);
        Map<String, String> shown = new TreeMap<>();
        List<String> healths = new ArrayList<>();
        for (int look = 0; look < 24; look++) {
            campus.pass(500);
            inspect(changed).getDevicesList().forEach(row -> shown.put(row.getName(), row.getHealth()));
            String health = inspect(View.DEVICES, "a/lamp").getDevices(0).getHealth();
            healths.add(health);
            assertThat(shown.getOrDefault("a/lamp", healths.get(0))).isEqualTo(health);
        }

        assertThat(healths).contains("unreachable").last().isNotEqualTo("unreachable");
    }

    @Test
    void aDeviceIsListedAsChangedWhenItsEventExpires() {
        gateway.sample("a/reader", 7);
        for (int looks = 0;
                looks < 200 && (looks == 0 || !campus.tuples("a/reader").isEmpty());
                looks++) {
            campus.pass(500);
        }

        assertThat(inspect(Inspect.newBuilder().setChangedWithinMs(1_000).setLimit(9))
                        .getDevicesList())
                .extracting(DeviceRow::getName)
                .contains("a/reader");
    }

    @Test
    void aDeviceIsListedAsChangedIfItsLateSampleWasLoggedJustBeforeTheDateJumpedAhead() {
        gateway.sample("a/co2", 6);
        campus.pass(10_000);
        gateway.lateSample("a/co2", 7, 5_000);
        campus.pass(300);
        campus.suspendedUs = 3_600_000_000L;

        assertThat(inspect(Inspect.newBuilder().setChangedWithinMs(1_000).setLimit(9))
                        .getDevicesList())
                .extracting(DeviceRow::getName)
                .containsExactly("a/co2");
    }

    @Test
    void eachBatteryIsChargedToWhatCalledItsDevice() {
        gateway.sample("a/co2", 11);
        campus.pass(300);
        for (int again = 0; again < 5; again++) {
            campus.submit("rd b/count (\"n\", _)\nput a/lamp (\"v\", 1)");
            campus.pass(300);
        }

        assertThat(inspect(View.BATTERIES, "").getBatteriesList())
                .extracting(BatteryRow::getDevice, BatteryRow::getDrainedBy, BatteryRow::getParts)
                .startsWith(tuple("a/lamp", "transactions of b", 5L))
                .contains(tuple("a/fan", "high", 1L));
    }

    @Test
    void theOldestTimelinesAreForgotten() {
        for (int again = 0; again < 4_200; again++) {
            campus.submit("put a/fan (\"v\", 1)\nput a/lamp (\"v\", 1)");
            campus.pass(50);
        }

        assertThat(inspect(View.TIMELINES, "").getTotal()).isEqualTo(4_096);
        assertThat(inspect(View.TIMELINES, "").getTimelines(0).getKey()).isEqualTo("k4200");
    }

    @Test
    void aNewLeaderSaysSinceWhenItHasCounted() {
        campus.pass(10_000);
        long beforeUs = inspect(View.WAITS, "").getNowUs();
        campus.log("a").electAnother();
        campus.pass(2_000);

        assertThat(inspect(View.WAITS, "").getLedSinceUs()).isBetween(beforeUs, beforeUs + 500_000);
    }

    @Test
    void whySaysHowManyTuplesOfALargeBagItLeavesOut() {
        for (int number = 0; number < 39; number++) {
            campus.submit("put a/store (" + number + ")");
        }
        campus.pass(500);
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setExplain("a/store"));
        campus.pass(20);

        assertThat(reply.get(0).getExplanation().getItems(0).getMoreTuples()).isEqualTo(39 - 8);
    }

    private Inspection inspect(View view, String search) {
        return inspect(Inspect.newBuilder().setView(view).setSearch(search).setLimit(10));
    }

    private Inspection inspect(Inspect.Builder request) {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setInspect(request));
        campus.pass(20);
        return reply.get(0).getInspection();
    }
}
