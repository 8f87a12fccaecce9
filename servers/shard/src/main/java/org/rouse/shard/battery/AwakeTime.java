package org.rouse.shard.battery;

/** How much a locked device is awake. It listens for its outcome at first, and later only for a share of the time. */
public enum AwakeTime {
    USUAL(500, 0.06),
    /** A sensor that has pinned its reading also reports each new one that it holds back, and listens again. */
    PINNED(1_000, 0.06),
    /** One that is known to hold readings back hardly sleeps, since it waits for each report to be logged. */
    RESTLESS(5_000, 0.4),
    /** One of many in a round is called again and again, and what it is told waits behind all the others. */
    IN_A_CROWD(500, 0.4);

    private final double firstMs;
    private final double laterShare;

    AwakeTime(double firstMs, double laterShare) {
        this.firstMs = firstMs;
        this.laterShare = laterShare;
    }

    double awakeMs(double lockedMs) {
        return Math.min(lockedMs, firstMs) + laterShare * Math.max(0, lockedMs - firstMs);
    }
}
