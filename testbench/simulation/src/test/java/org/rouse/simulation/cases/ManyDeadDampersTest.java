package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;

/** A circuit trips just before a fire, and half of a floor's distant dampers have no power. */
class ManyDeadDampersTest {
    @Test
    @KnownBug(name = "many-dead-dampers-delay-if-able", failsWith = "when the air handler stops")
    void aRuleThatSaysIfAbleStopsItsHealthyAirHandlerWithinSeconds(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .path(1, 0.1)
                .device("a/smoke", "sensor", "0")
                .actuators("a/ahu")
                .path(3, 0.1);
        for (int damper = 0; damper < 60; damper++) {
            stage.actuators("a/damper-" + damper);
            if (damper % 2 == 0) {
                String name = "a/damper-" + damper;
                stage.at(1_000, campus -> campus.fault(Target.DEVICE, name, Action.KILL, true));
            }
        }
        Played played = stage.rules("""
                        rule smoke; priority safety; when; rd a/smoke ("v", 1)
                        do; hold a/ahu ("v", 7) if able; then; hold a/damper-* ("v", 7) if able; end
                        """).sample(2_000, "a/smoke", 1, "").playUnjudged(18);

        assertThat(played.lines("a/ahu", DeviceLine.Event.ACT))
                .as("when the air handler stops")
                .anyMatch(line -> line.atUs() < 17_000_000);
    }
}
