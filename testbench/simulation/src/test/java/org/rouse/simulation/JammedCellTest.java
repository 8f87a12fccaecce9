package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.knownbugs.KnownBug;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.verification.history.History;

class JammedCellTest {
    @Test
    void roomsSixHopsOutThatCannotSenseEachOtherAreAllServed() {
        History history = play(1_050_502);

        assertThat(history.expected()).isNotEmpty().allMatch(firing -> firing.servedBy() != null);
    }

    /** About every second seed fails, so a change in the random streams only moves the failure. */
    @Test
    @KnownBug(name = "jammed-far-cell-misses-firings", failsWith = "the firings that were not served")
    void soAreTheyWithAnyOtherSeed() {
        for (long seed = 1; seed <= 30; seed++) {
            assertThat(play(seed).expected().stream()
                            .filter(firing -> firing.servedBy() == null)
                            .count())
                    .as("the firings that were not served, with seed %d", seed)
                    .isZero();
        }
    }

    private static History play(long seed) {
        Scenario scenario = new Conditions(false, Settings.Radio.DEFAULT.contended(0.3))
                .imposeOn(new RoughRecipe(RoughWorkload.DEEP, 2, 48, 91, 0, seed).generate());
        return new History(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE));
    }
}
