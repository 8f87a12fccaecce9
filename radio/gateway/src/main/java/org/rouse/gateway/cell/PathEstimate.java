package org.rouse.gateway.cell;

/**
 * A device's hops, from its frames' mesh headers, and its loss, from the gaps in their counters. Until it has sent many,
 * its hops are taken to lose what the cell's others do.
 */
public final class PathEstimate {
    private static final double PRIOR_FRAMES = 16;
    private static final double MEMORY_FRAMES = 256;

    /** A longer gap is a boot or an outage, and says nothing of ordinary loss. */
    private static final long LONGEST_GAP = 16;

    /** A boot skips up to a thousand counts, and a jammed channel loses up to about this many frames in a row. */
    private static final long LONGEST_JAMMED_GAP = 64;

    private static final int MOST_HOPS = 16;

    /** What a cell's paths have in common. */
    static final class Usual {
        private final HopLoss hopLoss = new HopLoss(3_000);
        private int mostHops = 1;
    }

    private final Usual usual;
    private final RadioTiming timing;
    private int hops;
    private long count = -1;
    private long lostBeforeNewest;
    private double sent;
    private double arrived;

    PathEstimate(Usual usual, RadioTiming timing) {
        this.usual = usual;
        this.timing = timing;
    }

    /** One that has not been heard counts as far as the farthest that has. */
    public int hops() {
        return hops > 0 ? hops : usual.mostHops;
    }

    /**
     * The chance that a frame or a call crosses the whole path. Where frames collide, a loss beyond the worst hop's is taken
     * for collisions, which more copies would only make worse.
     */
    public double delivery() {
        double leastAHop = (1 - HopLoss.WORST) * timing.contention();
        return leastAHop < 0.5 ? arriving() : Math.max(arriving(), StrictMath.pow(leastAHop, hops()));
    }

    private double arriving() {
        double prior = 1;
        for (int hop = 0; hop < hops(); hop++) {
            prior *= 1 - usual.hopLoss.share();
        }
        return (arrived + PRIOR_FRAMES * prior) / (sent + PRIOR_FRAMES);
    }

    /** As low as the delivery can reasonably be, for judging that a device is gone. */
    public double worstDelivery() {
        return Math.min(arriving(), StrictMath.pow(1 - HopLoss.WORST, hops > 0 ? hops : Math.max(3, hops())));
    }

    /** How long a short frame is on its way before its last hop begins. */
    public long leadUs() {
        return (hops() - 1) * timing.hopUs(0);
    }

    /** How long a short frame takes over the whole path. */
    public long crossingUs() {
        return hops() * timing.hopUs(0);
    }

    /** How long a frame is likely to wait for the channel, over the whole path. */
    public long queuesUs() {
        return hops() * timing.queueUs();
    }

    /** What a slow link to the radio adds to a frame and its answer together. */
    public long linkUs() {
        return timing.link().delayUs();
    }

    /** How many of its frames in a row were lost before the one just heard. */
    public long lostBeforeNewest() {
        return lostBeforeNewest;
    }

    boolean isKnown() {
        return hops > 0;
    }

    /** On each hop. */
    int lossPercent() {
        return (int) Math.round(100 * (1 - StrictMath.pow(delivery(), 1.0 / hops())));
    }

    /** From frames that were meant for another gateway. It counts only until this one hears the device itself. */
    void overheard(int newHops) {
        if (count < 0) {
            setHops(newHops);
        }
    }

    /** A frame has arrived and was not opened, so the gap that it leaves is no loss. */
    void passedOver() {
        count += count < 0 ? 0 : 1;
    }

    void heard(int newHops, long newCount) {
        setHops(newHops);
        usual.mostHops = Math.max(usual.mostHops, hops);
        long gap = newCount - count;
        boolean tells = count >= 0 && gap > 0 && gap <= LONGEST_GAP;
        lostBeforeNewest = tells ? gap - 1 : 0;
        if (tells) {
            sent += (double) gap;
            arrived++;
            usual.hopLoss.heard(hops, lostBeforeNewest);
            timing.heard(hops, lostBeforeNewest);
        }
        if (count >= 0 && gap > 0 && gap <= LONGEST_JAMMED_GAP) {
            timing.arrivedOneIn(gap);
        }
        if (gap > 0 || gap < -Long.SIZE) {
            count = newCount;
        }
        if (sent > MEMORY_FRAMES) {
            sent /= 2;
            arrived /= 2;
        }
    }

    private void setHops(int newHops) {
        int formerHops = hops;
        hops = Math.max(1, Math.min(newHops, MOST_HOPS));
        timing.pathChanged(formerHops, hops);
    }
}
