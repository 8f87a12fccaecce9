package org.rouse.knownbugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void theExpectedFailureIsReportedAsSkipped() {
        assertThatThrownBy(() -> ExpectedFailure.expect("fan-stops", "the fan", () -> {
                    throw new AssertionError("[the fan] expected 80 but was 0");
                }))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void anotherFailureFailsTheBuild() {
        assertThatThrownBy(() -> ExpectedFailure.expect("fan-stops", "the fan", () -> {
                    throw new IllegalStateException("no leader");
                }))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no leader");
    }

    @Test
    void aPassFailsTheBuild() {
        assertThatThrownBy(() -> ExpectedFailure.expect("fan-stops", "the fan", () -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no longer shows");
    }
}
