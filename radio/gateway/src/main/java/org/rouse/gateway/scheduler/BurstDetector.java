package org.rouse.gateway.scheduler;

/** Tells whether a cell's losses come in bursts, by whether runs of lost frames are longer than chance would make them. */
final class BurstDetector {
    private static final double MEMORY_RUNS = 150;
    private static final double LIKELY_ABOVE = 1.9;

    /** Frames lost after the first of a run, lately. */
    private double followers;

    /** The same if losses were independent. It starts high, so that a few runs prove nothing. */
    private double expected = 10;

    private boolean likely;

    boolean areLikely() {
        return likely;
    }

    /** So many frames in a row were lost, on a path that delivers this share. */
    void lost(long frames, double delivery) {
        if (frames > 0) {
            followers += (double) (frames - 1) - followers / MEMORY_RUNS;
            expected += (1 - delivery) / delivery - expected / MEMORY_RUNS;
            likely = followers > expected * (likely ? (1 + LIKELY_ABOVE) / 2 : LIKELY_ABOVE);
        }
    }
}
