package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Entry;

/**
 * When each bag of a rule's {@link OtherLines} last changed in a way that can matter to them. One bag's changes are heard in their order,
 * but two bags' are not, so the change that is heard last need not be the one that made the lines met.
 */
final class ChangeDates {
    private final List<Clause> clauses = new ArrayList<>();
    private final Set<String> ofEvents;
    private final Map<String, Object> shown = new HashMap<>();
    private final Map<String, Long> changedUs = new HashMap<>();

    /** Lines that are met or not whatever the rest show. A bag, a variable or an {@code or} ties lines together. */
    private record Clause(List<Line> lines, Set<String> bags, Set<String> variables) {}

    /** What a line finds, or null for a list that is too long to copy. */
    interface Finder {
        @Nullable
        List<Entry> tuplesOf(Line.Seek line, Bags bags);
    }

    /**
     * @param lines those that take no event
     * @param isOfOneEvent whether the events' values are all given when one event is judged, so that they tie no lines together
     */
    ChangeDates(List<Line> lines, Set<String> ofEvents, boolean isOfOneEvent) {
        this.ofEvents = ofEvents;
        for (Line line : lines) {
            Clause own = new Clause(new ArrayList<>(), new HashSet<>(), new HashSet<>(line.variables()));
            if (line instanceof Line.Seek seek) {
                own.bags.add(seek.bag());
            }
            Set<String> ties = new HashSet<>(line.variables());
            ties.removeIf(variable -> isOfOneEvent && ofEvents.contains(variable));
            Clause before = line.is(Line.Verb.OR) ? clauses.get(clauses.size() - 1) : null;
            List<Clause> tied = Lists.only(
                    clauses,
                    clause -> clause.equals(before)
                            || !Collections.disjoint(clause.bags, own.bags)
                            || !Collections.disjoint(clause.variables, ties));
            for (Clause clause : tied) {
                own.lines.addAll(clause.lines);
                own.bags.addAll(clause.bags);
                own.variables.addAll(clause.variables);
            }
            own.lines.add(line);
            clauses.removeIf(new HashSet<>(tied)::contains);
            clauses.add(own);
        }
        clauses.removeIf(clause -> clause.bags.isEmpty());
    }

    /** Notes a change of this bag at that time. Any other bag that differs has changed by now. */
    void note(Bags bags, Finder finder, String changed, long atUs, long nowUs) {
        if (clauses.size() == 1 && clauses.get(0).bags.size() == 1) {
            return;
        }
        for (Clause clause : clauses) {
            for (String bag : clause.bags) {
                List<@Nullable Object> now = look(clause, bag, bags, finder);
                Object before = shown.put(bag, now);
                if (before != null && (!now.equals(before) || (now.contains(null) && bag.equals(changed)))) {
                    changedUs.merge(bag, bag.equals(changed) ? atUs : nowUs, Math::max);
                }
            }
        }
    }

    /** Of any bag but this one. */
    long latestBesideUs(String bag) {
        return latestUs(changedUs.keySet(), bag);
    }

    /**
     * Whether the bag's change at that time was heard after a later one of a bag that is tied to it. Nobody has then seen how the two stood
     * between their changes.
     */
    boolean wasOvertaken(String bag, long atUs) {
        return Objects.equals(changedUs.get(bag), atUs)
                && Lists.any(clauses, clause -> clause.bags.contains(bag) && latestUs(clause.bags, bag) > atUs);
    }

    void forget() {
        shown.clear();
        changedUs.clear();
    }

    private long latestUs(Set<String> bags, String but) {
        long latestUs = LineHistory.EVER_US;
        for (String bag : bags) {
            latestUs = bag.equals(but) ? latestUs : Math.max(latestUs, changedUs.getOrDefault(bag, latestUs));
        }
        return latestUs;
    }

    /** As little as will do, so that a restless reading that always fits makes no change. */
    private List<@Nullable Object> look(Clause clause, String bag, Bags bags, Finder finder) {
        List<@Nullable Object> all = new ArrayList<>(1);
        if (clause.bags.size() == 1 && Collections.disjoint(clause.variables, ofEvents)) {
            all.add(Matcher.solve(clause.lines, Map.of(), bags) instanceof Matcher.Solution);
            return all;
        }
        for (Line line : clause.lines) {
            if (line instanceof Line.Seek seek && seek.bag().equals(bag)) {
                List<Entry> tuples = finder.tuplesOf(seek, bags);
                if (tuples == null) {
                    all.add(null);
                } else {
                    all.add(
                            line.variables().isEmpty()
                                    ? tuples.size()
                                    : tuples.stream().map(Entry::tuple).toList());
                }
            }
        }
        return all;
    }
}
