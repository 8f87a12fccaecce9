package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecoveryTest {
    @Test
    void anEmptyBucketDoesNotExcuseADeviceThatCannotBeReached() {
        assertThat(Recovery.mayBeDeaf(0.1, 1.2, 0)).isFalse();
        assertThat(Recovery.mayBeDeaf(6, 1.2, 3)).isFalse();
    }

    @Test
    void aSpentOverdraftDoes() {
        assertThat(Recovery.mayBeDeaf(6, 2, 0)).isTrue();
        assertThat(Recovery.mayBeDeaf(0.1, 1.2, 3)).isTrue();
    }
}
