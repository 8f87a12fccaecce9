package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.simulation.soak.Ailment;
import org.rouse.verification.Verifier;
import org.rouse.verification.history.History;

/** For a minute, the link between a cell's only gateway and its radio is slow or lossy. */
class BadRadioLinkTest {
    private static final String BROKEN = "the promises that were broken";

    @TempDir
    Path folder;

    @Test
    void aGoodLinkKeepsTheTimeLimits() {
        assertThat(broken(Stage::withoutWakeReceiver, 0, 0)).as(BROKEN).isEmpty();
    }

    @Test
    void aSlowLinkKeepsTheTimeLimitsOfDevicesThatHearNoCalls() {
        assertThat(broken(Stage::withoutWakeReceiver, 60, 0)).as(BROKEN).isEmpty();
        assertThat(broken(Stage::withoutWakeReceiver, 300, 0)).as(BROKEN).isEmpty();
    }

    @Test
    void aLinkThatLosesMostDatagramsKeepsTheTimeLimits() {
        assertThat(broken(UnaryOperator.identity(), 0, 0.6)).as(BROKEN).isEmpty();
    }

    @Test
    void aLossyLinkKeepsTheTimeLimitsOfDevicesThatHearNoCalls() {
        assertThat(broken(Stage::withoutWakeReceiver, 0, 0.3)).as(BROKEN).isEmpty();
    }

    @Test
    void aTimedHoldIsDatedThoughItsDeviceIsHeardManyFramesLate() {
        String holds = "may end apart\nhold a/fan (\"v\", 1) for 2s\nhold a/damper (\"v\", 1) for 2s";
        assertThat(broken(stage -> stage.path(2, 0.2), 300, 0, holds))
                .as(BROKEN)
                .isEmpty();
    }

    private List<String> broken(UnaryOperator<Stage> devices, long slowerMs, double loss) {
        return broken(devices, slowerMs, loss, "put a/fan (\"v\", 1)\nput a/damper (\"v\", 1)");
    }

    private List<String> broken(UnaryOperator<Stage> devices, long slowerMs, double loss, String lines) {
        List<String> broken = new ArrayList<>();
        for (long seed = 1; seed <= 4; seed++) {
            Ailment ailment = Ailment.badRadioLink(slowerMs, loss, seed);
            Stage stage = devices.apply(new Stage(folder))
                    .radio(seed, "")
                    .wakePeriodS(2)
                    .allowanceUa(600)
                    .actuators("a/fan", "a/damper")
                    .at(5_000, campus -> ailment.strike(campus, Stage.CELL, 60_000_000));
            for (int second = 2; second < 30; second += 3) {
                stage.request(second * 1_000L, "k" + second, 10_000, lines);
            }

            Played played = stage.playUnjudged(80);

            assertThat(new History(played.scenario(), played.record()).commits())
                    .hasSizeGreaterThanOrEqualTo(9);
            Verifier.verify(played.scenario(), played.record())
                    .violations()
                    .forEach(violation -> broken.add(violation.message()));
        }
        return broken;
    }
}
