package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.ResettingOperator;
import org.rouse.simulation.Simulation;
import org.rouse.textbook.Protocols;
import org.rouse.verification.Verifier;

/**
 * Failing seeds, cut down to the scenario folders in {@code src/test/scenarios}. Each is played with many streams of losses, so
 * a change in the random streams only moves the failure.
 */
class ShrunkSeedsTest {
    private static final int STREAMS = 80;

    @Test
    void aSensorOfTwoFightingRulesServesClientsUntilItsAccountIsEmpty() {
        for (long seed = 1; seed <= STREAMS; seed++) {
            Scenario scenario = load("budget-refuses-after-the-faults", seed);
            ResettingOperator operator = new ResettingOperator(seed, Recovery::isProbe, 0);
            RunRecord record = Simulation.run(scenario, Protocols.TEXTBOOK, progress -> {}, operator::begin);

            assertThat(Recovery.doubts(scenario.site(), record)).isEmpty();
        }
    }

    @Test
    void aRuleWithAFrugalDeviceIsTriedOnceItsReadingIsSteady() {
        for (long seed = 1; seed <= STREAMS; seed++) {
            Scenario scenario = load("rule-is-not-tried-after-the-faults", seed);
            RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);

            assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        }
    }

    private static Scenario load(String name, long seed) {
        Scenario kept = ScenarioFolder.load(Path.of("src/test/scenarios", name));
        return new Scenario(
                kept.siteFiles(),
                kept.site(),
                kept.settings().withSeed(seed),
                kept.links(),
                kept.stimuli(),
                kept.requests());
    }
}
