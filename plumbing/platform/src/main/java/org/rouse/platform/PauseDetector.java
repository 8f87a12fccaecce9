package org.rouse.platform;

import java.util.function.LongSupplier;

/**
 * Notices that this process has stood still, as under SIGSTOP or on a suspended machine. What it reads from a socket just
 * afterwards may be of any age. Something must {@link #look} several times a second. Any thread may ask.
 */
public final class PauseDetector {
    /** Time to read what has piled up. */
    private static final long AFTERMATH_US = 2_000_000;

    private final long longestUs;
    private final LongSupplier steadyUs;
    private final LongSupplier wallUs;
    private long lookedUs;
    private long lookedWallUs;
    private long doubtedUntilUs;
    private boolean hasStoodStill;

    public PauseDetector(long longestUs) {
        this(longestUs, () -> System.nanoTime() / 1_000, () -> System.currentTimeMillis() * 1_000);
    }

    public PauseDetector(long longestUs, LongSupplier steadyUs, LongSupplier wallUs) {
        this.longestUs = longestUs;
        this.steadyUs = steadyUs;
        this.wallUs = wallUs;
        lookedUs = steadyUs.getAsLong();
        lookedWallUs = wallUs.getAsLong();
        doubtedUntilUs = lookedUs;
    }

    /** Gives the present moment. A suspended machine's steady clock stops too, so either clock may tell. */
    public synchronized long look() {
        long nowUs = steadyUs.getAsLong();
        long nowWallUs = wallUs.getAsLong();
        if (Math.max(nowUs - lookedUs, nowWallUs - lookedWallUs) > longestUs) {
            doubtedUntilUs = nowUs + AFTERMATH_US;
            hasStoodStill = true;
        }
        lookedUs = nowUs;
        lookedWallUs = nowWallUs;
        return nowUs;
    }

    /** Whether the process has stood still within about this time. */
    public synchronized boolean wasStillWithin(long us) {
        return look() - us < doubtedUntilUs && hasStoodStill;
    }

    /** Whether the process has stood still just before, or since, a moment that {@link #look} gave. */
    public synchronized boolean spoils(long momentUs) {
        look();
        return momentUs < doubtedUntilUs;
    }
}
