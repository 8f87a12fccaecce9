package org.rouse.network;

/** Tells whether a loop has work for much of its time. Only the thread that runs the loop uses it. */
final class DutyMeter {
    private static final long WINDOW_US = 100_000;
    /** Below this share, a thread of its own would cost more in wakes than it saved in the caches. See journal/decisions/processor-time/node-time.md. */
    private static final double BUSY_SHARE = 0.4;

    private long windowBeganUs;
    private long workedUs;
    private boolean busy;

    /** Counts a stretch of work, and says whether the last whole window was a busy one. */
    boolean isBusyAfter(long fromUs, long untilUs) {
        workedUs += untilUs - fromUs;
        if (untilUs - windowBeganUs >= WINDOW_US) {
            busy = workedUs >= BUSY_SHARE * (untilUs - windowBeganUs);
            windowBeganUs = untilUs;
            workedUs = 0;
        }
        return busy;
    }
}
