package org.rouse.shard.leading;

import java.util.function.LongSupplier;

/**
 * Notices that the steady clock may have stood still, as it does on some machines while they are suspended. The sign is that the
 * date and time have jumped ahead of it. They may only have been set, so this serves only where the older age is the safe one.
 * If the date stood still too, a gateway's copy of the steady clock has got ahead of it.
 */
public final class SuspendDetector {
    /** Less is drift, or the time between two readings. */
    private static final long LEAST_US = 50_000;

    /** A longer one could make no vote more useless. */
    private static final long LONGEST_US = 10_000_000;

    /** What waited for the machine meanwhile has been read by then. */
    private static final long BACKLOG_US = 2_000_000;

    /** A gateway's copy of the clock is made to fall behind by one part in so many. */
    private static final long DRIFT = 1_000;

    private final LongSupplier steadyUs;
    private final LongSupplier wallUs;
    private long aheadUs;
    private long noticedUs = Long.MIN_VALUE / 2;
    private long lostUs;

    /** What one gateway's session has shown so far. */
    public static final class Witness {
        private long aheadUs;
        private long heardUs;
    }

    SuspendDetector(LongSupplier steadyUs, LongSupplier wallUs) {
        this.steadyUs = steadyUs;
        this.wallUs = wallUs;
        aheadUs = wallUs.getAsLong() - steadyUs.getAsLong();
    }

    /** How much longer ago than the steady clock says this time of it may have been. */
    public long lostSinceUs(long atUs) {
        look();
        return atUs < noticedUs ? lostUs : 0;
    }

    /** How long a message that is read now may have waited without the steady clock showing it. */
    public long unseenWaitUs() {
        return lostSinceUs(steadyUs.getAsLong() - BACKLOG_US);
    }

    /** By a gateway's own clock, the steady clock should show at least so much more than it does. Several may tell of one standstill. */
    public void hear(Witness gateway, long aheadByUs) {
        if (aheadByUs < LEAST_US) {
            return;
        }
        look();
        long nowUs = steadyUs.getAsLong();
        long newsUs = aheadByUs - Math.max(0, gateway.aheadUs - (nowUs - gateway.heardUs) / DRIFT);
        if (newsUs > 0) {
            gateway.aheadUs = aheadByUs;
            gateway.heardUs = nowUs;
            lostUs = Math.min(LONGEST_US, Math.max(aheadByUs, nowUs - noticedUs < LONGEST_US ? lostUs : 0));
            noticedUs = newsUs >= LEAST_US ? nowUs : noticedUs;
        }
    }

    public void look() {
        long nowUs = steadyUs.getAsLong();
        long beforeUs = aheadUs;
        aheadUs = wallUs.getAsLong() - nowUs;
        if (aheadUs - beforeUs >= LEAST_US) {
            lostUs = Math.min(LONGEST_US, aheadUs - beforeUs + (nowUs - noticedUs < LONGEST_US ? lostUs : 0));
            noticedUs = nowUs;
        }
    }
}
