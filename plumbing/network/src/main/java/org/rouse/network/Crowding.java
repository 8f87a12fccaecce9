package org.rouse.network;

import java.util.function.LongSupplier;

/**
 * Tells whether a reactor's threads share less than one core. More threads then do no more work, and each message waits for the kernel
 * to run the right one at every step. Only the watchdog feeds it, and any thread may ask.
 */
final class Crowding {
    private static final long SPAN_US = 150_000;
    private static final double FULL_CORE = 0.8;
    private static final double LEAST_FAIR_SHARE = 0.5;

    private final LongSupplier usedUs;
    private volatile boolean crowded;
    private long notedUs;
    private long beganUs;
    private long usedBeforeUs;
    private long awakeUs;

    Crowding(LongSupplier usedUs) {
        this.usedUs = usedUs;
    }

    boolean isCrowded() {
        return crowded;
    }

    void note(int awake, long nowUs) {
        awakeUs += awake * (nowUs - notedUs);
        notedUs = nowUs;
        long spanUs = nowUs - beganUs;
        if (spanUs >= SPAN_US) {
            long gotUs = usedUs.getAsLong() - usedBeforeUs;
            crowded = awakeUs > spanUs / 2 && gotUs < FULL_CORE * spanUs && gotUs < LEAST_FAIR_SHARE * awakeUs;
            usedBeforeUs += gotUs;
            beganUs = nowUs;
            awakeUs = 0;
        }
    }
}
