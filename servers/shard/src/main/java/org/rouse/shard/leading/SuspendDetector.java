package org.rouse.shard.leading;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
    static final long BACKLOG_US = 2_000_000;

    /** A gateway's copy of the clock is made to fall behind by one part in so many. */
    private static final long DRIFT = 1_000;

    /** A refuted gateway is believed again once it has not gained for so long. The other may have stood still with the leader. */
    private static final long FORGIVEN_US = 60_000_000;

    private static final long NEVER_US = Long.MIN_VALUE / 2;

    private final LongSupplier steadyUs;
    private final LongSupplier wallUs;
    private long aheadUs;
    private long noticedUs = NEVER_US;
    private long lostUs;

    /** The gateway that has gone longest without gaining. It vouches that the steady clock ran between these times. */
    private @Nullable Witness calmest;

    private long ranFromUs = NEVER_US;
    private long ranUntilUs = NEVER_US;

    /** What one gateway's session has shown so far. */
    public static final class Witness {
        private long aheadUs;
        private long heardUs = NEVER_US;
        private long calmSinceUs = NEVER_US;

        /** When it told of a standstill that the others have not yet had time to show. */
        private long claimedUs = NEVER_US;

        /** Another showed that there was none, so this one's own clock is at fault. */
        private boolean isRefuted;

        /** What was sent during a standstill is read in a burst, in which the copy gains faster than time passes. Mere drift does not. */
        private long burstFromUs = NEVER_US;

        private long burstGainUs;
        private long untoldUs;

        /** All that the copy has gained in this burst, or zero if too little of that is new. */
        private long gainUs(long aheadByUs, long nowUs) {
            if (heardUs == NEVER_US) {
                calmSinceUs = nowUs;
            }
            if (nowUs - burstFromUs > Math.min(burstGainUs, BACKLOG_US)) {
                burstFromUs = nowUs;
                burstGainUs = 0;
                untoldUs = 0;
            }
            long expectedUs = Math.max(0, aheadUs - (nowUs - heardUs) / DRIFT);
            aheadUs = Math.max(aheadByUs, expectedUs);
            heardUs = nowUs;
            long newsUs = Math.min(LONGEST_US, aheadUs - expectedUs);
            burstGainUs += newsUs;
            untoldUs += newsUs;
            if (untoldUs < LEAST_US) {
                return 0;
            }
            untoldUs = 0;
            calmSinceUs = nowUs;
            return burstGainUs;
        }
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

    /** By a gateway's own clock, the steady clock should show at least so much more than it does. Several may tell of one standstill. True if this is news of one. */
    public boolean hear(Witness gateway, long aheadByUs) {
        long nowUs = steadyUs.getAsLong();
        if (gateway.claimedUs < ranUntilUs - BACKLOG_US) {
            gateway.isRefuted |= gateway.claimedUs > ranFromUs + BACKLOG_US;
            gateway.claimedUs = NEVER_US;
        }
        gateway.isRefuted &= nowUs - gateway.calmSinceUs < FORGIVEN_US;
        long gainUs = gateway.gainUs(aheadByUs, nowUs);
        if (gateway.isRefuted) {
            return false;
        }
        if (gainUs > 0) {
            gateway.claimedUs = gateway.claimedUs == NEVER_US ? nowUs : gateway.claimedUs;
            look();
            lostUs = Math.min(LONGEST_US, Math.max(gainUs, nowUs - noticedUs < LONGEST_US ? lostUs : 0));
            noticedUs = nowUs;
        } else if (gateway == calmest || gateway.calmSinceUs < ranFromUs || nowUs - ranUntilUs > BACKLOG_US) {
            calmest = gateway;
            ranFromUs = gateway.calmSinceUs;
            ranUntilUs = nowUs;
        }
        return gainUs > 0;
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
