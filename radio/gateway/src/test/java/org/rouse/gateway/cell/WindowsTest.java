package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowsTest {
    private static final long PERIOD_US = 5_000_000;
    private static final long WINDOW_US = PERIOD_US / 100;

    @Test
    void oneSweepFindsAWindowThatHasMovedToAnyPhase() {
        Windows windows = new Windows(PERIOD_US, new PathEstimate(new PathEstimate.Usual(), new RadioTiming()));
        windows.learn(0, 2_000, 0, false);
        long[] tries = LongStream.iterate(
                        windows.nextUs(0, 0),
                        atUs -> atUs < 4 * PERIOD_US,
                        atUs -> windows.nextUs(atUs + windows.spacingUs(atUs), 0))
                .toArray();

        assertThat(LongStream.range(0, 1_000).map(step -> step * PERIOD_US / 1_000))
                .allMatch(phaseUs ->
                        LongStream.of(tries).anyMatch(atUs -> Math.floorMod(atUs - phaseUs, PERIOD_US) < WINDOW_US));
    }
}
