package org.rouse.gateway.cell;

/**
 * How often an attentive device is asked to listen between its windows. That is its largest cost, so it follows how often the
 * listening has been of use. Each period is a multiple of the shorter ones, so a gateway that has the wrong one still meets the device.
 */
final class AttendPace {
    static final int SAFETY_PERIOD_MS = 250;
    static final int BUSY_PERIOD_MS = 500;
    static final int CALM_PERIOD_MS = 1_000;

    /** At this pace a device that is never let go keeps to the battery table. */
    static final int VAIN_PERIOD_MS = 5_000;

    private static final long BUSY_BELOW_US = 15_000_000;

    /** Longer than a device stays attentive after a part, with one more meeting. */
    private static final long VAIN_AFTER_US = 75_000_000;

    private static final int FORGIVEN_ONE_IN = 100;

    private long wantedUs = Long.MIN_VALUE / 2;
    private long usualGapUs;
    private long unusedUs;
    private long bookedUs;

    /** A part has come for the device. */
    void wanted(long nowUs) {
        usualGapUs += (Math.min(nowUs - wantedUs, 3 * BUSY_BELOW_US) - usualGapUs) / 4;
        wantedUs = nowUs;
    }

    /** Its listening has served a part. If that fails, its shard rations it. */
    void used() {
        unusedUs = 0;
    }

    /** The device has agreed to stay attentive for so much longer. */
    void extended(long byUs, long nowUs) {
        unusedUs = Math.min(unusedUs(nowUs) + byUs, 2 * VAIN_AFTER_US);
        bookedUs = nowUs;
    }

    int periodMs(boolean forSafety, long nowUs) {
        if (unusedUs(nowUs) > VAIN_AFTER_US) {
            return VAIN_PERIOD_MS;
        }
        return forSafety ? SAFETY_PERIOD_MS : usualGapUs < BUSY_BELOW_US ? BUSY_PERIOD_MS : CALM_PERIOD_MS;
    }

    private long unusedUs(long nowUs) {
        return Math.max(0, unusedUs - Math.max(0, nowUs - bookedUs) / FORGIVEN_ONE_IN);
    }
}
