package org.rouse.gateway.scheduler;

/**
 * An estimate of the data channel's queue, which the gateway cannot see. It adds up the frames that it has sent and the
 * answers that they should draw, and corrects itself by how long its own frames wait.
 */
final class QueueEstimate {
    private static final double LOAD_MEMORY_US = 3_000_000;
    /** A frame that waited less than this found the channel empty. */
    private static final long NO_WAIT_US = 700;

    private static final long AT_MOST_UNSEEN_US = 700;

    private long clearUs;
    private double recentUs;
    private long recentAtUs;

    /** When all that is known to be on the channel should be over. */
    long clearUs() {
        return clearUs;
    }

    /** The share of the last few seconds that went on frames that had to be sent. */
    double load(long nowUs) {
        if (nowUs > recentAtUs) {
            recentUs *= StrictMath.exp((double) (recentAtUs - nowUs) / LOAD_MEMORY_US);
            recentAtUs = nowUs;
        }
        return recentUs / LOAD_MEMORY_US;
    }

    void used(long nowUs, double airtimeUs) {
        recentUs = load(nowUs) * LOAD_MEMORY_US + airtimeUs;
    }

    /** A frame's first hop is over, and its other hops and its answers will take {@code restUs}. Whatever it waited for has about as long again to go. */
    void sent(long nowUs, long waitedUs, long restUs) {
        long othersUs = Math.max(0, Math.max(clearUs - nowUs, waitedUs));
        clearUs = nowUs + (waitedUs < NO_WAIT_US ? Math.min(othersUs, AT_MOST_UNSEEN_US) : othersUs) + restUs;
    }

    /** Answers that take this long will join the queue then. */
    void expect(long atUs, long airtimeUs) {
        clearUs = Math.max(clearUs, atUs) + airtimeUs;
    }

    /** Every answer that was waited for has come. */
    void answered(long nowUs) {
        clearUs = Math.min(clearUs, nowUs);
    }
}
