package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The soak's seeds that have failed a check, and are not yet cut down to scenarios. */
class OpenSeedsTest {
    @Test
    void aMatchAfterASensorsWipeHasAnAttempt() {
        assertThat(failuresOf(10_113_032)).isEmpty();
    }

    @Test
    void aMatchAfterABriefPowerCutHasAnAttempt() {
        assertThat(failuresOf(10_110_975)).isEmpty();
    }

    private static List<String> failuresOf(long seed) {
        List<String> failures = new ArrayList<>();
        Sweep.run(seed, 1, 1, verdict -> verdict.failures()
                .forEach(failure -> failures.add("seed " + seed + ": " + failure)));
        return failures;
    }
}
