package org.rouse.gateway.cell;

/**
 * Notices that the gateway's process has stood still. A sample says how old it was when its frame was made, so those that queued meanwhile
 * would pass for younger than they are. Their frames are taken for lost, and the devices repeat them with their true ages.
 */
final class Stalls {
    /** A shard allows a second for the error of a sample's time, and a session ticks many times in this. */
    private static final long STALL_US = 1_500_000;

    /** The frames that queued have been read by then. */
    private static final long DRAINS_US = 100_000;

    private long tickedUs = Long.MAX_VALUE;
    private long drainedUs = Long.MIN_VALUE;

    void tick(long nowUs) {
        if (nowUs - STALL_US > tickedUs) {
            drainedUs = nowUs + DRAINS_US;
        }
        tickedUs = nowUs;
    }

    boolean mayHaveHeldUp(long nowUs) {
        return nowUs - STALL_US > tickedUs || nowUs < drainedUs;
    }
}
