package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.Pause;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * A rule's lines on aggregates that say that their values are unknown. Such a line is not false, so it ends no match that has fired. If the rule
 * matches once the values are back, nobody knows whether that is a new match, unless the building was only paused. A {@code safety} rule then fires
 * and says so. Any other does not, and may have missed one.
 */
final class UnknownAggregates {
    private static final List<Tuple> UNWATCHED = List.of(Aggregate.AFTER_A_RESTORE, Aggregate.AFTER_A_FAILURE);

    private final Trigger trigger;
    private final LeaderContext context;
    private final List<String> aggregates;

    /** Those that are unwatched in a match that has fired. */
    private List<String> unwatched = List.of();

    private List<String> inDoubt = List.of();
    private boolean endsTheMatch;
    private boolean fails;

    UnknownAggregates(Trigger trigger, LeaderContext context, List<String> watched) {
        this.trigger = trigger;
        this.context = context;
        aggregates = watched.stream().filter(Aggregate::isBag).toList();
    }

    /** Call it at each review. Whether the rule must stand still. */
    boolean holdBack(boolean matches) {
        if (aggregates.isEmpty()) {
            return false;
        }
        Mark mark = trigger.logged().mark();
        Pause pause = context.state().epoch().pause();
        if (!isSafety() && pause != null && pause.hasLoadedSteadyUs() && Lists.any(aggregates, context.plan()::owns)) {
            return true;
        }
        if (!matches && mark != null && mark.getFired()) {
            List<String> unknown = new ArrayList<>(showing(UNWATCHED));
            unwatched = unwatched.isEmpty() ? List.copyOf(unknown) : unwatched;
            unknown.addAll(showing(List.of(Aggregate.AFTER_A_PAUSE)));
            if (!unknown.isEmpty() && mayMatchWithout(unknown)) {
                return true;
            }
        }
        if (isSafety()) {
            followDoubt(matches, mark != null && mark.getMayPredateRestore());
        } else if (matches && !unwatched.isEmpty()) {
            String why = "the match before it may have ended while " + FailureLog.wentUnheard(unwatched);
            trigger.firings.failures.mayHaveMissed(trigger.rule, why, unwatched, true);
        }
        unwatched = List.of();
        return false;
    }

    /** Whether this value of an aggregate fails the lines, or follows one that did. A timer then begins again, whatever the bag has shown. */
    boolean breaksUnseen(String aggregate, List<Tuple> tuples) {
        Mark mark = trigger.logged().mark();
        boolean failed = fails;
        fails = false;
        if (mark == null || mark.getFired() || trigger.inputs.lackOne()) {
            return false;
        }
        Bags shown = trigger.inputs.view(trigger.inputs.gone);
        Bags due = (bag, pattern) -> bag.equals(aggregate)
                ? Overlay.only(
                        tuples.stream()
                                .map(tuple -> new Entry(Long.MAX_VALUE, tuple))
                                .iterator(),
                        entry -> pattern.fits(entry.tuple()))
                : shown.find(bag, pattern);
        fails = !(Matcher.solve(trigger.rule.when(), Map.of(), due) instanceof Matcher.Solution);
        endsTheMatch |= fails || failed;
        return fails || failed;
    }

    /** True once, when the rule is to take the match that stands for a new one. */
    boolean takeEnd() {
        boolean ends = endsTheMatch;
        endsTheMatch = false;
        return ends;
    }

    /** The aggregates for whose sake the next commit may be a repeat. */
    List<String> inDoubt() {
        return inDoubt;
    }

    void committed() {
        inDoubt = List.of();
    }

    /** After a restore the lost cluster may have fired for the match, whatever the backup says. */
    private void followDoubt(boolean matches, boolean isLoggedAsDoubt) {
        List<String> restored = showing(List.of(Aggregate.AFTER_A_RESTORE));
        if (matches && !unwatched.isEmpty()) {
            inDoubt = unwatched;
            endsTheMatch = true;
        } else if (!restored.isEmpty()) {
            inDoubt = restored;
        } else if (!matches && showing(UNWATCHED).isEmpty()) {
            inDoubt = List.of();
        } else if (inDoubt.isEmpty() && isLoggedAsDoubt) {
            inDoubt = aggregates;
        }
    }

    /** Whether the lines are met that need nothing of these bags. */
    private boolean mayMatchWithout(List<String> bags) {
        Set<String> unbound = new HashSet<>();
        List<Line> known = new ArrayList<>();
        for (Line line : trigger.rule.when()) {
            if (line instanceof Line.Seek seek && bags.contains(seek.bag())) {
                unbound.addAll(line.variables());
            } else if ((line instanceof Line.Seek && !line.is(Line.Verb.NONE))
                    || Collections.disjoint(line.variables(), unbound)) {
                known.add(line);
            }
        }
        return Matcher.solve(known, Map.of(), trigger.inputs.view(trigger.inputs.gone)) instanceof Matcher.Solution;
    }

    private List<String> showing(List<Tuple> signs) {
        return aggregates.stream()
                .filter(bag ->
                        Lists.any(context.state().shardBags().entries(bag), entry -> signs.contains(entry.tuple())))
                .toList();
    }

    private boolean isSafety() {
        return trigger.rule.priority() == Priority.SAFETY;
    }
}
