package org.rouse.gateway.cell;

/** A device's hops, from its frames' mesh headers, and its loss, from the gaps in their counters. */
public final class PathEstimate {
    private static final int HOPS_UNTIL_HEARD = 3;
    private static final double USUAL_HOP_DELIVERY = 0.87;
    private static final double WORST_HOP_DELIVERY = 0.8;
    private static final double PRIOR_FRAMES = 16;
    private static final double MEMORY_FRAMES = 256;
    /** A longer gap is a boot or an outage, and says nothing of ordinary loss. */
    private static final long LONGEST_GAP = 12;

    private int hops = HOPS_UNTIL_HEARD;
    private long count = -1;
    private double sent;
    private double arrived;
    private double delivery = StrictMath.pow(USUAL_HOP_DELIVERY, hops);

    public int hops() {
        return hops;
    }

    /** The chance that a frame or a call crosses the whole path. */
    public double delivery() {
        return delivery;
    }

    /** As low as the delivery can reasonably be, for judging that a device is gone. */
    public double worstDelivery() {
        return Math.min(delivery, StrictMath.pow(WORST_HOP_DELIVERY, hops));
    }

    /** From frames that were meant for another gateway. It counts only until this one hears the device itself. */
    void overheard(int newHops) {
        if (count < 0) {
            hops = Math.max(1, newHops);
            delivery = StrictMath.pow(USUAL_HOP_DELIVERY, hops);
        }
    }

    void heard(int newHops, long newCount) {
        hops = Math.max(1, newHops);
        long gap = newCount - count;
        if (count >= 0 && gap > 0 && gap <= LONGEST_GAP) {
            sent += (double) gap;
            arrived++;
        }
        if (gap > 0 || gap < -Long.SIZE) {
            count = newCount;
        }
        if (sent > MEMORY_FRAMES) {
            sent /= 2;
            arrived /= 2;
        }
        delivery = (arrived + PRIOR_FRAMES * StrictMath.pow(USUAL_HOP_DELIVERY, hops)) / (sent + PRIOR_FRAMES);
    }
}
