package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;

class FirstJoinDoubtTest {
    /** In this seed the sensor of the rule's {@code none} line reads a value that fails that line from the start. */
    @Test
    @KnownBug(
            name = "first-join-raises-a-false-doubt",
            failsWith = "r2 may have missed a match, and the bags that were heard rule one out")
    void aFirstJoinRaisesNoDoubtAboutAMatchThatAnotherSensorRulesOut() {
        List<String> failures = new ArrayList<>();
        Sweep.run(10_103_773, 1, 1, verdict -> verdict.failures()
                .forEach(failure -> failures.add("seed " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
    }
}
