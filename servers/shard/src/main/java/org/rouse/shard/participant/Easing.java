package org.rouse.shard.participant;

/** Tells when the signs of a trouble, though they go on, have become much rarer than they were at a rule's last failure. */
final class Easing {
    private static final double RARER = 2.5;

    /** No round fits between signs that come more often. */
    private static final long SHORTEST_USEFUL_GAP_US = 250_000;

    private static final int GAPS_AVERAGED = 4;

    private long signUs;
    private long gapUs;
    private long gapAtFailureUs;

    Easing(long nowUs) {
        signUs = nowUs;
    }

    void sign(long nowUs) {
        gapUs += (nowUs - signUs - gapUs) / GAPS_AVERAGED;
        signUs = nowUs;
    }

    void failed() {
        gapAtFailureUs = gapUs;
    }

    boolean hasEased() {
        return gapUs >= SHORTEST_USEFUL_GAP_US && gapUs >= RARER * gapAtFailureUs;
    }
}
