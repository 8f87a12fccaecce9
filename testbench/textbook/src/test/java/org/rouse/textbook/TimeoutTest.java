package org.rouse.textbook;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeoutTest {
    @Test
    void aPauseOfTheGatewayIsNotTakenForAsLongACongestion() {
        Timeout timeout = new Timeout();

        timeout.frameLeft(200_000, 1_000_000);
        assertThat(timeout.congestedUntilUs()).isEqualTo(1_200_000);
        timeout.frameLeft(58_000_000, 60_000_000);
        assertThat(timeout.congestedUntilUs()).isEqualTo(61_000_000);
    }
}
