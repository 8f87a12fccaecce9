package org.rouse.gateway.scheduler;

/** Tells whether a cell's losses come in bursts, by how often an answer needs more tries than chance would explain. */
final class Bursts {
    /** With independent losses, about this share of answers comes as a surprise. */
    private static final double SURPRISE = 0.002;

    private static final double LIKELY_ABOVE = 0.015;
    private static final double MEMORY_ANSWERS = 400;
    /** A device may also have been asleep for a try. */
    private static final double AWAKE = 0.7;

    private double surprises;

    boolean areLikely() {
        return surprises > LIKELY_ABOVE;
    }

    void answered(int triesMissed, double delivery) {
        boolean surprise = triesMissed > 0 && StrictMath.pow(1 - AWAKE * delivery * delivery, triesMissed) < SURPRISE;
        surprises += ((surprise ? 1 : 0) - surprises) / MEMORY_ANSWERS;
    }
}
