package org.rouse.proxy;

import java.util.function.IntSupplier;
import org.rouse.platform.Loop;

/**
 * Keeps the samples of a gateway's equipment within what a shard takes of one cell, which drops the rest whoever's they are. Each
 * device can always have an equal share, and may use what the others leave.
 */
final class SamplePacer {
    /** A shard takes 400, and some must be left for the radio. */
    private static final long SAMPLES_A_SECOND = 360;

    private static final long SAMPLE_US = 1_000_000 / SAMPLES_A_SECOND;

    /** Equipment reports once a second, so it has to be able to save up for longer. */
    private static final long AHEAD_US = 2_000_000;

    private final Loop loop;
    private final IntSupplier devices;
    private long allSpentUntilUs = Long.MIN_VALUE;

    SamplePacer(Loop loop, IntSupplier devices) {
        this.loop = loop;
        this.devices = devices;
    }

    /** One device's. */
    final class Share {
        private long spentUntilUs = Long.MIN_VALUE;

        /** Whether a sample may go now. One that {@code mustGo} always may, and is counted all the same. */
        boolean take(boolean mustGo) {
            long nowUs = loop.nowUs();
            long limitUs = nowUs + AHEAD_US;
            if (spentUntilUs < limitUs) {
                spentUntilUs = Math.max(spentUntilUs, nowUs) + SAMPLE_US * devices.getAsInt();
            } else if (allSpentUntilUs >= limitUs && !mustGo) {
                return false;
            }
            allSpentUntilUs = Math.min(Math.max(allSpentUntilUs, nowUs) + SAMPLE_US, limitUs + AHEAD_US);
            return true;
        }
    }
}
