package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A pump and its valve on Modbus, under an interlock. Both show restarts and local control. */
class WiredInterlockTest {
    private static final String COMMAND = "HOLDING 1";
    private static final String RESTARTS = "INPUT 0";
    private static final String LOCAL = "INPUT 1";
    private static final String POINTS = """
            NAME,percent,actuator,number,0,holding 1,,
            NAME,starts,sensor,number,,input 0,,restarts
            NAME,hand,sensor,boolean,,input 1,bit 0,local
            """;
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv", "gateway\nb1/east\nb1/west\n",
            "devices.csv",
                    "device,gateway,wake_period_s,on_demand,modbus_host\nb1/pump,b1/east,,,pump.example\nb1/valve,b1/west,,,valve.example\n",
            "points.csv",
                    "device,point,role,type,initial,register,data_type,signal\n" + POINTS.replace("NAME", "b1/pump")
                            + POINTS.replace("NAME", "b1/valve"),
            "rules/a.rules", "never dry; b1/pump (\"percent\", > 0); b1/valve (\"percent\", < 10); end"));

    private final FakeDrive pump = new FakeDrive();
    private final FakeDrive valve = new FakeDrive();
    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void openTheValve() {
        site.campus.wire((gateway, loop) ->
                (gateway.equals("b1/east") ? pump : valve).hostAt(gateway, loop, new SplittableRandom(1)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.pass(15);
        assertThat(put("b1/valve", 100)).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aValveUnderLocalControlMayStandAnywhereThoughItsRegisterSaysOpen() {
        valve.registers.put(LOCAL, 1);
        site.pass(3);
        assertThat(put("b1/pump", 80)).isEqualTo(Outcome.ABORTED);

        valve.registers.put(LOCAL, 0);
        site.pass(3);
        assertThat(put("b1/pump", 80)).isEqualTo(Outcome.COMMITTED);

        valve.registers.put(LOCAL, 1);
        site.pass(3);
        assertThat(alarms()).contains("interlock");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 30})
    void aPumpThatRestartsIsWrittenAgainOnlyAfterItsValve(int valveIsLaterS) {
        put("b1/pump", 80);
        int[] valveAtTheWrite = {-1};
        pump.afterWrite = () -> valveAtTheWrite[0] = valve.holding(1);

        restart(pump);
        restart(valve);
        valve.answers = false;
        site.pass(valveIsLaterS);
        assertThat(alarms().contains("waiting")).isEqualTo(valveIsLaterS > 10);
        valve.answers = true;
        site.pass(8);

        assertThat(valveAtTheWrite[0]).isEqualTo(100);
        assertThat(pump.holding(1)).isEqualTo(80);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aPumpThatRestartsAloneIsWrittenAgainPromptlyAndWithNoAlarm() {
        put("b1/pump", 80);

        restart(pump);
        site.pass(2);

        assertThat(pump.holding(1)).isEqualTo(80);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aPumpThatLeavesLocalControlWaitsForAValveThatWasClosedAtItsPanel() {
        put("b1/pump", 80);
        pump.registers.putAll(Map.of(LOCAL, 1, COMMAND, 0));
        valve.registers.put(COMMAND, 0);
        site.pass(5);

        pump.registers.put(LOCAL, 0);
        site.pass(30);
        assertThat(pump.holding(1)).isZero();

        valve.registers.put(COMMAND, 100);
        site.pass(5);
        assertThat(pump.holding(1)).isEqualTo(80);
    }

    @Test
    void equipmentWithCrossedInterlocksThatWasUnheardInAPauseJoinsOnItsReturn() {
        put("b1/valve", 0);
        Map<String, String> files = new HashMap<>(FILES.files());
        files.put("rules/b.rules", "never idle; b1/pump (\"percent\", 0); b1/valve (\"percent\", 50); end");
        site.await(site.campus.apply(SiteFiles.of(files)));
        site.pass(5);
        List<String> gateways = List.of("b1/east", "b1/west");
        gateways.forEach(gateway -> site.campus.fault(FaultLine.Target.GATEWAY, gateway, Action.KILL, true));
        RecoveryOrders orders = new RecoveryOrders(site.node());
        site.await(orders.pause(List.of("b1"), "ann", "a drill"));
        site.await(orders.compare(List.of("b1"), false))
                .forEach((building, found) ->
                        site.await(orders.resume(building, found.getPause().getEpoch(), "ann")));
        site.pass(20);
        gateways.forEach(gateway -> site.campus.fault(FaultLine.Target.GATEWAY, gateway, Action.KILL, false));
        site.pass(60);

        assertThat(alarms()).doesNotContain("waiting");
        assertThat(put("b1/valve", 100)).isEqualTo(Outcome.COMMITTED);
        assertThat(put("b1/pump", 80)).isEqualTo(Outcome.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPumpThatRestartsIsNotWrittenAHoldThatWasReleasedMeanwhile(boolean isOutOfService) {
        site.submit("b1", Urgency.NORMAL, "hold b1/pump (\"percent\", 80)");
        site.pass(2);
        pump.answers = false;
        site.pass(15);
        takePumpOut(isOutOfService ? 40 : 0);
        site.submit("b1", Urgency.NORMAL, "release b1/pump (\"percent\") if able");
        List<Integer> written = new ArrayList<>();
        pump.afterWrite = () -> written.add(pump.holding(1));

        restart(pump);
        pump.answers = true;
        site.pass(60);

        assertThat(written).doesNotContain(80);
        assertThat(alarms()).isEmpty();
        assertThat(put("b1/pump", 30)).isEqualTo(Outcome.COMMITTED);
        assertThat(pump.holding(1)).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " as client:bob"})
    void aPumpThatRestartsIsWrittenOnlyTheHoldThatFollowedTheRelease(String owner) {
        site.submit("b1", Urgency.NORMAL, "put b1/pump (\"percent\", 5); hold b1/pump (\"percent\", 80)");
        site.pass(2);
        pump.answers = false;
        site.pass(15);
        site.submit("b1", Urgency.NORMAL, "release b1/pump (\"percent\") if able");
        site.submit("b1", Urgency.NORMAL, "hold b1/pump (\"percent\", 20)" + owner + " if able");
        List<Integer> written = new ArrayList<>();
        pump.afterWrite = () -> written.add(pump.holding(1));

        restart(pump);
        pump.answers = true;
        site.pass(60);

        assertThat(written).containsOnly(20);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aValveThatRestartsIsWrittenAReleasedHoldThatItsPumpNeeds() {
        site.submit("b1", Urgency.NORMAL, "hold b1/valve (\"percent\", 90); put b1/valve (\"percent\", 0) under holds");
        site.pass(2);
        assertThat(put("b1/pump", 80)).isEqualTo(Outcome.COMMITTED);
        valve.answers = false;
        site.pass(15);
        site.submit("b1", Urgency.NORMAL, "release b1/valve (\"percent\") if able");

        restart(valve);
        valve.answers = true;
        site.pass(20);

        assertThat(valve.holding(1)).isEqualTo(90);
        assertThat(alarms()).contains("left-out");
    }

    @ParameterizedTest
    @CsvSource({"put, 0", "hold, 0", "put, 40", "hold, 40"})
    void aPumpThatRestartsIsNotStartedAgainstALeftOutStop(String verb, int outOfServiceS) {
        assertThat(put("b1/pump", 80)).isEqualTo(Outcome.COMMITTED);
        pump.answers = false;
        site.pass(15);
        takePumpOut(outOfServiceS);
        site.submit("b1", Urgency.SAFETY, verb + " b1/pump (\"percent\", 0) if able");
        List<Integer> written = new ArrayList<>();
        pump.afterWrite = () -> written.add(pump.holding(1));

        restart(pump);
        pump.answers = true;
        site.pass(60);

        assertThat(written).doesNotContain(80);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aReleasedHoldIsNotWrittenWhileItsReleaseWaitsForTheGatewaysDisk() {
        site.submit("b1", Urgency.NORMAL, "hold b1/pump (\"percent\", 80)");
        pump.answers = false;
        site.pass(15);
        site.submit("b1", Urgency.NORMAL, "release b1/pump (\"percent\") if able");
        site.submit("b1", Urgency.NORMAL, "put b1/pump (\"percent\", 5) if able");
        List<Integer> written = new ArrayList<>();
        pump.afterWrite = () -> written.add(pump.holding(1));

        pump.syncUs = 100_000;
        restart(pump);
        pump.answers = true;
        site.pass(60);

        assertThat(written).containsOnly(5);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aPumpThatLeavesLocalControlIsNotStartedAgainstALeftOutStop() {
        assertThat(put("b1/pump", 80)).isEqualTo(Outcome.COMMITTED);
        pump.registers.putAll(Map.of(LOCAL, 1, COMMAND, 0));
        site.pass(10);
        site.submit("b1", Urgency.NORMAL, "put b1/pump (\"percent\", 5) if able");
        site.pass(100);
        List<Integer> written = new ArrayList<>();
        pump.afterWrite = () -> written.add(pump.holding(1));

        pump.registers.put(LOCAL, 0);
        site.pass(10);

        assertThat(written).containsOnly(5);
    }

    private void takePumpOut(int seconds) {
        ServiceOrder.Builder order = ServiceOrder.newBuilder()
                .setDevice("b1/pump")
                .setForMs(seconds * 1000L)
                .setBy("ann")
                .setWhy("a new seal");
        site.ask("b1", ShardRequest.newBuilder().setService(order));
    }

    private static void restart(FakeDrive drive) {
        drive.registers.putAll(Map.of(RESTARTS, 1, COMMAND, 0));
    }

    private Outcome put(String device, int percent) {
        Decision decision = site.submit("b1", Urgency.NORMAL, "put " + device + " (\"percent\", " + percent + ")")
                .getDecision();
        site.pass(2);
        return decision.getOutcome();
    }

    private List<String> alarms() {
        return site.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }
}
