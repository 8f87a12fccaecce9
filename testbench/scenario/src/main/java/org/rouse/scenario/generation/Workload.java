package org.rouse.scenario.generation;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.rouse.rules.Names;

/** The reference scenarios. {@code toString} gives the name that the command line takes. */
public enum Workload {
    /** Mixed rules, uneven traffic and hot counters, with one building-wide alarm halfway. */
    CAMPUS_PEAK(300, 120),
    /** The same traffic. A leader and then a gateway fail while the widest rule holds its locks. */
    FAILOVER_PEAK(300, 120),
    /** A 200-damper rule that is set off every 30 s at 20% loss. One damper is dead for the first half. */
    STORM(21, 3600),
    /** Fifty rules that count on one tuple of a sleepy device, and all fire together every 20 s. */
    HOT_TUPLE(10, 120),
    /** The peak's traffic in 40 hospitals on sites of their own, and 800 clinics that three data centres keep. */
    HEALTH_SYSTEM(3_000, 60),
    /** The same. For half of the time a data centre, two sites' lines and one coordinator of each site are down. */
    HEALTH_SYSTEM_FAILOVER(3_000, 60);

    private final int cells;
    private final int seconds;

    Workload(int cells, int seconds) {
        this.cells = cells;
        this.seconds = seconds;
    }

    public static Workload named(String name) {
        return Arrays.stream(values())
                .filter(workload -> workload.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no scenario " + Names.quoted(name)
                        + "; choose from " + List.of(values()) + " and " + List.of(RoughWorkload.values())));
    }

    public boolean hasSites() {
        return this == HEALTH_SYSTEM || this == HEALTH_SYSTEM_FAILOVER;
    }

    public int defaultCells() {
        return cells;
    }

    public int defaultSeconds() {
        return seconds;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
