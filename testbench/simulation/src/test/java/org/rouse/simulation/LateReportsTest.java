package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.messages.proto.Urgency;
import org.rouse.mqttdevices.MqttAdapter;
import org.rouse.proxy.EquipmentHost;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.equipment.SimulatedBroker;
import org.rouse.site.SiteFiles;

/** A fridge's probe reports over MQTT through a bridge that queues while its line is down. Its limit alarm has a delay of 10 s. */
class LateReportsTest {
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv",
            "gateway\nb1/gw\n",
            "devices.csv",
            "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\nb1/fridge,b1/gw,,,fridge,time,900\n",
            "points.csv",
            "device,point,role,type,mqtt_field\nb1/fridge,celsius,sensor,number,celsius\n",
            "alarms.csv",
            "alarm,for,point,above,delay,text\nwarm,b1/fridge,celsius,8,10s,vaccines are at risk\n"));

    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
    private final SimulatedBroker broker = new SimulatedBroker(site.clock);
    private final List<String> queued = new ArrayList<>();
    private FakeDrive disk = new FakeDrive();
    private int bridgeIsBehindS;

    @BeforeEach
    void start() {
        SplittableRandom random = new SplittableRandom(1);
        site.campus.wire((gateway, loop) -> new EquipmentHost(
                gateway,
                loop,
                random.split(),
                List.of(new MqttAdapter(broker.join(gateway), loop)),
                disk.diskAt(loop)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.pass(5);
    }

    /** The longer outages outlast a heartbeat, and the probe's greatest age. */
    @ParameterizedTest
    @CsvSource({"0, 20, 0", "0, 6, 0", "700, 20, 0", "700, 6, 0", "1000, 20, 0", "0, 20, 60", "0, 6, 60"})
    void anExcursionInABacklogCountsAsItHappened(int laterS, int lastsS, int behindS) {
        bridgeIsBehindS = behindS;
        standCold();
        long beganUs = site.clock.wallUs();
        report(12, lastsS / 2);
        report(13, lastsS / 2);
        report(5, laterS + 1);
        report(5, 0);

        deliver();

        assertThat(alarms().contains("limit")).as("the limit alarm").isEqualTo(lastsS > 10);
        assertThat(rowsSince(beganUs - 1_000_000).stream()
                        .filter(TrendRow::hasValue)
                        .limit(2)
                        .map(row -> Math.round((row.getAtUs() - beganUs) / 1e6)))
                .containsExactly(0L, lastsS / 2L);
    }

    /** early-backlog-is-dated-late. A gateway that has lost its files has its device join again. */
    @ParameterizedTest
    @CsvSource({"restart, 20", "restart, 6", "wipe, 20", "wipe, 6", "broker, 20", "broker, 6"})
    void anExcursionBeforeTheGatewayListensAgainCountsAsItHappened(String outage, int lastsS) {
        standCold();
        Consumer<Boolean> fault = outage.equals("broker")
                ? broker::stop
                : begins -> site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, begins);
        fault.accept(true);
        if (outage.equals("wipe")) {
            disk = new FakeDrive();
        }
        site.pass(1);
        report(12, lastsS / 2);
        report(13, lastsS / 2);
        report(5, 30);
        report(5, 0);
        fault.accept(false);
        site.pass(8);

        for (String message : queued) {
            broker.publish("fridge", message, false);
            site.clock.advance(300_000);
        }
        site.pass(20);

        assertThat(alarms().contains("limit")).as("the limit alarm").isEqualTo(lastsS > 10);
    }

    @Test
    void aBridgeWhoseClockIsBehindShortensNoDelay() {
        bridgeIsBehindS = 60;
        standCold();

        report(12, 0);
        deliver();
        assertThat(alarms()).doesNotContain("limit");

        site.pass(8);
        assertThat(alarms()).contains("limit");
    }

    @Test
    void aBreakOfTheGatewaysOwnConnectionMakesNoSecondGapAtTheNextReport() {
        standCold();
        report(12, 0);
        deliver();
        broker.stop(true);
        site.pass(3);
        broker.stop(false);
        site.pass(60);
        long sinceUs = site.clock.wallUs() - 30_000_000;

        report(13, 0);
        deliver();

        assertThat(rowsSince(sinceUs)).isNotEmpty().allMatch(TrendRow::hasValue);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 1_500})
    void theTrendHasAllOfALongBacklogOrShowsAGap(int reports) {
        standCold();
        long beganUs = site.clock.wallUs();
        for (int count = 0; count < reports; count++) {
            report(count % 2, 0);
            site.clock.advance(200_000);
        }
        site.pass(5);

        deliver();
        site.pass(15);

        List<TrendRow> rows = rowsSince(beganUs - 6_000_000);
        if (reports <= 1_000) {
            assertThat(rows)
                    .filteredOn(row -> row.getAtUs() > beganUs - 1_000_000)
                    .hasSize(reports)
                    .allMatch(TrendRow::hasValue);
        } else {
            assertThat(rows.stream().filter(row -> !row.hasValue()).map(TrendRow::getAtUs))
                    .as("gaps")
                    .anyMatch(atUs -> atUs <= beganUs);
        }
    }

    @Test
    void aFloodOfPromptReportsKeepsNoAlarmWaitingForLong() {
        Map<String, String> files = new HashMap<>(FILES.files());
        files.merge("points.csv", forEachRestlessField("b1/fridge,p#,sensor,number,p#\n"), String::concat);
        site.await(site.campus.apply(SiteFiles.of(files)));
        for (int tenths = 0; tenths < 400; tenths++) {
            report(tenths < 200 ? 4 : 12, 0);
            String restless = forEachRestlessField("\"p#\":" + tenths + ",");
            broker.publish("fridge", queued.remove(0).replace("{", "{" + restless), false);
            site.clock.advance(100_000);
        }

        assertThat(alarms()).contains("limit");
    }

    @Test
    void reportsThatPileUpWhileTheCoordinatorsAreAwayAreNoFlood() {
        standCold();
        Workshop.COORDINATORS.forEach(node -> site.campus.fault(Target.COORDINATOR, node, Action.KILL, true));
        for (int count = 0; count < 1_000; count++) {
            report(count % 2 + ((count > 300 && count < 800) ? 12 : 4), 0);
            broker.publish("fridge", queued.remove(0), false);
            site.clock.advance(50_000);
        }
        Workshop.COORDINATORS.forEach(node -> site.campus.fault(Target.COORDINATOR, node, Action.KILL, false));
        site.pass(30);

        assertThat(alarms()).contains("limit");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSafetyRuleCommitsOnADeviceThatFloods(boolean readsARestlessPoint) {
        Map<String, String> files = new HashMap<>(FILES.files());
        files.merge(
                "points.csv",
                forEachRestlessField("b1/fridge,p#,sensor,number,p#\n") + "b1/fridge,leak,sensor,number,leak\n",
                String::concat);
        files.put(
                "rules/leak.rules",
                "bag b1/leaks\nrule leak; priority safety; when; rd b1/fridge (\"leak\", > 0); do; put b1/leaks (1); end");
        site.await(site.campus.apply(SiteFiles.of(files)));
        for (int tenths = 0; tenths < 400; tenths++) {
            report(4, 0);
            int leak = tenths < 200 ? 0 : readsARestlessPoint ? tenths : 1;
            String restless = forEachRestlessField("\"p#\":" + tenths + ",") + "\"leak\":" + leak + ",";
            broker.publish("fridge", queued.remove(0).replace("{", "{" + restless), false);
            site.clock.advance(100_000);
        }

        assertThat(site.submit("b1", Urgency.NORMAL, "none b1/leaks (1)")
                        .getDecision()
                        .getOutcome())
                .as("a claim that the rule has not fired")
                .isEqualTo(Outcome.ABORTED);
    }

    private static String forEachRestlessField(String text) {
        return IntStream.range(0, 100)
                .mapToObj(field -> text.replace("#", Integer.toString(field)))
                .collect(Collectors.joining());
    }

    private void standCold() {
        for (int count = 0; count < 3; count++) {
            report(2 + count, 0);
            deliver();
        }
    }

    private void report(int celsius, int thenPassS) {
        queued.add("{\"celsius\":" + celsius + ",\"time\":" + (site.clock.wallUs() / 1_000 - bridgeIsBehindS * 1_000L)
                + "}");
        site.pass(thenPassS);
    }

    private void deliver() {
        queued.forEach(message -> broker.publish("fridge", message, false));
        queued.clear();
        site.pass(5);
    }

    private List<TrendRow> rowsSince(long sinceUs) {
        return site
                .ask(
                        "b1",
                        ShardRequest.newBuilder()
                                .setTrend(TrendQuery.newBuilder()
                                        .setName("b1/fridge.celsius")
                                        .setSinceUs(sinceUs)))
                .getTrend()
                .getSeries(0)
                .getRowsList()
                .stream()
                .filter(row -> !row.getCarried())
                .toList();
    }

    private List<String> alarms() {
        return site.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }
}
