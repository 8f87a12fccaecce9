package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A power cut clears a pump and its valve on Modbus, under an interlock, and the valve stays away. The pump's drive has a fan too. */
class LostCommandsTest {
    private static final String POINTS = """
            NAME,percent,actuator,number,0,holding 1,,WRITE_ONLY
            NAME,fan,actuator,number,1,holding 2,,
            NAME,starts,sensor,number,,input 0,restarts,
            """;
    private static final String INTERLOCK = "never dry; b1/pump (\"percent\", > 0); b1/valve (\"percent\", < 10); ";
    private static final String EXEMPTION = """
            exempt flood; end
            bag b1/floods
            rule flood; priority safety; when; rd b1/floods (_); do; put b1/pump ("percent", 100); end
            """;

    private final FakeDrive pump = new FakeDrive();
    private final FakeDrive valve = new FakeDrive();

    enum Twist {
        NONE,
        EXEMPTION,
        WRITE_ONLY,
        PENDING,
        HOLD_RUNS_OUT,
        FAILOVER,
        GATEWAY_RESTART,
        LONG_GATEWAY_OUTAGE,
        LONG_OUTAGE_AFTER_THE_PUMPS_RESTART
    }

    @ParameterizedTest
    @EnumSource
    void thePumpIsWrittenAgainOnlyAfterItsValve(Twist twist) {
        OperatedCampus site = afterAPowerCut(twist, 20);
        assertThat(pump.holding(1)).as("the pump while its valve is away").isZero();
        assertThat(site.lookUp("start").getParts(0).getState() == PartState.State.APPLIED)
                .isEqualTo(twist != Twist.PENDING);
        int[] valveAtTheWrite = {-1};
        pump.afterWrite = () -> valveAtTheWrite[0] = valve.holding(1);

        valve.oneWayUs = 100_000;
        valve.answers = true;
        site.pass(10);

        assertThat(valveAtTheWrite[0]).isEqualTo(100);
        assertThat(pump.holding(1)).isEqualTo(80);
        assertThat(site.lookUp("start").getParts(0).getState()).isEqualTo(PartState.State.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"NONE, 2", "NONE, 20", "EXEMPTION, 20", "WRITE_ONLY, 20", "PENDING, 4", "GATEWAY_RESTART, 20"})
    void aWaitingPumpTakesASafetyStopAndNeverStarts(Twist twist, int waitedS) {
        OperatedCampus site = afterAPowerCut(twist, waitedS);

        commit(site, "stop", Urgency.SAFETY, "put b1/pump (\"percent\", 0)");
        assertThat(site.lookUp("stop").getParts(0).getState()).isEqualTo(PartState.State.APPLIED);
        valve.answers = true;
        site.pass(10);

        assertThat(pump.writes).noneMatch(write -> write.endsWith("[80]"));
        commit(site, "again", Urgency.SAFETY, "rd b1/pump (\"percent\", 0)");
    }

