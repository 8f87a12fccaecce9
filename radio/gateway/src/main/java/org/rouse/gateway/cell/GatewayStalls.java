package org.rouse.gateway.cell;

import org.rouse.wire.Uplink;

/**
 * Notices that the gateway's process has stood still. A sample says how old it was when its frame was made, so those that queued meanwhile
 * would pass for younger than they are. Their frames are taken for lost, and the devices repeat them with their true ages.
 *
 * <p>A gateway that stalls again and again would then hear nothing, so it takes what has queued after all but the first.
 */
final class GatewayStalls {
    /** A shard allows a second for the error of a sample's time, and a session that serves ticks at least once a second. */
    static final long STALL_US = 1_500_000;

    /** The frames that queued have been read by then. */
    static final long DRAINS_US = 100_000;

    /** A device repeats its samples within this. */
    private static final long REPEATS_US = 4_000_000;

    private long tickedUs = Long.MAX_VALUE;
    private long stalledUs = Long.MIN_VALUE / 2;
    private long drainedUs = Long.MIN_VALUE;

    void tick(long nowUs) {
        if (hasJustStalled(nowUs)) {
            drainedUs = wasSteady() ? nowUs + DRAINS_US : drainedUs;
            stalledUs = nowUs;
        }
        tickedUs = nowUs;
    }

    /** The time until the next tick is no stall. */
    void rest() {
        tickedUs = Long.MAX_VALUE;
    }

    boolean dropsDatedFrames(long nowUs) {
        return hasJustStalled(nowUs) ? wasSteady() : nowUs < drainedUs;
    }

    /** A pong says when its device next listens. If that were taken late, a healthy device would be sought in vain and called silent. */
    static boolean isDated(Uplink item) {
        return item instanceof Uplink.Sample || item instanceof Uplink.Pong;
    }

    private boolean hasJustStalled(long nowUs) {
        return nowUs - STALL_US > tickedUs;
    }

    private boolean wasSteady() {
        return tickedUs - stalledUs > REPEATS_US;
    }
}
