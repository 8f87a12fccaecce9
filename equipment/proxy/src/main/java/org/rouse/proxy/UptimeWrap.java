package org.rouse.proxy;

import java.util.stream.DoubleStream;

/** The test of whether an uptime that has fallen has only run over. A site does not give its unit, so each usual one is tried. */
public final class UptimeWrap {
    /** The time that a reading may take, with a small step of the gateway's clock. */
    private static final double SLACK_S = 5;

    private static final double DRIFT = 0.001;
    /** A counter that ran over sooner would be of no use as an uptime. */
    private static final double SHORTEST_ROUND_S = 3_600;

    private UptimeWrap() {}

    /** Whether a counter with so many values goes from one count through zero to the other in that time. */
    public static boolean explains(double before, double after, double values, double seconds) {
        double counts = values - before + after;
        return DoubleStream.of(0.001, 0.01, 0.1, 1, 60)
                .filter(unitS -> values * unitS >= SHORTEST_ROUND_S)
                .anyMatch(unitS -> Math.abs(counts * unitS - seconds) <= unitS + SLACK_S + seconds * DRIFT);
    }
}