    @ParameterizedTest
    @CsvSource({"NONE, false", "NONE, true", "PENDING, false", "PENDING, true", "WRITE_ONLY, true"})
    void aWaitingPumpWaitsAgainAfterAHoldHasStoppedIt(Twist twist, boolean isTimed) {
        OperatedCampus site = afterAPowerCut(twist, 20);

        commit(site, "stop", Urgency.SAFETY, "hold b1/pump (\"percent\", 0)" + (isTimed ? " for 5s" : ""));
        if (!isTimed) {
            commit(site, "release", Urgency.SAFETY, "release b1/pump (\"percent\")");
        }
        site.pass(20);
        assertThat(pump.holding(1)).as("the pump while its valve is away").isZero();

        valve.answers = true;
        site.pass(10);
        assertThat(pump.holding(1)).isEqualTo(80);
        assertThat(site.lookUp(isTimed ? "stop" : "release").getParts(0).getState())
                .isEqualTo(PartState.State.APPLIED);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "WRITE_ONLY", "FAILOVER", "GATEWAY_RESTART", "LONG_GATEWAY_OUTAGE"})
    void aPumpThatWasHeldOffThroughThePowerCutWaitsForItsValve(Twist twist) {
        OperatedCampus site = afterAPowerCut(twist, 20, "hold b1/pump (\"percent\", 0) for 10s");
        assertThat(pump.holding(1)).as("the pump while its valve is away").isZero();

        valve.answers = true;
        site.pass(10);
        assertThat(pump.holding(1)).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80, 90})
    void aHoldThatThePumpLostStartsNothingByEndingInAGatewaysOutage(int percent) {
        OperatedCampus site = afterAPowerCut(
                Twist.LONG_OUTAGE_AFTER_THE_PUMPS_RESTART, 20, "hold b1/pump (\"percent\", " + percent + ") for 10s");
        assertThat(pump.holding(1)).as("the pump while its valve is away").isZero();

        valve.answers = true;
        site.pass(15);
        assertThat(pump.holding(1)).isEqualTo(80);
    }

    @Test
    void aBoostEndsAfterAGatewaysOutageThoughTheValveIsSilent() {
        afterAPowerCut(Twist.LONG_GATEWAY_OUTAGE, 30, "hold b1/pump (\"percent\", 90) for 30s");

        assertThat(pump.holding(1)).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "hold"})
    void aPendingStartThatAStopOvertakesIsDropped(String verb) {
        OperatedCampus site = afterAPowerCut(Twist.PENDING, 20);

        commit(site, "stop", Urgency.SAFETY, verb + " b1/pump (\"percent\", 0)");

        assertThat(site.lookUp("start").getParts(0).getState()).isEqualTo(PartState.State.DROPPED);
        assertThat(site.lookUp("stop").getParts(0).getState()).isEqualTo(PartState.State.APPLIED);
    }

    @Test
    void theOtherOutputOfAWaitingPumpIsCommandedAndThePumpIsNotReadAsRunning() {
        OperatedCampus site = afterAPowerCut(Twist.NONE, 20);

        commit(site, "fan", Urgency.SAFETY, "put b1/pump (\"fan\", 7)");

        assertThat(site.lookUp("fan").getParts(0).getState()).isEqualTo(PartState.State.APPLIED);
        assertThat(pump.holding(2)).isEqualTo(7);
        assertThat(pump.holding(1)).isZero();
        assertThat(site.submit("b1", Urgency.NORMAL, "rd b1/pump (\"percent\", 80)")
                        .getDecision()
                        .getOutcome())
                .isEqualTo(Outcome.ABORTED);
    }

    @Test
    void aLowerSpeedForAWaitingPumpWaitsToo() {
        OperatedCampus site = afterAPowerCut(Twist.NONE, 20);

        site.submit("b1", Urgency.NORMAL, "put b1/pump (\"percent\", 40)");
        site.pass(5);

        assertThat(pump.holding(1)).isZero();
    }

    @Test
    void theCommandOfAnExemptRuleWaitsForNoValve() {
        OperatedCampus site = afterAPowerCut(Twist.EXEMPTION, 20);

        commit(site, "flood", Urgency.NORMAL, "put b1/floods (1)");
        assertThat(pump.holding(1)).isEqualTo(100);

        restart(pump);
        site.pass(3);
        assertThat(pump.holding(1)).isEqualTo(100);
    }

    private OperatedCampus afterAPowerCut(Twist twist, int seconds, String... earlierLines) {
        String points = POINTS.replace("WRITE_ONLY", twist == Twist.WRITE_ONLY ? "yes" : "");
        SiteFiles files = SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/east\nb1/west\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,modbus_host\nb1/pump,b1/east,,,pump.example\nb1/valve,b1/west,,,valve.example\n",
                "points.csv",
                "device,point,role,type,initial,register,signal,write_only\n" + points.replace("NAME", "b1/pump")
                        + points.replace("NAME", "b1/valve"),
                "rules/a.rules",
                INTERLOCK + (twist == Twist.EXEMPTION ? EXEMPTION : "end")));
        OperatedCampus site =
                new OperatedCampus(files, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
        site.campus.wire((gateway, loop) ->
                (gateway.equals("b1/east") ? pump : valve).hostAt(gateway, loop, new SplittableRandom(1)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(files));
        site.campus.startGateways();
        site.pass(15);
        commit(site, "open", Urgency.NORMAL, "put b1/valve (\"percent\", 100)");
        if (twist == Twist.PENDING) {
            pump.afterWrite = () -> pump.answers = false;
        }
        commit(site, "start", Urgency.NORMAL, "put b1/pump (\"percent\", 80)");
        if (twist == Twist.HOLD_RUNS_OUT) {
            commit(site, "boost", Urgency.MANUAL, "hold b1/pump (\"percent\", 90) for 10s");
        }
        for (String lines : earlierLines) {
            commit(site, "earlier", Urgency.MANUAL, lines);
        }

        pump.afterWrite = () -> {};
        pump.writes.clear();
        if (twist != Twist.LONG_GATEWAY_OUTAGE || earlierLines.length == 0) {
            restart(pump);
        }
        restart(valve);
        pump.answers = true;
        valve.answers = false;
        if (twist == Twist.GATEWAY_RESTART
                || twist == Twist.LONG_GATEWAY_OUTAGE
                || twist == Twist.LONG_OUTAGE_AFTER_THE_PUMPS_RESTART) {
            site.pass(3);
            site.campus.fault(Target.GATEWAY, "b1/east", Action.KILL, true);
            site.pass(twist == Twist.GATEWAY_RESTART ? 1 : 12);
            site.campus.fault(Target.GATEWAY, "b1/east", Action.KILL, false);
        }
        for (String node : twist == Twist.FAILOVER ? Workshop.COORDINATORS : List.<String>of()) {
            site.campus.fault(Target.COORDINATOR, node, Action.KILL, true);
            site.pass(5);
            site.campus.fault(Target.COORDINATOR, node, Action.KILL, false);
            site.pass(5);
        }
        site.pass(seconds);
        return site;
    }

    private static void restart(FakeDrive drive) {
        drive.registers.merge("INPUT 0", 1, Integer::sum);
        drive.registers.putAll(Map.of("HOLDING 1", 0, "HOLDING 2", 0));
    }

    private static void commit(OperatedCampus site, String key, Urgency urgency, String lines) {
        Decision decision =
                site.await(site.send("b1", key, urgency, lines)).getAnswer().getDecision();
        assertThat(decision.getOutcome())
                .as(lines + ": " + decision.getDetail())
                .isEqualTo(Outcome.COMMITTED);
        site.pass(2);
    }
}
