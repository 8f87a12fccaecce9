package org.rouse.gateway.cell;

/** The share of a cell's recent hops on which a frame was lost, from the gaps in its devices' counters. */
final class HopLoss {
    /** The most that a hop is built to lose. A device is not given up for gone unless it would have answered over such hops. */
    static final double WORST = 0.2;

    private final double memoryHops;
    private double tried = 20;
    private double lost = tried * WORST;

    HopLoss(double memoryHops) {
        this.memoryHops = memoryHops;
    }

    double share() {
        return lost / tried;
    }

    /** A frame has come after so many were lost, each of which tried about half of the path. */
    void heard(int hops, long lostBefore) {
        double more = hops + (double) lostBefore * (hops + 1) / 2;
        double kept = memoryHops / (memoryHops + more);
        tried = kept * tried + more;
        lost = kept * lost + (double) lostBefore;
    }
}
