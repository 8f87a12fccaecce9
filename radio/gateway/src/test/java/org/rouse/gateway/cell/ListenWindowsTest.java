package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ListenWindowsTest {
    private static final long PERIOD_US = 5_000_000;
    private static final long WINDOW_US = PERIOD_US / 100;

    @Test
    void oneSweepFindsAWindowThatHasMovedToAnyPhase() {
        ListenWindows listenWindows =
                new ListenWindows(PERIOD_US, new PathEstimate(new PathEstimate.Usual(), new RadioTiming()));
        listenWindows.learn(0, 2_000, 0, false);
        long[] tries = LongStream.iterate(
                        listenWindows.nextUs(0, 0),
                        atUs -> atUs < 4 * PERIOD_US,
                        atUs -> listenWindows.nextUs(atUs + listenWindows.spacingUs(atUs), 0))
                .toArray();

        assertThat(LongStream.range(0, 1_000).map(step -> step * PERIOD_US / 1_000))
                .allMatch(phaseUs ->
                        LongStream.of(tries).anyMatch(atUs -> Math.floorMod(atUs - phaseUs, PERIOD_US) < WINDOW_US));
    }
}
