package org.rouse.shard.cells;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * How much work a leader takes on. While it keeps up there is no limit. Otherwise it has a <b>window</b>: so many rounds may be under way, and each
 * place that is free becomes a credit for some gateway's next report. So work that it has no time for waits at its source, where that costs it
 * nothing, and its own queue stays short enough for votes, outcomes and {@code safety} rules to pass promptly.
 *
 * <pre>
 * open --the loop has been behind several times in a row--> limited --nothing has had to wait for a while--> open
 * </pre>
 *
 * <p>Credits return as rounds end, so a leader that slows down takes on less at once. The window itself follows how long a turn of the loop takes.
 */
public final class Intake {
    /** Well above what a process waits for a shared core, which no smaller window would shorten. */
    static final long WANTED_TURN_US = 50_000;

    private static final double LEAST_WINDOW = 2;
    private static final double LEAST_SHARE_OF_REPORTS = 0.1;
    private static final double GROWS_E_FOLD_IN_US = 300_000;
    private static final double TURNS_AVERAGED = 8;
    /** An entry waits for the threads of the log, the disk and a follower. */
    private static final double TURNS_A_COMMIT = 4;
    /** One long pause says little about the load. */
    private static final long LONGEST_STEP_US = 100_000;

    private static final long OPENS_AFTER_US = 500_000;
    /** Reports that travel together share their messages in both directions. */
    private static final int MOST_CREDITS_AT_ONCE = 4;
    /** The gateway is then taken to be gone. */
    private static final long CREDITS_LAPSE_US = 500_000;

    /** The cells whose reports wait, in the order of their turns. Those that have only yielding ones come after all others. */
    private final Set<Source> asking = new LinkedHashSet<>();

    private final Set<Source> yielding = new LinkedHashSet<>();
    private final Map<Source, Grant> granted = new LinkedHashMap<>();
    private final Runnable onChange;
    private IntSupplier underWay = () -> 0;
    private double window = Double.POSITIVE_INFINITY;
    private int credits;
    private long adjustedUs;
    private long fullUs;
    private double usualTurnUs;

    /** A gateway's session. */
    interface Source {
        int reportsWaiting();

        void grant(int credits);
    }

    private record Grant(int credits, long atUs) {}

    /** @param onChange is run when it has become limited, or open again */
    Intake(Runnable onChange) {
        this.onChange = onChange;
    }

    /** Names what counts the transactions that take up the window. */
    public void countWith(IntSupplier counter) {
        underWay = counter;
    }

    public boolean isLimited() {
        return window < Double.POSITIVE_INFINITY;
    }

    /** Whether one more round may begin beside so many. */
    public boolean hasRoomBeside(int rounds) {
        return rounds < window;
    }

    /**
     * Whether one more transaction that has waited at the leader may begin beside so many of its kind. Reports that wait at gateways get up to half
     * of the window, and less the more transactions wait, since each report that is logged only to be shed costs time too.
     */
    public boolean hasRoomForBacklog(int rounds, int waiting) {
        return asking.isEmpty()
                || rounds < window * (1 - Math.max(LEAST_SHARE_OF_REPORTS, window / (2 * window + waiting)));
    }

    /** The loop has fallen behind, or the last leader's had. */
    void limit(long nowUs) {
        if (!isLimited()) {
            window = Math.max(LEAST_WINDOW, underWay.getAsInt() / 2.0);
            adjustedUs = nowUs;
            fullUs = nowUs;
            onChange.run();
        }
    }

    /** A turn of the loop has taken this long. The log's oldest entry has waited so much longer than the quickest ever did. */
    void turned(long tookUs, long logLagUs, long nowUs) {
        if (!isLimited()) {
            return;
        }
        granted.values().removeIf(grant -> nowUs - grant.atUs >= CREDITS_LAPSE_US + tookUs);
        credits = granted.values().stream().mapToInt(Grant::credits).sum();
        boolean isFull = room() < 1 || !asking.isEmpty() || !yielding.isEmpty();
        usualTurnUs += (Math.min(tookUs, 2 * WANTED_TURN_US) - usualTurnUs) / TURNS_AVERAGED;
        // A log that lags beside prompt turns lacks a quick disk or line, which no smaller window would give it.
        double delayUs = Math.max((double) tookUs, Math.min(logLagUs / TURNS_A_COMMIT, TURNS_AVERAGED * usualTurnUs));
        double spare = Math.max(-1, 1 - delayUs / WANTED_TURN_US);
        if (spare < 0 || isFull) {
            double steps = Math.min(nowUs - adjustedUs, LONGEST_STEP_US) / GROWS_E_FOLD_IN_US;
            window = Math.max(LEAST_WINDOW, window * StrictMath.exp(spare * steps));
            fullUs = nowUs;
        }
        adjustedUs = nowUs;
        if (nowUs - fullUs >= OPENS_AFTER_US) {
            window = Double.POSITIVE_INFINITY;
            granted.clear();
            credits = 0;
            onChange.run();
        }
    }

    /** A gateway has said how many of its reports wait. */
    void heard(Source source, boolean hasUnyielding, boolean spentCredits) {
        Grant spent = spentCredits ? granted.remove(source) : null;
        credits -= spent == null ? 0 : spent.credits;
        if (isLimited() && !granted.containsKey(source)) {
            mark(asking, source, hasUnyielding);
            mark(yielding, source, !hasUnyielding && source.reportsWaiting() > 0);
        }
    }

    /** Hands out what is free of the window. */
    void grant() {
        while (!(asking.isEmpty() && yielding.isEmpty())
                && room() >= Math.max(1, Math.min(MOST_CREDITS_AT_ONCE, window / 3))) {
            Set<Source> lane = asking.isEmpty() ? yielding : asking;
            Source next = lane.iterator().next();
            lane.remove(next);
            int count = (int) Math.max(1, Math.min(room(), Math.min(MOST_CREDITS_AT_ONCE, next.reportsWaiting())));
            granted.put(next, new Grant(count, adjustedUs));
            credits += count;
            next.grant(count);
        }
    }

    private double room() {
        return window - underWay.getAsInt() - credits;
    }

    private static void mark(Set<Source> lane, Source source, boolean isIn) {
        if (isIn) {
            lane.add(source);
        } else {
            lane.remove(source);
        }
    }
}
