package org.rouse.simulation.play;

/** What the faults {@code slow} and {@code slow-disk} mean, under a real clock and a virtual one. */
public final class Slowness {
    /** A slow process runs for the first part of each period and is frozen for the rest, as under a quota. */
    public static final long PERIOD_US = 100_000;

    public static final long RUNS_US = PERIOD_US / 10;
    public static final long SYNC_US = 400_000;

    private Slowness() {}
}
