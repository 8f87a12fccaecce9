package org.rouse.proxy;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * The reports of a device's sensors that have yet to become samples, oldest first, and when each was made.
 *
 * <p>A bridge's clock may be wrong, so a report counts as late only by what it took beyond the quickest report before or after it.
 */
public final class ReportQueue {
    /** A flood that outruns the log is merged at this many, so that the present reading does not fall ever further behind. */
    private static final int MOST_WAITING = 2_048;

    /** A bridge's clock may lose one part in so many. */
    private static final long DRIFT = 10_000;

    /** A stamp may be in whole seconds, so a report that seems this late may be prompt. */
    private static final long PROMPT_US = 2_000_000;

    private static final long FLOOD_US = 5_000_000;

    private final ArrayDeque<Report> waiting = new ArrayDeque<>();
    private @Nullable Stamp quickest;
    private @Nullable Stamp newest;
    /** The first of the latest reports that have all taken about as long. */
    private @Nullable Stamp paceSetter;

    /** Reports have kept one pace for a while, as those of a backlog do not. */
    private boolean knowsThePace;

    private boolean hasLostSome;
    private long floodedUntilUs = Long.MIN_VALUE;
    private boolean logHasStalled;
    private long lookedUs;
    private int waitingAtLook;

    /** A report's time on the bridge's clock, its arrival on the loop's, and its age then if the bridge and the gateway agree on the time. */
    public record Stamp(long saysUs, long cameUs, long ageUs) {
        private long lagUs() {
            return cameUs - saysUs;
        }

        private long lagUsAt(Stamp other) {
            return lagUs() + Math.abs(other.saysUs - saysUs) / DRIFT;
        }
    }

    /** If it {@code followsGap}, reports before it may have been lost. A merge has lost readings of the points {@code passedOver}. */
    record Report(Map<Integer, Value> readings, @Nullable Stamp stamp, boolean followsGap, Set<Integer> passedOver) {}

    /** The stamp is null if the report bears no time */
    public void add(Map<Integer, Value> readings, @Nullable Stamp stamp) {
        if (waiting.size() == MOST_WAITING) {
            merge();
        }
        if (stamp != null && (quickest == null || stamp.lagUs() <= quickest.lagUsAt(stamp))) {
            quickest = stamp;
        }
        if (stamp != null && (paceSetter == null || Math.abs(stamp.lagUs() - paceSetter.lagUs()) > PROMPT_US)) {
            paceSetter = stamp;
        } else if (stamp != null && paceSetter != null) {
            knowsThePace |= stamp.cameUs - paceSetter.cameUs > 2 * PROMPT_US;
        }
        newest = stamp;
        if (hasLostSome || waiting.isEmpty() || !readings.isEmpty()) {
            waiting.add(new Report(readings, stamp, hasLostSome, Set.of()));
        }
        hasLostSome = false;
    }

    /** Reports may be missing before the next. */
    public void lose() {
        hasLostSome = true;
    }

    @Nullable
    Report oldest() {
        return waiting.peek();
    }

    /** What piles up meanwhile is kept whole. */
    void logIsAway() {
        logHasStalled = true;
    }

    /**
     * Prompt reports that pile up while the log is taking them are a flood, which must not keep the present from the rules. It is merged,
     * unless the caller {@code canHurry} through it.
     */
    void removeOldest(long nowUs, boolean canHurry) {
        waiting.remove();
        boolean isDraining = !waiting.isEmpty() && waitingAtLook > 0 && !logHasStalled;
        logHasStalled = false;
        if (isDraining && nowUs - lookedUs < FLOOD_US) {
            return;
        }
        if (isDraining && waiting.size() > waitingAtLook && !beginsLate()) {
            floodedUntilUs = nowUs + 2 * FLOOD_US;
            if (!canHurry) {
                merge();
            }
        }
        lookedUs = nowUs;
        waitingAtLook = waiting.size();
    }

    boolean isFlooded(long nowUs) {
        return nowUs < floodedUntilUs;
    }

    /** Whether a waiting report has another value for the point. */
    boolean changes(int point, @Nullable Value value) {
        return waiting.stream()
                .anyMatch(report -> report.readings.containsKey(point)
                        && !report.readings.get(point).equals(value));
    }

    /** The same, or whether one follows a gap. */
    boolean mayChange(int point, Value value) {
        return changes(point, value) || waiting.stream().anyMatch(Report::followsGap);
    }

    /** A flood is merged soon in any case, so a {@code safety} vote need not wait for that. */
    void mergeIfFlooded(long nowUs) {
        if (isFlooded(nowUs) && waiting.size() > 1 && !beginsLate()) {
            merge();
        }
    }

    /** Leaves one report, with the newest reading of each sensor. */
    private void merge() {
        Map<Integer, Value> readings = new TreeMap<>();
        Set<Integer> passedOver = new TreeSet<>();
        for (Report report : waiting) {
            passedOver.addAll(report.passedOver);
            report.readings.forEach((point, value) -> {
                Value before = readings.put(point, value);
                if (before != null && !before.equals(value)) {
                    passedOver.add(point);
                }
            });
        }
        Report merged = new Report(readings, waiting.getLast().stamp, true, passedOver);
        waiting.clear();
        waiting.add(merged);
    }

    /** Whether the oldest is from a bridge's backlog. */
    private boolean beginsLate() {
        Stamp stamp = waiting.element().stamp;
        return stamp != null && knownUntilUs(stamp.cameUs) < stamp.cameUs;
    }

    /** When the oldest was made. Until a slow clock can be told from a backlog, it is taken for a backlog, so that no alarm is missed. */
    long oldestMadeUs(long nowUs) {
        Stamp stamp = waiting.element().stamp;
        return stamp == null || knowsThePace || stamp.ageUs <= PROMPT_US
                ? knownUntilUs(nowUs)
                : stamp.cameUs - stamp.ageUs;
    }

    /** No report is still to come, or to be taken, that is older than this. */
    long knownUntilUs(long nowUs) {
        Stamp stamp = waiting.isEmpty() ? newest : waiting.element().stamp;
        if (stamp == null || quickest == null) {
            return nowUs;
        }
        long lateUs = Math.min(stamp.ageUs, stamp.lagUs() - quickest.lagUsAt(stamp));
        return stamp.cameUs - (lateUs > PROMPT_US ? lateUs : 0);
    }
}
