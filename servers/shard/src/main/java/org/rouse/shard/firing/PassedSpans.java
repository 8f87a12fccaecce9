package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.rouse.rules.WeeklySchedule;
import org.rouse.rules.matching.Bags;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Shows rules the values that schedules had while the clock stood still, in an outage or a pause. A schedule's bag changes only by a commit, and goes
 * straight to its present value. So as {@link ClockBag} goes over the lost minutes, their values are laid over that bag, until it has caught up.
 * No rule fires on such a value: its matches begin and end, and so are recorded as missed.
 */
final class PassedSpans {
    private final LeaderContext context;
    private final NavigableMap<LocalDateTime, Map<String, Value>> turns = new TreeMap<>();

    /** Only the values that differ from their bags'. */
    private final Map<String, Entry> shown = new LinkedHashMap<>();

    PassedSpans(LeaderContext context) {
        this.context = context;
    }

    /** Lists at most so many turns of each schedule between two times. Gives the schedules whose bags will never show some of them. */
    List<String> list(ZonedDateTime after, ZonedDateTime until, int most) {
        List<String> skipping = new ArrayList<>();
        context.plan().derivations().forEach((bag, derivation) -> {
            if (derivation instanceof WeeklySchedule schedule) {
                List<Tuple> tuples = tuples(bag);
                List<ZonedDateTime> times = new ArrayList<>(
                        schedule.turns(tuples, after, until).limit(most).toList());
                if (times.size() > 1) {
                    skipping.add(bag);
                }
                if (times.size() == most) {
                    times.add(until);
                }
                times.forEach(time -> turns.computeIfAbsent(time.toLocalDateTime(), any -> new LinkedHashMap<>())
                        .put(bag, requireNonNull(schedule.valueAt(tuples, time))));
            }
        });
        return skipping;
    }

    Set<LocalDateTime> times() {
        return turns.keySet();
    }

    /** Gives the bags that turn by this time. */
    Set<String> showUpTo(LocalDateTime time) {
        Map<String, Value> values = new LinkedHashMap<>();
        turns.headMap(time, true).values().forEach(values::putAll);
        turns.headMap(time, true).clear();
        values.forEach((bag, value) -> {
            if (tuples(bag).contains(Tuple.of(value))) {
                shown.remove(bag);
            } else {
                shown.put(bag, new Entry(context.uniqueId(), Tuple.of(value)));
            }
        });
        return values.keySet();
    }

    /** The bag itself is shown from now on. */
    void forget(String bag) {
        shown.remove(bag);
    }

    List<String> bags() {
        return List.copyOf(shown.keySet());
    }

    boolean coverAnyOf(List<String> bags) {
        return !shown.isEmpty() && !Collections.disjoint(shown.keySet(), bags);
    }

    Bags over(Bags bags) {
        if (shown.isEmpty()) {
            return bags;
        }
        return (bag, pattern) -> {
            Entry value = shown.get(bag);
            if (value == null) {
                return bags.find(bag, pattern);
            }
            List<Entry> found = new ArrayList<>();
            bags.find(bag, pattern).forEachRemaining(found::add);
            found.removeIf(entry -> entry.tuple().size() == 1);
            if (pattern.fits(value.tuple())) {
                found.add(value);
            }
            return found.iterator();
        };
    }

    private List<Tuple> tuples(String bag) {
        return context.state().shardBags().entries(bag).stream()
                .map(Entry::tuple)
                .toList();
    }
}
