package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.NORMAL;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A pump on Modbus is under a timed hold when the power fails. */
class WiredBlackoutTest {
    private static final String START = "b1/gw HOLDING 1 [80]";
    private static final String STOP = "b1/gw HOLDING 1 [0]";
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv", "gateway\nb1/gw\n",
            "devices.csv", "device,gateway,wake_period_s,on_demand,modbus_host\nb1/pump,b1/gw,,,pump.example\n",
            "points.csv", """
            device,point,role,type,initial,register,signal
            b1/pump,speed,actuator,number,0,holding 1,
            b1/pump,starts,sensor,number,,input 0,restarts
            """,
            "rules/a.rules", "bag b1/notes"));

    private final FakeDrive pump = new FakeDrive();
    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
    private List<String> coordinators = List.of();

    @BeforeEach
    void start() {
        SplittableRandom random = new SplittableRandom(1);
        site.campus.wire((gateway, loop) -> pump.hostAt(gateway, loop, random.split()));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.pass(15);
        coordinators = site.campus.membersOf("b1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aBriefHoldIsNotStartedAgainAfterEverythingHasLostPower(int panelIsLaterS) {
        hold(30);
        cutThePanel();
        cutTheCoordinators(true);
        site.pass(70);
        cutTheCoordinators(false);
        site.pass(panelIsLaterS);
        restoreThePanel();
        site.pass(40);

        assertThat(pump.writes).doesNotContain(START);
        hold(5);
    }

    @Test
    void aBriefHoldLastsItsTimeIfOnlyTheCoordinatorsLosePower() {
        hold(50);
        cutTheCoordinators(true);
        site.pass(20);
        cutTheCoordinators(false);
        site.pass(25);
        assertThat(pump.writes).isEmpty();

        site.pass(4);
        assertThat(pump.writes).containsExactly(STOP);
    }

    @Test
    void aLongHoldThatRanOutWhileItsPanelWasOffIsNotStartedAgain() {
        hold(65);
        cutThePanel();
        site.pass(80);
        restoreThePanel();
        site.pass(40);

        assertThat(pump.writes).doesNotContain(START);
        hold(5);
    }

    @Test
    void aLongHoldGoesOnAfterAPowerCutAndEndsOnTimeWithoutTheCoordinators() {
        hold(80);
        cutThePanel();
        site.pass(30);
        restoreThePanel();
        site.pass(37);
        cutTheCoordinators(true);
        site.pass(8);
        assertThat(pump.writes).containsExactly(START);

        site.pass(4);
        assertThat(pump.writes).containsExactly(START, STOP);
    }

    /** Lets its first three seconds pass. */
    private void hold(int seconds) {
        site.await(site.send("b1", "k" + seconds, NORMAL, "hold b1/pump (\"speed\", 80) for " + seconds + "s"));
        site.pass(3);
        assertThat(pump.holding(1)).isEqualTo(80);
        pump.writes.clear();
    }

    private void cutThePanel() {
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        pump.registers.put("HOLDING 1", 0);
        pump.registers.merge("INPUT 0", 1, Integer::sum);
    }

    private void restoreThePanel() {
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, false);
    }

    private void cutTheCoordinators(boolean begins) {
        coordinators.forEach(name -> site.campus.fault(Target.COORDINATOR, name, Action.KILL, begins));
    }
}
