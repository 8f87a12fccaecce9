package org.rouse.platform.mesh;

/**
 * The spells in which this node has heard no other coordinator at all. They are its own trouble or its network's, and say nothing of any
 * one link. So they excuse a node's silence only while all the others are silent too. Any thread may call it.
 */
final class Deafness {
    /** Links that stall together still differ by a beat at each end. */
    private static final long TOGETHER_US = 3 * Mesh.BEAT_US;

    private final Stalls spells = new Stalls();
    private long heardUs = Long.MIN_VALUE / 2;

    /** The last spell. */
    private long fromUs = heardUs;

    private long untilUs = heardUs;

    /** A coordinator has been heard, for the first time since then. Tells whether that gap was such a spell. */
    synchronized boolean explains(long sinceUs, long nowUs) {
        if (nowUs - heardUs > TOGETHER_US) {
            spells.note(nowUs - heardUs - Mesh.BEAT_US, nowUs);
            fromUs = heardUs;
            untilUs = nowUs;
        }
        heardUs = Math.max(heardUs, nowUs);
        return covers(sinceUs, nowUs);
    }

    /** How long a node may be silent for this reason, that was last heard then. */
    synchronized long excusesUs(long sinceUs, long nowUs) {
        boolean lasts = nowUs - heardUs > TOGETHER_US && heardUs - sinceUs <= TOGETHER_US;
        return lasts || covers(sinceUs, nowUs) ? spells.usualUs(nowUs) : 0;
    }

    private boolean covers(long sinceUs, long nowUs) {
        return sinceUs <= fromUs && fromUs - sinceUs <= TOGETHER_US && nowUs - untilUs <= TOGETHER_US;
    }
}
