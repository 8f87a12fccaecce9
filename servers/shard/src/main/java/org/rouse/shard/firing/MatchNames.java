package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.TupleData;
import org.rouse.platform.Loop;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.UsedValues;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.AlarmKey;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * The names in one match of a rule with an {@code alarm} line, such as the beds that are calling. The rule fires for each, one at a time.
 *
 * <pre>
 * absent --a tuple shows it--> waiting --its when for is up--> due --a commit--> served --a value that do uses changes--> due
 * </pre>
 *
 * <p>A name is served while the match's {@link Mark} has a signature with it that the bags still show. A commit adds its own, and the leader strikes
 * one off as soon as it is gone, so every leader fires for the same names. While none is served, the match is due as any other is.
 */
final class MatchNames {
    /** Each commit logs the signatures of the others. */
    private static final int MOST = 1_000;

    private final Trigger trigger;
    private final LeaderContext context;
    private final Rule rule;
    private final List<String> used;
    private final List<List<Expression>> alarmLines;
    private final UsedValues usedValues;

    /** The variables of its alarms, and those with which its actions look these up. */
    private final Set<String> deciding = new HashSet<>();

    /** Whether more than its alarms shows a value of the match, which must not outlast its tuple. */
    private final boolean copiesValues;

    /** The names that stand, in the order in which they are tried. */
    private final Map<List<Object>, Named> names = new LinkedHashMap<>();

    private @Nullable AlarmNumbers numbers;
    private @Nullable Object numbersAreOf;
    private boolean hasLooked;
    private boolean isCrowded;
    private @Nullable List<Object> tried;
    private Loop.@Nullable Timer waking;

    /** What the rule is to fire with, or has fired with. */
    record Choice(Map<String, Value> values, boolean isDue) {}

    private static final class Named {
        final long sinceUs;

        /** Whether it has come since this leader first looked at the match. */
        final boolean isNew;

        /** The used values of each solution with this name, oldest first. */
        final List<Map<String, Value>> solutions = new ArrayList<>(1);

        /** Null unless it is served. */
        @Nullable
        TupleData signature;

        boolean hasFired;

        Named(long sinceUs, boolean isNew) {
            this.sinceUs = sinceUs;
            this.isNew = isNew;
        }
    }

    MatchNames(Trigger trigger, List<String> used) {
        this.trigger = trigger;
        this.used = used;
        context = trigger.context;
        rule = trigger.rule;
        alarmLines = trigger.alarmCauses.areAny() && !used.isEmpty() ? AlarmNumbers.linesOf(rule) : List.of();
        usedValues = new UsedValues(rule);
        alarmLines.forEach(line -> deciding.addAll(Expression.variablesOf(line)));
        for (int index = rule.actions().size() - 1; index >= 0; index--) {
            if (rule.actions().get(index) instanceof Line.Seek seek
                    && seek.verb().binds()
                    && seek.variables().stream().anyMatch(name -> deciding.contains(name) && !used.contains(name))) {
                deciding.addAll(seek.variables());
            }
        }
        copiesValues = !alarmLines.isEmpty()
                && rule.actions().stream()
                        .anyMatch(line -> line instanceof Line.Put
                                && !Names.ALARMS.equals(line.bag())
                                && !line.variables().isEmpty());
    }

    boolean isCrowded() {
        return isCrowded;
    }

    /** Brings the names up to date with a match that stands. Gives its commit, without the signatures that have gone. */
    @Nullable
    Mark follow(MatchHistory history, @Nullable Mark commit) {
        if (alarmLines.isEmpty() || context.clusterVersion() < AlarmKey.NAMES_VERSION) {
            return commit;
        }
        List<TupleData> fired = signaturesOf(commit);
        look(fired);
        List<TupleData> standing = new ArrayList<>();
        for (TupleData signature : fired) {
            Map<String, Value> values = valuesOf(signature);
            Named named = names.get(nameOf(values));
            if (named != null && named.signature == null && shown(named, values) != null) {
                named.signature = signature;
                standing.add(signature);
            }
        }
        if (commit == null || standing.equals(fired) || fired.size() == 1) {
            return commit;
        }
        Mark.Builder next = commit.toBuilder().clearOthers();
        if (!standing.isEmpty()) {
            next.setHandedOver(commit.getHandedOver() || !standing.get(0).equals(commit.getSignature()))
                    .setSignature(standing.get(0))
                    .addAllOthers(standing.subList(1, standing.size()));
        }
        history.served(next.build());
        context.log().record(Fact.newBuilder().setMarked(next));
        return next.build();
    }

