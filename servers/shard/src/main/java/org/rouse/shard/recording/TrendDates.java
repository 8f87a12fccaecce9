package org.rouse.shard.recording;

import static java.util.Objects.requireNonNull;
import static org.rouse.shard.recording.TrendSample.DAY_US;
import static org.rouse.shard.recording.TrendSample.TICK_US;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.rouse.shard.proto.TrendTimes.Stretch;

/**
 * The date of each tick of a {@link TrendClock}, in tenths of a second since 1970. A later tick never has an earlier date.
 *
 * <p>A stretch has the dates that its leader's clock gave it, unless they overlap those of a stretch that is more likely to be right. Then it is moved
 * into the time between its neighbours. The present clock is believed first, then those that agree with it, and then those that lasted longest.
 * Nothing on the disk changes, so a wrong clock misleads only while it lasts.
 */
public final class TrendDates {
    /** For a date that has never been set back. */
    public static final TrendDates AS_RECORDED = new TrendDates(List.of(), 0, 0);

    private static final long UNBOUNDED = Long.MAX_VALUE / 4;
    private static final long ROUNDING_TICKS = 3;
    private static final long DRIFTS_BY_ONE_IN = 1_000;

    /** Over a longer stretch a clock may have drifted, so only its ends are moved. */
    private static final long SETTLED_TICKS = DAY_US / TICK_US;

    private final List<Stretch> stretches;
    private final long nowTick;
    private final long steadyUs;

    /** The dates of some ticks. Those between are spread evenly. */
    private final TreeMap<Long, Long> knots = new TreeMap<>();

    private record Span(long from, long until) {}

    TrendDates(List<Stretch> stretches, long nowTick, long steadyUs) {
        this.steadyUs = steadyUs;
        this.stretches = stretches;
        this.nowTick = nowTick;
        int last = stretches.size() - 1;
        if (last < 0 || stretches.get(last).getAheadTicks() == 0) {
            knots.put(0L, 0L);
            return;
        }
        long originUs = stretches.get(last).getOriginWallUs();
        TreeMap<Integer, Span> placed = new TreeMap<>();
        IntStream.rangeClosed(0, last)
                .boxed()
                .sorted(Comparator.comparing((Integer index) -> index != last)
                        .thenComparing(index ->
                                Math.abs(stretches.get(index).getOriginWallUs() - originUs) >= TrendClock.LEAST_STEP_US)
                        .thenComparingLong(index -> -length(stretches.get(index))))
                .forEachOrdered(index -> placed.put(index, place(index, placed)));
        for (int index = 0; index < last; index++) {
            bridge(stretches.get(index), stretches.get(index + 1));
        }
    }

    public long of(long tick) {
        Map.Entry<Long, Long> before = knots.floorEntry(tick);
        Map.Entry<Long, Long> after = knots.higherEntry(tick);
        if (before == null || after == null) {
            Map.Entry<Long, Long> end = before != null ? before : requireNonNull(after);
            return end.getValue() + (tick - end.getKey());
        }
        double rate = (double) (after.getValue() - before.getValue()) / (after.getKey() - before.getKey());
        return before.getValue() + (long) (rate * (tick - before.getKey()));
    }

    /** The first tick that has this date or a later one. */
    public long firstTickAt(long date) {
        long early = -UNBOUNDED;
        long late = UNBOUNDED;
        while (late - early > 1) {
            long middle = early + (late - early) / 2;
            if (of(middle) < date) {
                early = middle;
            } else {
                late = middle;
            }
        }
        return late;
    }

    /** That of the last entry. */
    public long latest() {
        return of(nowTick);
    }

    /** The latest tick that can be right for a sample which had been logged by this steady time. */
    public long latestTickAt(long loggedSteadyUs) {
        long passedTicks = Math.max(0, steadyUs - loggedSteadyUs) / TICK_US;
        return nowTick == 0 ? UNBOUNDED : nowTick - passedTicks + passedTicks / DRIFTS_BY_ONE_IN;
    }

    /** Whether an earlier clock gave samples this date or later ones. */
    public boolean wasReached(long date) {
        return stretches.stream().anyMatch(stretch -> stretch.getUntilTick() - stretch.getAheadTicks() > date);
    }

    static long length(Stretch stretch) {
        return stretch.getUntilTick() - stretch.getFromTick();
    }

    /** Leaves room for the stretches that have yet to be placed beside it. */
    private Span place(int index, NavigableMap<Integer, Span> placed) {
        Stretch stretch = stretches.get(index);
        Map.Entry<Integer, Span> earlier = placed.lowerEntry(index);
        Map.Entry<Integer, Span> later = placed.higherEntry(index);
        Span room = new Span(
                earlier == null ? -UNBOUNDED : earlier.getValue().until,
                later == null ? UNBOUNDED : later.getValue().from);
        long before = earlier == null ? 0 : lengthOf(earlier.getKey() + 1, index);
        long after = later == null ? 0 : lengthOf(index + 1, later.getKey());
        long length = length(stretch);
        long own = stretch.getFromTick() - stretch.getAheadTicks();
        long tooEarly = Math.max(0, room.from + before - own);
        long tooLate = Math.max(0, own + length + after - room.until);
        Span span;
        if (length > SETTLED_TICKS && 2 * (tooEarly + tooLate) < length) {
            span = new Span(own + tooEarly, own + length - tooLate);
            knots.put(stretch.getFromTick() + 2 * tooEarly, own + 2 * tooEarly);
            knots.putIfAbsent(stretch.getUntilTick() - 2 * tooLate, own + length - 2 * tooLate);
        } else if (before + length + after <= room.until - room.from) {
            span = new Span(own + tooEarly - tooLate, own + tooEarly - tooLate + length);
        } else {
            double scale = (double) (room.until - room.from) / (before + length + after);
            span = new Span(room.from + (long) (scale * before), room.until - (long) (scale * after));
        }
        knots.put(stretch.getFromTick(), span.from);
        knots.putIfAbsent(stretch.getUntilTick(), span.until);
        return span;
    }

    /** Between two stretches lie the ends of the first one's holds, and the late readings of the second. Each keeps its distance. */
    private void bridge(Stretch first, Stretch second) {
        long fromTick = first.getUntilTick();
        long untilTick = second.getFromTick();
        long from = of(fromTick);
        long until = of(untilTick);
        long half = Math.min(untilTick - fromTick, until - from) / 2;
        knots.putIfAbsent(fromTick + half, from + half);
        knots.putIfAbsent(untilTick - half, until - half);
    }

    /** Less what rounding may have added, for which no neighbour is moved. */
    private long lengthOf(int from, int until) {
        return stretches.subList(from, until).stream()
                .mapToLong(stretch -> Math.max(0, length(stretch) - ROUNDING_TICKS))
                .sum();
    }
}
