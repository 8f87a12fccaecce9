package org.rouse.scenario.generation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.scenario.Fault;

/**
 * What to generate. Wrong values throw {@link IllegalArgumentException}.
 *
 * @param cells scales devices, rules and firings together; 300 is the reference campus
 * @param buildings zero for 14 in every 300 cells
 * @param sites of a health system; zero for one in every 75 cells, and at least two
 * @param load scales the firing rate alone; 1 is 2,000 firings a second at 300 cells
 * @param seconds how long it runs after the warm-up
 * @param fault what failover-peak does to its leader and gateway
 * @param allowanceUa zero for the default
 * @param ordered writes the labs' rules with {@code then}, so that no damper is wide open without its fan
 */
public record Recipe(
        Workload workload,
        int cells,
        int buildings,
        int sites,
        double load,
        int seconds,
        @Nullable Surge surge,
        Fault.Action fault,
        double allowanceUa,
        long seed,
        boolean ordered) {
    static final long WARMUP_MS = 20_000;
    private static final int MOST_CELLS = 10_000;
    private static final int MOST_SITES = 330;
    private static final int MOST_SECONDS = 30 * 86_400;
    private static final double MOST_LOAD = 100;

    /** A stretch at another load, counted from time 0. */
    public record Surge(double load, double fromS, double seconds) {
        public Surge {
            need(load >= 0 && load <= MOST_LOAD, "--surge's load must be from 0 to 100");
            need(fromS >= 0 && seconds > 0, "--surge must start at 0 s or later, and last some time");
        }
    }

    /** The load that holds until a time. */
    record Phase(long untilMs, double load) {}

    public Recipe {
        needInRange(cells, seconds, allowanceUa);
        need(sites >= 0 && sites <= MOST_SITES, "--sites must be from 1 to " + MOST_SITES);
        need(buildings >= 0 && buildings <= cells, "--buildings cannot be negative or more than --cells");
        need(load >= 0 && load <= MOST_LOAD, "--load must be from 0 to 100");
        need(
                fault == Fault.Action.KILL || fault == Fault.Action.PAUSE || fault == Fault.Action.ISOLATE,
                "--fault must be kill, pause or isolate");
    }

    /** With the usual number of sites. */
    public Recipe(
            Workload workload,
            int cells,
            int buildings,
            double load,
            int seconds,
            @Nullable Surge surge,
            Fault.Action fault,
            double allowanceUa,
            long seed) {
        this(workload, cells, buildings, 0, load, seconds, surge, fault, allowanceUa, seed, false);
    }

    /** The workload at the given size and load, and otherwise as usual. */
    public static Recipe of(Workload workload, int cells, double load, int seconds, long seed) {
        return new Recipe(workload, cells, 0, 0, load, seconds, null, Fault.Action.KILL, 0, seed, false);
    }

    public Recipe inSafeOrder() {
        return new Recipe(workload, cells, buildings, sites, load, seconds, surge, fault, allowanceUa, seed, true);
    }

    int siteCount() {
        return sites > 0 ? sites : Math.max(cells > 2 ? 2 : 1, cells / 75);
    }

    int buildingCount() {
        return buildings > 0 ? buildings : (int) Math.max(1, Math.rint(cells * 14 / 300.0));
    }

    long endMs() {
        return WARMUP_MS + seconds * 1000L;
    }

    List<Phase> phases() {
        if (surge == null) {
            return List.of(new Phase(endMs(), load));
        }
        long fromMs = (long) Math.min((double) endMs(), surge.fromS() * 1000);
        long toMs = (long) Math.min((double) endMs(), (surge.fromS() + surge.seconds()) * 1000);
        return List.of(new Phase(fromMs, load), new Phase(toMs, surge.load()), new Phase(endMs(), load));
    }

    static void needInRange(int cells, int seconds, double allowanceUa) {
        need(cells >= 1 && cells <= MOST_CELLS, "--cells must be from 1 to " + MOST_CELLS);
        need(seconds >= 1 && seconds <= MOST_SECONDS, "--seconds must be from 1 to " + MOST_SECONDS);
        need(allowanceUa >= 0 && allowanceUa <= 6_000, "--allowance-ua must be from 0 to 6000");
    }

    static void need(boolean holds, String complaint) {
        if (!holds) {
            throw new IllegalArgumentException(complaint);
        }
    }
}
