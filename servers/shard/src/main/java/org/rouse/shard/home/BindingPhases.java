package org.rouse.shard.home;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rouse.rules.Line;
import org.rouse.tuples.Value;

/** Sorts a transaction's actions into those bound before the devices are asked and those bound after they have voted. */
final class BindingPhases {
    private final List<Line> actions;
    private final Function<String, List<String>> queuesOf;
    private final List<Line> early = new ArrayList<>();
    private final List<Line> late = new ArrayList<>();
    private final Set<String> earlyBags = new HashSet<>();
    private final Set<String> earlyVariables = new HashSet<>();

    /** {@code queuesOf} gives the points of a device that can hold several tuples. */
    BindingPhases(List<Line> when, List<Line> actions, Set<String> devices, Function<String, List<String>> queuesOf) {
        this.actions = actions;
        this.queuesOf = queuesOf;
        earlyBags.addAll(devices);
        for (Line line : when) {
            earlyBags.add(line.bag());
            earlyVariables.addAll(line.variables());
        }
        earlyBags.remove(null);
        if (!devices.isEmpty()) {
            earlyBags.addAll(tokenBags());
        }
        // A line's choice of tuple and the lines that depend on it are searched together.
        Set<String> matched = Set.copyOf(earlyVariables);
        spread(actions, earlyBags, earlyVariables, matched, Line.Seek.class::isInstance);
        Set<String> overtaken = overtakenBags(devices, matched);
        if (!overtaken.isEmpty()) {
            earlyBags.addAll(overtaken);
            spread(actions, earlyBags, earlyVariables, matched, Line.Seek.class::isInstance);
            if (!overtakenBags(devices, matched).isEmpty()) {
                actions.stream().map(Line::bag).filter(Objects::nonNull).forEach(earlyBags::add);
                spread(actions, earlyBags, earlyVariables, matched, Line.Seek.class::isInstance);
            }
        }
        for (Line line : actions) {
            (isEarly(line) ? early : late).add(line);
        }
    }

    List<Line> early() {
        return early;
    }

    /** The late lines that share no bag and no late variable, however indirectly, with a line in such a bag. */
    List<Line> lateAndClearOf(Predicate<String> isElsewhere) {
        Set<String> bags = new HashSet<>();
        for (Line line : late) {
            String bag = line.bag();
            if (bag != null && isElsewhere.test(bag)) {
                bags.add(bag);
            }
        }
        if (bags.isEmpty()) {
            return late;
        }
        Set<String> variables = new HashSet<>();
        spread(late, bags, variables, earlyVariables, line -> true);
        return late.stream()
                .filter(line -> !bags.contains(line.bag()) && Collections.disjoint(line.variables(), variables))
                .toList();
    }

    List<Line> lateApartFrom(List<Line> others) {
        if (others.size() == late.size()) {
            return List.of();
        }
        Set<Line> excluded = Collections.newSetFromMap(new IdentityHashMap<>());
        excluded.addAll(others);
        return late.stream().filter(line -> !excluded.contains(line)).toList();
    }

    private boolean isEarly(Line line) {
        return line.bag() != null ? earlyBags.contains(line.bag()) : earlyVariables.containsAll(line.variables());
    }

    /**
     * The bags of late lines that choose a tuple above an early line which does so too, where an {@code if} ties the two choices
     * together. Left late, the upper line would not get its oldest tuple.
     */
    private Set<String> overtakenBags(Set<String> devices, Set<String> matched) {
        Set<String> tied = new HashSet<>();
        int lastEarlyChoice = 0;
        for (int index = 0; index < actions.size(); index++) {
            if (actions.get(index) instanceof Line.Seek seek
                    && isEarly(seek)
                    && !matched.containsAll(seek.variables())
                    && (seek.verb() == Line.Verb.GET || !devices.contains(seek.bag()) || readsAQueue(seek))) {
                tied.add(seek.bag());
                lastEarlyChoice = index;
            }
        }
        spread(actions, tied, new HashSet<>(), matched, line -> !(line instanceof Line.Put));
        Set<String> overtaken = new HashSet<>();
        for (Line line : actions.subList(0, lastEarlyChoice)) {
            if (line instanceof Line.Seek seek && !isEarly(seek) && tied.contains(seek.bag())) {
                overtaken.add(seek.bag());
            }
        }
        return overtaken;
    }

    private boolean readsAQueue(Line.Seek seek) {
        return seek.verb() == Line.Verb.RD
                && !seek.fields().isEmpty()
                && queuesOf.apply(seek.bag()).stream()
                        .anyMatch(point -> seek.fields().get(0).condition().accepts(Value.of(point)));
    }

    /** A tuple that is taken and not put back could be gone by the time the devices have voted. */
    private Set<String> tokenBags() {
        Set<String> bags = new HashSet<>();
        for (Line line : actions) {
            if (line instanceof Line.Seek seek && seek.verb() == Line.Verb.GET) {
                bags.add(seek.bag());
            } else if (line instanceof Line.Put put && put.stage() == 0) {
                bags.remove(put.bag());
            }
        }
        return bags;
    }

    /** Grows the bags and variables until no line that {@code joins} shares one with them, the given variables aside. */
    private static void spread(
            List<Line> lines, Set<String> bags, Set<String> variables, Set<String> given, Predicate<Line> joins) {
        if (bags.isEmpty()) {
            return;
        }
        Map<String, List<Line>> byBag = new HashMap<>();
        Map<String, List<Line>> byVariable = new HashMap<>();
        for (Line line : lines) {
            String bag = line.bag();
            if (bag != null) {
                byBag.computeIfAbsent(bag, any -> new ArrayList<>()).add(line);
            }
            for (String name : joins.test(line) ? line.variables() : Set.<String>of()) {
                if (!given.contains(name)) {
                    byVariable.computeIfAbsent(name, any -> new ArrayList<>()).add(line);
                }
            }
        }
        ArrayDeque<Line> reached = new ArrayDeque<>();
        bags.forEach(bag -> reached.addAll(byBag.getOrDefault(bag, List.of())));
        while (!reached.isEmpty()) {
            Line line = reached.remove();
            String bag = line.bag();
            if (bag != null && bags.add(bag)) {
                reached.addAll(byBag.getOrDefault(bag, List.of()));
            }
            for (String name : line.variables()) {
                if (!given.contains(name) && variables.add(name)) {
                    reached.addAll(byVariable.getOrDefault(name, List.of()));
                }
            }
        }
    }
}
