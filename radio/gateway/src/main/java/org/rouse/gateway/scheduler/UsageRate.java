package org.rouse.gateway.scheduler;

/** How often a device is used. One that would hardly sleep is served in turns, with all its parts at once. */
final class UsageRate {
    private static final double MEMORY_US = 1_000_000;
    private static final double HOT_PARTS = 12;
    static final long BETWEEN_TURNS_US = 150_000;

    /** With this many parts waiting, nothing is gained by waiting for more. */
    private static final int FILLS_A_FRAME = 8;

    private double recentParts;
    private long usedUs = Contact.LONG_AGO;
    private long usedBeforeUs = Contact.LONG_AGO;
    private long votedUs;

    void used(long nowUs) {
        recentParts = decayed(nowUs) + 1;
        usedBeforeUs = usedUs;
        usedUs = nowUs;
    }

    void voted(long nowUs) {
        votedUs = nowUs;
    }

    /** When it was wanted the time before last. */
    long usedBeforeUs() {
        return usedBeforeUs;
    }

    boolean isHot(long nowUs) {
        return exceeds(HOT_PARTS, nowUs);
    }

    /** Whether it has lately been used more than this often a second. */
    boolean exceeds(double rate, long nowUs) {
        return recentParts > rate && decayed(nowUs) > rate;
    }

    long nextTurnUs(int partsWaiting, long nowUs) {
        return partsWaiting < FILLS_A_FRAME && isHot(nowUs) ? votedUs + BETWEEN_TURNS_US : Contact.LONG_AGO;
    }

    /** When a sleeping device should be woken for an outcome alone. A hot one will hear it in its next turn. */
    long worthACallUs(long nowUs) {
        return isHot(nowUs) ? votedUs + 2 * BETWEEN_TURNS_US : Contact.LONG_AGO;
    }

    private double decayed(long nowUs) {
        return recentParts * StrictMath.exp((double) (usedUs - nowUs) / MEMORY_US);
    }
}
