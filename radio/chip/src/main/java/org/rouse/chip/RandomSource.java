package org.rouse.chip;

import java.util.function.IntSupplier;

/**
 * The board's hardware random source. A boot's nonce comes from it, and a nonce that came twice would give away frames, so
 * there is no fallback: a silent source is waited for, and a broken one stops the chip.
 *
 * <p>Every byte passes the two health tests of NIST SP 800-90B, section 4.4. They find a source that has stuck or become
 * lopsided. No test can tell that a source is secret.
 */
final class RandomSource {
    /** The standard's least for the tests at start-up. */
    private static final int FIRST_SAMPLES = 1_024;

    private static final int WINDOW = 512;
    // The cutoffs for eight bits of entropy a byte, and one false alarm in 2^40.
    private static final int REPETITION_CUTOFF = 6;
    private static final int PROPORTION_CUTOFF = 20;

    private final IntSupplier noise;
    private final Runnable nap;
    private int last = -1;
    private int repetitions;
    private int windowsFirst;
    private int likeWindowsFirst;
    private int inWindow;

    /** @param noise gives a byte, or a negative number if it has none yet */
    RandomSource(IntSupplier noise, Runnable nap) {
        this.noise = noise;
        this.nap = nap;
        for (int left = FIRST_SAMPLES; left > 0; left--) {
            nextByte();
        }
    }

    long nextLong() {
        long bits = 0;
        for (int left = Long.BYTES; left > 0; left--) {
            bits = bits << 8 | nextByte();
        }
        return bits;
    }

    private int nextByte() {
        int sample = noise.getAsInt();
        while (sample < 0) {
            nap.run();
            sample = noise.getAsInt();
        }
        repetitions = sample == last ? repetitions + 1 : 1;
        last = sample;
        if (inWindow == 0) {
            windowsFirst = sample;
            likeWindowsFirst = 0;
        }
        inWindow = (inWindow + 1) % WINDOW;
        likeWindowsFirst += sample == windowsFirst ? 1 : 0;
        if (repetitions >= REPETITION_CUTOFF || likeWindowsFirst >= PROPORTION_CUTOFF) {
            throw new IllegalStateException("the random source is broken, so the device will not run");
        }
        return sample;
    }
}
