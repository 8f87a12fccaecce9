package org.rouse.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PauseDetectorTest {
    private static final long SECOND_US = 1_000_000;

    private long steadyUs = -100 * SECOND_US;
    private long wallUs;
    private final PauseDetector pauseDetector = new PauseDetector(5 * SECOND_US, () -> steadyUs, () -> wallUs);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatCameBeforeAStandstillOrJustAfterItIsSpoiled(boolean steadyClockStops) {
        long before = pauseDetector.look();
        pass(4);
        assertThat(pauseDetector.spoils(before)).isFalse();
        assertThat(pauseDetector.wasStillWithin(60 * SECOND_US)).isFalse();

        wallUs += 6 * SECOND_US;
        steadyUs += steadyClockStops ? 0 : 6 * SECOND_US;
        assertThat(pauseDetector.spoils(before)).isTrue();
        pass(1);
        long justAfter = pauseDetector.look();
        pass(2);

        assertThat(pauseDetector.spoils(justAfter)).isTrue();
        assertThat(pauseDetector.spoils(pauseDetector.look())).isFalse();
        assertThat(pauseDetector.wasStillWithin(60 * SECOND_US)).isTrue();
        assertThat(pauseDetector.wasStillWithin(0)).isFalse();
    }

    private void pass(long seconds) {
        steadyUs += seconds * SECOND_US;
        wallUs += seconds * SECOND_US;
    }
}