    /** Null if there is nothing to choose among, or no name is served. */
    @Nullable
    Choice choose(@Nullable Mark commit, boolean isFiring) {
        List<Named> served =
                names.values().stream().filter(named -> named.signature != null).toList();
        if (commit == null || served.isEmpty() || (names.size() == 1 && !commit.getHandedOver())) {
            return null;
        }
        Set<List<Object>> fit = namesOnFitDevices();
        long nextUs = Long.MAX_VALUE;
        Map.Entry<List<Object>, Named> next = null;
        for (Map.Entry<List<Object>, Named> each : names.entrySet()) {
            Named named = each.getValue();
            if (named.signature != null) {
                continue;
            }
            if (dueUs(named) > context.steadyUs()) {
                nextUs = Math.min(nextUs, dueUs(named));
            } else if (next == null
                    || (isFiring && each.getKey().equals(tried))
                    || (!(isFiring && next.getKey().equals(tried))
                            && !fit.contains(next.getKey())
                            && fit.contains(each.getKey()))) {
                next = each;
            }
        }
        if (nextUs != Long.MAX_VALUE) {
            waking = context.agenda().after(nextUs - context.steadyUs(), () -> trigger.firings.review(trigger));
        }
        if (next != null) {
            return new Choice(next.getValue().solutions.get(0), true);
        }
        Named resting = served.stream()
                .filter(named -> fit.contains(nameOf(named.solutions.get(0))))
                .findFirst()
                .orElse(served.get(0));
        return new Choice(
                requireNonNull(shown(resting, valuesOf(requireNonNull(resting.signature)))),
                copiesValues && commit.getHandedOver());
    }

    /** The values to try while no name is served. */
    Map<String, Value> first(Map<String, Value> oldest) {
        return names.size() < 2
                ? oldest
                : names.values().iterator().next().solutions.get(0);
    }

    void starts(Map<String, Value> values) {
        tried = names.isEmpty() ? null : nameOf(values);
    }

    /** A name whose firing does not commit goes last, so that it keeps no other waiting. */
    void failed() {
        Named named = tried == null ? null : names.remove(tried);
        if (tried != null && named != null) {
            names.put(tried, named);
        }
    }

    /** Completes the mark of a firing that is about to commit. */
    void stamp(Decided.Builder cause, boolean isFirst) {
        if (names.isEmpty()) {
            return;
        }
        Named own = names.get(nameOf(valuesOf(cause.getMark().getSignature())));
        cause.setIsForANewName(!isFirst && own != null && own.isNew && !own.hasFired);
        cause.getMarkBuilder().clearOthers();
        for (Named named : names.values()) {
            if (named != own && named.signature != null) {
                cause.getMarkBuilder().addOthers(named.signature);
            }
        }
    }

    /** @param last the rule's last commit. A match without any of its own is missed as a whole. */
    void matchEnded(@Nullable Mark last) {
        if (!names.isEmpty()) {
            names.values().forEach(named -> named.solutions.clear());
            forgetGone(
                    signaturesOf(last),
                    names.size() > 1 && names.values().stream().anyMatch(named -> named.hasFired));
            stopWaiting();
            isCrowded = false;
            trigger.alarmCauses.noteStanding(Set.of(), Set.of());
        }
    }

    private void look(List<TupleData> fired) {
        stopWaiting();
        if (numbersAreOf != context.plan()) {
            numbersAreOf = context.plan();
            numbers = context.plan().alarmNumbers(rule, context.clusterVersion());
            // An edit may have changed what counts as a name.
            names.values().forEach(named -> named.hasFired = true);
            hasLooked = false;
        }
        boolean hadSeveral = names.size() > 1;
        for (Named named : names.values()) {
            named.solutions.clear();
            named.signature = null;
        }
        Set<List<Object>> seen = new HashSet<>();
        Matcher.Result result = Matcher.solveUntil(rule.when(), trigger.inputs.view(trigger.inputs.gone), bindings -> {
            Map<String, Value> values = usedAmong(bindings);
            List<Object> name = nameOf(values);
            if (seen.add(name) && seen.size() > MOST) {
                return true;
            }
            names.computeIfAbsent(name, any -> new Named(context.steadyUs(), hasLooked))
                    .solutions
                    .add(values);
            return false;
        });
        if (result instanceof Matcher.Solution && !isCrowded) {
            trigger.firings.failures.alarm(
                    RaisedAlarms.UNWORKABLE,
                    rule,
                    "its match has over " + MOST + " names, and the others get their alarms only as these end");
        }
        isCrowded = result instanceof Matcher.Solution;
        hasLooked = true;
        forgetGone(fired, hadSeveral && !fired.isEmpty());
        noteStanding(result instanceof Matcher.Unmet);
    }

