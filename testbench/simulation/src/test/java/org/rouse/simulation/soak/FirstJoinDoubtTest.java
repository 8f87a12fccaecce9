package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstJoinDoubtTest {
    /** In this seed the sensor of the rule's {@code none} line reads a value that fails that line from the start. */
    @Test
    void aFirstJoinRaisesNoDoubtAboutAMatchThatAnotherSensorRulesOut() {
        List<String> failures = new ArrayList<>();
        Sweep.run(10_103_773, 1, 1, verdict -> verdict.failures()
                .forEach(failure -> failures.add("seed " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
    }
}
