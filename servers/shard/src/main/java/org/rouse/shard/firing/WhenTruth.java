package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/**
 * Whether a rule's {@code when} was met at some time, by the steps of its lines. Some lines may be unknown, so there are three answers: it
 * {@link #holds} whatever they showed, it {@link #mayHold}, or it does not. With no line unknown, each is presumed to have stayed as it was last heard.
 */
final class WhenTruth {
    static final Predicate<LineHistory> NO_LINE = track -> false;

    private final List<Line> when;
    private final List<LineHistory> tracks;
    private final Map<String, List<LineHistory>> byBag;

    /** The tracks of each line and its alternatives. An {@code if} has none. */
    private final List<List<LineHistory>> groups = new ArrayList<>();

    /** @param tracks one for each line that is no {@code if}, or none at all */
    WhenTruth(List<Line> when, List<LineHistory> tracks) {
        this.when = when;
        this.tracks = tracks;
        byBag = tracks.stream().collect(Collectors.groupingBy(LineHistory::bag));
        Iterator<LineHistory> next = tracks.iterator();
        for (Line line : tracks.isEmpty() ? List.<Line>of() : when) {
            if (!line.is(Line.Verb.OR)) {
                groups.add(new ArrayList<>(1));
            }
            if (line instanceof Line.Seek) {
                groups.get(groups.size() - 1).add(next.next());
            }
        }
    }

    List<List<LineHistory>> groups() {
        return groups;
    }

    /** The events that a firing would have taken, or null if the lines were not met. */
    @Nullable
    List<Effect.Take> presumed(long atUs) {
        return solve(atUs, Map.of(), NO_LINE, NO_LINE);
    }

    /** The same by these bags. */
    @Nullable
    List<Effect.Take> in(Bags bags) {
        return Matcher.solve(when, Map.of(), bags) instanceof Matcher.Solution solution
                ? MatchTimeline.eventsIn(solution.effects())
                : null;
    }

    boolean holds(long atUs, Predicate<LineHistory> unknown) {
        return solve(atUs, Map.of(), unknown, NO_LINE) != null;
    }

    boolean mayHold(long atUs, Predicate<LineHistory> unknown) {
        return mayHoldWith(Map.of(), atUs, unknown);
    }

    boolean mayHoldWith(Map<String, Value> values, long atUs, Predicate<LineHistory> unknown) {
        return solve(atUs, values, NO_LINE, unknown) != null;
    }

    /** The times between these two at which the answer can change, beginning with the first. */
    NavigableSet<Long> times(long fromUs, long untilUs) {
        NavigableSet<Long> times = new TreeSet<>(Set.of(fromUs));
        for (LineHistory track : tracks) {
            for (int index = track.steps().size() - 1;
                    index >= 0 && track.steps().get(index).atUs() > fromUs;
                    index--) {
                times.add(track.steps().get(index).atUs());
            }
        }
        return times.headSet(untilUs, false);
    }

    private @Nullable List<Effect.Take> solve(
            long atUs, Map<String, Value> values, Predicate<LineHistory> unmet, Predicate<LineHistory> met) {
        List<Line> lines = new ArrayList<>(when.size());
        List<Effect.Take> events = new ArrayList<>(0);
        Set<String> unbound = new HashSet<>();
        int position = 0;
        for (List<LineHistory> group : groups) {
            List<Line> own = when.subList(position, position + Math.max(1, group.size()));
            position += own.size();
            Line first = own.get(0);
            boolean isGranted =
                    (group.isEmpty() || first.is(Line.Verb.NONE)) && !Collections.disjoint(first.variables(), unbound);
            for (LineHistory track : group) {
                Step step = track.at(atUs);
                if (met.test(track)) {
                    isGranted = true;
                } else if (unmet.test(track)
                        ? group.size() == 1
                        : step.isCrowded() && step.tuples().isEmpty()) {
                    return null;
                } else if (step.isCrowded() && !unmet.test(track)) {
                    isGranted = true;
                    if (track.takesEventsOf(step)) {
                        events.add(new Effect.Take(track.bag(), step.tuples().get(0)));
                    }
                }
            }
            if (!isGranted) {
                lines.addAll(own);
            } else if (!group.isEmpty() && !first.is(Line.Verb.NONE)) {
                unbound.addAll(first.variables());
            }
        }
        if (!(Matcher.solve(lines, values, bagsAt(atUs, unmet)) instanceof Matcher.Solution solution)) {
            return null;
        }
        events.addAll(MatchTimeline.eventsIn(solution.effects()));
        return events;
    }

    private Bags bagsAt(long atUs, Predicate<LineHistory> hidden) {
        return (bag, pattern) -> {
            // Most searches stop at their first tuple, and a step may have hundreds.
            Stream<Entry> kept = Stream.empty();
            for (LineHistory track : byBag.getOrDefault(bag, List.of())) {
                kept = hidden.test(track) ? kept : Stream.concat(kept, track.at(atUs).tuples().stream());
            }
            return kept.filter(entry -> pattern.fits(entry.tuple())).distinct().iterator();
        };
    }
}
