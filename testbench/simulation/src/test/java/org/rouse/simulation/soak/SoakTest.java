package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoakTest {
    @Test
    void everyPromiseHoldsForHundredsOfSeeds() {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals =
                Sweep.run(1, 400, Runtime.getRuntime().availableProcessors(), verdict -> verdict.failures()
                        .forEach(failure -> failures.add("seed " + verdict.seed() + ": " + failure)));

        assertThat(failures)
                .as("replay one with: rouse soak --from SEED --out DIR")
                .isEmpty();
        assertThat(totals.commits()).isGreaterThan(10 * totals.seeds());
        assertThat(totals.faults()).isGreaterThan(4 * totals.seeds());
    }

    /** Every seed compares the two. These few let a planted omission be found in seconds. */
    @Test
    void aLeaderEqualsItsDrainedLog() {
        List<String> failures = new ArrayList<>();
        Sweep.run(1, 12, 1, verdict -> failures.addAll(verdict.failures()));

        assertThat(failures).noneMatch(failure -> failure.contains("differs from its drained log"));
    }

    @Test
    void oneSeedGivesOneRecord() {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(Trial.of(seed, Duration.ofSeconds(1)).play())
                    .isEqualTo(Trial.of(seed, Duration.ofSeconds(1)).play());
        }
    }
}
