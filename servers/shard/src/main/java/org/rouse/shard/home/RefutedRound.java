package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
import org.rouse.shard.participant.Bindings;
import org.rouse.shard.participant.SentLines;
import org.rouse.shard.proto.FailedRound;
import org.rouse.shard.proto.FailedRounds;
import org.rouse.tuples.Value;

/**
 * A round that could not be met, kept because a later one is right only while it still cannot: one that takes a newer choice, or an
 * {@code else}. It is cut up by building. Each is given the values that came from elsewhere, and must find those that went elsewhere.
 *
 * <p>The trial that chose the values of an {@code else} is kept in the same way, and has to find them again. That {@code else} takes
 * nothing for its guard, so its own lines cannot vouch for what stands below a {@code get}.
 */
final class RefutedRound {
    private final Map<String, Part> parts;
    private final boolean chose;

    private record Search(List<Line> lines, int skip, boolean unmet) {}

    private static final class Part {
        final List<Search> searches = new ArrayList<>();
        final Map<String, Value> given = new LinkedHashMap<>();
        final Map<String, Value> found = new LinkedHashMap<>();
        final Set<String> matched = new HashSet<>();
    }

    private RefutedRound(Map<String, Part> parts, boolean chose) {
        this.parts = parts;
        this.chose = chose;
    }

    /**
     * @param steps those of the actions that bear on the failure, in order
     * @param chose whether all were met; otherwise the last was not
     * @param pinned the variables that had values before the round began
     */
    static RefutedRound of(
            Script script,
            List<Integer> steps,
            boolean chose,
            IntUnaryOperator skips,
            Set<String> pinned,
            Map<String, Value> values) {
        Set<String> matched = new HashSet<>();
        List<Line> whenTakes = new ArrayList<>();
        script.steps().stream()
                .filter(Script.Step::when)
                .flatMap(step -> step.lines().stream())
                .forEach(line -> {
                    matched.addAll(line.variables());
                    if (line.is(Line.Verb.GET)) {
                        whenTakes.add(line);
                    }
                });
        Map<String, Part> parts = new LinkedHashMap<>();
        Map<String, Part> binders = new HashMap<>();
        for (int index : steps) {
            Script.Step step = script.steps().get(index);
            Part part = parts.computeIfAbsent(step.building(), any -> new Part());
            Set<String> names = step.names();
            List<Line> takes = whenTakes.stream()
                    .filter(line -> names.contains(line.bag()))
                    .toList();
            whenTakes.removeAll(takes);
            if (!takes.isEmpty()) {
                part.searches.add(new Search(takes, 0, false));
            }
            part.searches.add(
                    new Search(step.lines(), skips.applyAsInt(index), !chose && index == steps.get(steps.size() - 1)));
            List<Line> lines = new ArrayList<>(takes);
            lines.addAll(step.lines());
            for (String variable : lines.stream()
                    .flatMap(line -> line.variables().stream())
                    .sorted()
                    .toList()) {
                if (matched.contains(variable)) {
                    part.matched.add(variable);
                    continue;
                }
                Part binder = pinned.contains(variable) ? null : binders.computeIfAbsent(variable, any -> part);
                Value value = values.get(variable);
                if (binder != part && value != null) {
                    part.given.put(variable, value);
                }
                if (binder != null && value != null && (chose || binder != part)) {
                    binder.found.put(variable, value);
                }
            }
        }
        return new RefutedRound(parts, chose);
    }

    /** The bags in which it made the choices that then failed. */
    Stream<String> bagsChosenFrom() {
        return parts.values().stream()
                .flatMap(part -> part.searches.stream())
                .filter(search -> !chose && !search.unmet)
                .flatMap(search -> search.lines.stream())
                .filter(Line.Seek.class::isInstance)
                .map(line -> ((Line.Seek) line).bag());
    }

    /** The length of all the text in the refutation's values. */
    long chars() {
        return parts.values().stream()
                .flatMap(part -> Stream.concat(part.given.values().stream(), part.found.values().stream()))
                .mapToLong(
                        value -> value instanceof Value.Text text ? text.text().length() : 0)
                .sum();
    }

    /** What the building has to check. The match has the values of the present round, which may have bound another event. */
    static FailedRounds in(String building, List<RefutedRound> refutations, Map<String, Value> values) {
        FailedRounds.Builder failed = FailedRounds.newBuilder();
        List<List<Line>> texts = new ArrayList<>();
        Set<String> matched = new HashSet<>();
        for (RefutedRound refutedRound : refutations) {
            Part part = refutedRound.parts.get(building);
            if (part != null) {
                matched.addAll(part.matched);
                FailedRound.Builder round = failed.addRoundsBuilder()
                        .setChose(refutedRound.chose)
                        .addAllGiven(Bindings.write(part.given))
                        .addAllFound(Bindings.write(part.found));
                for (Search search : part.searches) {
                    if (!texts.contains(search.lines)) {
                        texts.add(search.lines);
                    }
                    round.addStepsBuilder()
                            .setLines(texts.indexOf(search.lines))
                            .addAllOrUnordered(SentLines.orUnordered(search.lines))
                            .setSkip(search.skip)
                            .setUnmet(search.unmet);
                }
            }
        }
        Map<String, Value> match = new LinkedHashMap<>(values);
        match.keySet().retainAll(matched);
        return failed.addAllMatch(Bindings.write(match))
                .addAllLines(texts.stream().map(RuleText::print).toList())
                .addAllBags(texts.stream()
                        .flatMap(List::stream)
                        .map(Line::bag)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList())
                .build();
    }
}
