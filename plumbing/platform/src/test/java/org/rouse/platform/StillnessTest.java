package org.rouse.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StillnessTest {
    private static final long SECOND_US = 1_000_000;

    private long steadyUs = -100 * SECOND_US;
    private long wallUs;
    private final Stillness stillness = new Stillness(5 * SECOND_US, () -> steadyUs, () -> wallUs);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatCameBeforeAStandstillOrJustAfterItIsSpoiled(boolean steadyClockStops) {
        long before = stillness.look();
        pass(4);
        assertThat(stillness.spoils(before)).isFalse();
        assertThat(stillness.wasStillWithin(60 * SECOND_US)).isFalse();

        wallUs += 6 * SECOND_US;
        steadyUs += steadyClockStops ? 0 : 6 * SECOND_US;
        assertThat(stillness.spoils(before)).isTrue();
        pass(1);
        long justAfter = stillness.look();
        pass(2);

        assertThat(stillness.spoils(justAfter)).isTrue();
        assertThat(stillness.spoils(stillness.look())).isFalse();
        assertThat(stillness.wasStillWithin(60 * SECOND_US)).isTrue();
        assertThat(stillness.wasStillWithin(0)).isFalse();
    }

    private void pass(long seconds) {
        steadyUs += seconds * SECOND_US;
        wallUs += seconds * SECOND_US;
    }
}
