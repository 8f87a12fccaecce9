package org.rouse.coordinator.peers;

import org.rouse.coordinator.proto.Heartbeat;

/**
 * Tells when starvation follows the buildings from node to node. A follower looks fit because it has little to do, so each node
 * says how it fared when it was last given something to lead. One that has handed over before does not count on those that fared
 * about as badly as it does now.
 */
final class FailedHandovers {
    /** Starvation that comes later than this after a take-over has some other cause. */
    private static final long SOON_AFTER_US = 15_000_000;

    private static final long REMEMBERED_US = 300_000_000;

    /** Waits swing widely on a full machine. A node that is this much worse has trouble of its own. */
    private static final int TIMES_WORSE = 4;

    /** A process that has just started is slow at any take-over, which says nothing of how it will lead. */
    private static final long WARM_AFTER_US = 30_000_000;

    private long warmUs;
    private int leads;
    private long tookOverUs = Long.MIN_VALUE / 2;
    private long handedOverUs = Long.MIN_VALUE / 2;
    private long starvedUs = Long.MIN_VALUE / 2;
    private long waitUs;
    private long worstWaitUs;

    void start(long nowUs) {
        warmUs = nowUs + WARM_AFTER_US;
    }

    /** {@code starvedWaitUs} is how long its tasks mostly wait, or zero unless it is starved. */
    void note(int leadsNow, long starvedWaitUs, long nowUs) {
        tookOverUs = leadsNow > leads ? nowUs : tookOverUs;
        leads = leadsNow;
        waitUs = starvedWaitUs;
        boolean onTrial = nowUs - Math.max(tookOverUs, starvedUs) < SOON_AFTER_US;
        boolean hasLedWell = leads > 0 && !onTrial;
        if (hasLedWell || nowUs - starvedUs >= REMEMBERED_US) {
            worstWaitUs = 0;
        }
        if (leads > 0 && waitUs > 0 && onTrial && nowUs >= warmUs) {
            starvedUs = nowUs;
            worstWaitUs = Math.max(worstWaitUs, waitUs);
        }
    }

    void beginsRest(long nowUs) {
        handedOverUs = leads > 0 && nowUs >= warmUs ? nowUs : handedOverUs;
    }

    /** For this node's heartbeat. */
    long waitAsHeirUs() {
        return worstWaitUs;
    }

    boolean isNoBetter(Heartbeat other, long nowUs) {
        return nowUs - handedOverUs < REMEMBERED_US && TIMES_WORSE * other.getWaitAsHeirUs() > waitUs;
    }
}
