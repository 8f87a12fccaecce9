package org.rouse.simulation.owed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.STOP;
import static org.rouse.scenario.Fault.Action.WIPE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.scenario.Fault;

/** What seeds of {@code rouse soak --owed} have found, each cut down to the steps that it needs. */
class OwedFindsTest {
    @Test
    void aRequestThatWaitsForABlankDeviceDoesNotKeepItFromJoining() {
        keepsEveryPromise(plant("a/pump", "a/ahu")
                .ask(1_000, NORMAL, "put a/pump ('v', 5)")
                .fault(4_000, WIPE, new Fault.Devices("a/pump"), 30_000)
                .ask(20_000, COMFORT, "release a/pump ('v') as client:ann if able")
                .ask(22_000, SAFETY, "put a/pump ('v', 6) if able")
                .ask(30_000, SAFETY, "none a/pump ('v', < 5); put a/ahu ('v', 6)"));
    }

    @Test
    void anOrdinaryCommandToABlankDeviceHasItsVote() {
        keepsEveryPromise(plant("a/valve")
                .fault(3_000, WIPE, new Fault.Devices("a/valve"), 30_000)
                .ask(11_000, MANUAL, "put a/valve ('v', 1)")
                .ask(23_000, NORMAL, "put a/valve ('v', 9) if able"));
    }

    @Test
    void aSecondStopDoesNotPassTheStartBetweenTheTwo() {
        keepsEveryPromise(plant("a/pump")
                .device("a/on", "a/gw", false)
                .event("a/on", "start", 40)
                .device("a/off", "a/gw", false)
                .event("a/off", "stop", 40)
                .rule("rule start; when; get a/on ('start', _); do; put a/pump ('v', 5); end")
                .rule("rule stop; when; get a/off ('stop', _); do; put a/pump ('v', 0); end")
                .fault(4_000, JAM, new Fault.Devices("a/pump"), 12_600)
                .fault(15_100, STOP, new Fault.Leader("a"), 5_000)
                .show(4_300, "a/off", "stop", 1)
                .show(5_500, "a/on", "start", 1)
                .show(6_800, "a/off", "stop", 2));
    }

    @Test
    void aPressDuringAHoldIsEarlyThoughItsKeyIsHeardAfterTheRelease() {
        keepsEveryPromise(panelThatIsHeardLate("a/fan")
                .ask(3_000, MANUAL, "hold a/fan ('v', 5)")
                .ask(12_500, MANUAL, "release a/fan ('v')"));
    }

    @Test
    void aPressDuringSmokeIsEarlyThoughItsKeyIsHeardAfterTheSmokeClears() {
        keepsEveryPromise(
                panelThatIsHeardLate("a/smoke").show(3_000, "a/smoke", "v", 1).show(12_500, "a/smoke", "v", 0));
    }

    /** Its key is turned at 10.1 s, and its button pressed at 11.2 s. Neither is heard before 13 s. */
    private static OwedScript panelThatIsHeardLate(String guard) {
        return plant("a/lift", "a/fan")
                .device("a/smoke", "a/gw", false)
                .point("a/smoke", "v", "sensor")
                .device("a/panel", "a/gw-2", false)
                .event("a/panel", "call", 40)
                .point("a/panel", "key", "sensor")
                .rule("rule call; discard early events; when; get a/panel ('call', ?n); rd a/panel ('key', 1); rd "
                        + guard + " ('v', 0); do; put a/lift ('v', ?n); end")
                .fault(10_000, JAM, new Fault.Gateway("a/gw-2"), 3_000)
                .show(10_100, "a/panel", "key", 1)
                .show(11_200, "a/panel", "call", 2);
    }

    private static OwedScript plant(String... devices) {
        OwedScript script = new OwedScript(1);
        List.of(devices).forEach(name -> script.device(name, name.charAt(0) + "/gw", false)
                .point(name, "v", "actuator")
                .point(name, "w", "actuator"));
        return script;
    }

    private static void keepsEveryPromise(OwedScript script) {
        assertThat(OwedTrial.run(1, script, null).failures()).isEmpty();
    }
}