    /** Only a search that has come to its end shows that a number has gone. */
    private void noteStanding(boolean areAllKnown) {
        AlarmNumbers known = requireNonNull(numbers);
        Set<String> wordings = new HashSet<>();
        Set<String> loose = new HashSet<>();
        for (Named named : names.values()) {
            for (List<Expression> line : alarmLines) {
                Tuple told = AlarmText.valuesOf(line, named.solutions.get(0));
                if (told != null && wordings.add(known.wording(told)) && areAllKnown) {
                    loose.add(known.looseWording(told));
                }
            }
        }
        loose.removeAll(wordings);
        trigger.alarmCauses.noteStanding(wordings, loose);
    }

    /** A name that was due, and goes without a commit, is missed unless another value of the same tuple has taken its place. */
    private void forgetGone(List<TupleData> fired, boolean mayMiss) {
        for (TupleData signature : fired) {
            Named named = names.get(nameOf(valuesOf(signature)));
            if (named != null) {
                named.hasFired = true;
            }
        }
        boolean isReplaced = names.values().stream()
                .anyMatch(named -> !named.solutions.isEmpty() && named.sinceUs == context.steadyUs());
        names.forEach((name, named) -> {
            if (mayMiss
                    && !isReplaced
                    && named.solutions.isEmpty()
                    && !named.hasFired
                    && dueUs(named) <= context.steadyUs()) {
                String words = name.stream().map(Object::toString).collect(Collectors.joining(", "));
                trigger.firings.failures.cannotAct(
                        rule,
                        trigger.stops.excuse("its match for " + Names.quoted(AlarmText.readable(words)) + " ended")
                                + " without a commit");
            }
        });
        names.values().removeIf(named -> named.solutions.isEmpty());
    }

    private long dueUs(Named named) {
        return named.hasFired ? named.sinceUs : named.sinceUs + trigger.dwellUs();
    }

    /** The wording of each alarm. If the actions look some of that up, the values that may decide it. */
    private List<Object> nameOf(Map<String, Value> values) {
        AlarmNumbers known = requireNonNull(numbers);
        List<Object> name = new ArrayList<>(alarmLines.size());
        for (List<Expression> line : alarmLines) {
            Tuple told = AlarmText.valuesOf(line, values);
            name.add(
                    told != null
                            ? known.wording(told)
                            : used.stream()
                                    .filter(variable -> deciding.contains(variable) && !known.isMeasured(variable))
                                    .map(values::get)
                                    .toList());
        }
        return name;
    }

    /** The solution that gives the actions the same as these values did, or null. */
    private @Nullable Map<String, Value> shown(Named named, Map<String, Value> values) {
        List<String> letInputs = context.plan().letInputs(rule);
        return named.solutions.stream()
                .filter(solution -> solution.equals(values)
                        || (!letInputs.isEmpty() && usedValues.areSame(values, solution, letInputs)))
                .findFirst()
                .orElse(null);
    }

    /** A dead detector's last reading is tried only when no live one waits. */
    private Set<List<Object>> namesOnFitDevices() {
        if (!trigger.choice.hasAlternatives()) {
            return names.keySet();
        }
        Set<List<Object>> fit = new HashSet<>();
        Matcher.solveUntil(rule.when(), trigger.choice.withoutUnfit(), bindings -> {
            fit.add(nameOf(usedAmong(bindings)));
            return fit.size() > MOST;
        });
        return fit;
    }

    private Map<String, Value> usedAmong(Map<String, Value> bindings) {
        Map<String, Value> values = new LinkedHashMap<>();
        used.forEach(variable -> values.put(variable, requireNonNull(bindings.get(variable))));
        return values;
    }

    private Map<String, Value> valuesOf(TupleData signature) {
        Map<String, Value> values = new LinkedHashMap<>();
        for (int place = 0; place < used.size(); place++) {
            values.put(used.get(place), Protos.value(signature.getFields(place)));
        }
        return values;
    }

    private static List<TupleData> signaturesOf(@Nullable Mark commit) {
        return commit == null || !commit.getFired()
                ? List.of()
                : Stream.concat(Stream.of(commit.getSignature()), commit.getOthersList().stream())
                        .toList();
    }

    private void stopWaiting() {
        if (waking != null) {
            waking.cancel();
            waking = null;
        }
    }
}
