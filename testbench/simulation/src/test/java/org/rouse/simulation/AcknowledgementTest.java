package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.knownbugs.KnownBug;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.verification.Verifier;

class AcknowledgementTest {
    @Test
    void farDevicesShowAppliedWithinFiveSecondsOfActing() {
        Settings.Radio reordering = new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0, 0.2);
        assertShownInTime(
                new Conditions(true, reordering)
                        .imposeOn(new RoughRecipe(RoughWorkload.ALL_AT_ONCE, 2, 52, 300, 0, 1).generate()),
                500);
    }

    /** Calls for outcomes and for older votes would fill the wake channel until the five seconds are nearly over. */
    @Test
    void anOverduePollPassesABurstOfOtherWork() {
        Conditions late = new Conditions(true, new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0, 0.2));
        for (long seed = 1; seed <= 10; seed++) {
            assertShownInTime(
                    late.imposeOn(new RoughRecipe(RoughWorkload.ALL_AT_ONCE, 1, 26, 100, 0, seed).generate()), 75);
        }
    }

    @Test
    void aPollForASafetyCommandPassesOlderSafetyVotes() {
        Conditions late = new Conditions(true, new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0, 0.2));
        for (long seed : new long[] {71_500_069, 1, 2, 3}) {
            assertShownInTime(
                    late.imposeOn(new RoughRecipe(RoughWorkload.FIRE_MODE, 1, 94, 90, 0, seed).generate()), 90);
        }
    }

    @Test
    void partsWhoseAcknowledgementsAPowerCutTookShowAppliedSoonAfterItsEnd() {
        Scenario scenario = new RoughRecipe(RoughWorkload.POWER_BACK, 1, 100, 120, 0, 2).generate();

        assertThat(Verifier.verify(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))
                        .violations())
                .isEmpty();
    }

    @Test
    void partsSixHopsOutWhereFramesCollideShowAppliedSoonAfterAPowerCut() {
        Settings.Radio colliding =
                new Settings.Radio(Duration.ofMillis(50), Duration.ofMillis(50), 0.2, 0.02).contended(0.3);
        assertShownInTime(
                new Conditions(false, colliding)
                        .imposeOn(new RoughRecipe(RoughWorkload.DEEP, 2, 46, 79, 0, 22).generate()),
                100);
    }

    @Test
    void partsOfANearlyFullCellWhereFramesCollideShowAppliedSoonAfterAPowerCut() {
        Conditions colliding = new Conditions(false, Settings.Radio.DEFAULT.contended(0.3));
        for (long seed = 1; seed <= 20; seed++) {
            assertShownInTime(
                    colliding.imposeOn(new RoughRecipe(RoughWorkload.DEEP, 2, 48, 91, 0, seed).generate()), 100);
        }
    }

    @Test
    @KnownBug(name = "applied-shown-late", failsWith = "the longest time from acting to showing applied")
    void twoHundredFarDampersShowAppliedWithinFiveSecondsOfActing() {
        assertShownInTime(
                new Conditions(true, Settings.Radio.DEFAULT)
                        .imposeOn(new RoughRecipe(RoughWorkload.CROWDED_ALARM, 1, 200, 100, 0, 1).generate()),
                200);
    }

    private static void assertShownInTime(Scenario scenario, int leastParts) {
        JsonNode lagMs = Verifier.verify(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))
                .json()
                .get("applied_lag_ms");

        assertThat(lagMs.get("count").intValue()).isGreaterThan(leastParts);
        assertThat(lagMs.get("max").doubleValue())
                .as("the longest time from acting to showing applied")
                .isLessThanOrEqualTo(5_000);
    }
}
