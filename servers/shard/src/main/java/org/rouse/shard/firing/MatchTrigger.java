package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.TupleData;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.Rest;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * A rule that has one match at a time.
 *
 * <pre>
 * no match -> matching -> (when for) -> firing -> fired -> no match
 *                                          ^--------'  a variable that the actions use has changed
 * </pre>
 *
 * <p>Its mark shares a log entry with the fact that changed the match, and "fired" is part of the decision itself. So
 * a new leader neither fires a match again nor takes a new match for an old one.
 */
final class MatchTrigger extends Trigger {
    private static final int RESTARTS_FOR_AN_ALARM = 3;

    private final List<String> used;
    private final TimerBreaks breaks = new TimerBreaks(hindsight);
    private Map<String, Value> pinned = Map.of();
    private @Nullable HomeTransaction firing;
    private @Nullable Long sinceWallUs;
    private Loop.@Nullable Timer dwell;
    private boolean dating;
    private boolean served;
    /** Whether the match was there already when no share of a commit was last awaited. */
    private boolean predatesWhatIsAwaited;

    private int restarts;

    MatchTrigger(Firings firings, long id, Rule rule) {
        super(firings, id, rule);
        Set<String> inActions = new HashSet<>();
        rule.courses().forEach(course -> course.forEach(line -> inActions.addAll(line.variables())));
        used = rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb() != Line.Verb.NONE)
                .flatMap(line -> line.variables().stream())
                .filter(inActions::contains)
                .distinct()
                .toList();
    }

    @Override
    void follow() {
        Long restingUs = tenure.state().restingSinceUs(id);
        if (isUndated(restingUs)) {
            dateRest();
        }
        if (showsOnlyAnEndedMatch()) {
            return;
        }
        forgetUnobservedTime();
        Matcher.Solution solution = match(gone);
        Mark mark = tenure.state().mark(id);
        served |= mark != null && mark.getFired();
        predatesWhatIsAwaited |= solution != null && awaited().isEmpty();
        boolean isHidden = choice.mayHideANewMatch(solution != null && mark != null && mark.getFired());
        if (isHidden && rule.priority() == Priority.SAFETY) {
            firings.failures.alarm(
                    "missed",
                    rule,
                    "this safety rule may have missed a match: another device fits now, but a silent one's last"
                            + " reading has kept up the match that it fired for");
        }
        if (solution == null && mark != null && passedOnInAPause(mark)) {
            return;
        }
        if (solution == null) {
            endMatch(mark);
            if (!clockTurned) {
                repeats.followOtherLines();
            }
            return;
        }
        if (mark != null && predatesWhatIsAwaited && hasEndedBeneathWhatIsAwaited()) {
            endMatch(mark);
            mark = null;
        }
        mark = byTheReadingsTimes(mark);
        boolean begins = mark == null && owed == null;
        if (begins && repeats.holdsBack(solution, clockTurned)) {
            return;
        }
        Map<String, Value> match = solution.bindings();
        Map<String, Value> values = new LinkedHashMap<>();
        Map<String, Value> chosen = choice.hasAlternatives() ? choice.values(firedWith(mark), match) : match;
        used.forEach(variable -> values.put(variable, requireNonNull(chosen.get(variable))));
        if (firing != null && !values.equals(pinned) && !outlasts(firing, values)) {
            firing.cancel("a value that its actions use changed before the decision");
        }
        if (firing != null && choice.isStale(values)) {
            firing.cancel("another of its alternatives is read instead");
        }
        pinned = values;
        TupleData signature = Protos.data(new Tuple(List.copyOf(values.values())));
        boolean hasFired =
                mark != null && mark.getFired() && mark.getSignature().equals(signature);
        if (hasFired) {
            hindsight.timerHasJudged();
            pace.cameToRest();
            return;
        }
        if (begins && clockTurned && repeats.goesOnAsFired(solution, !used.isEmpty())) {
            mark(matching(tenure.steadyUs()).setFired(true).setSignature(signature));
            return;
        }
        long sinceUs = mark != null ? mark.getSinceSteadyUs() : tenure.steadyUs();
        if (firing != null || tenure.steadyUs() - sinceUs >= dwellUs()) {
            hindsight.timerHasJudged();
            owe(solution.effects());
        }
        if (firing == null) {
            fireWhenDue(mark, sinceUs, signature, restingUs);
        }
    }

    /** A match that has yet to fire counts only the time for which it has been observed, and since any break that a late reading shows. */
    private void forgetUnobservedTime() {
        Mark mark = tenure.state().mark(id);
        long observedUs = observation.follow(mark, choice::isUnfit);
        if (mark == null || mark.getFired() || served) {
            breaks.forget();
            return;
        }
        List<Hindsight.Break> gaps = hindsight.lateBreaks(Observation.UNBROKEN);
        for (Hindsight.Break gap : gaps) {
            long beganUs = mark.getBeganSteadyUs() != 0 ? mark.getBeganSteadyUs() : mark.getSinceSteadyUs();
            boolean wasNeverDue = gap.untilUs() > mark.getSinceSteadyUs() && gap.fromUs() - beganUs < dwellUs();
            if (wasNeverDue && tenure.steadyUs() - gap.untilUs() < dwellUs()) {
                forgetWhatIsOwed();
            }
        }
        Mark unbroken = breaks.without(mark);
        boolean wasUnobserved = observedUs > unbroken.getSinceSteadyUs();
        if (wasUnobserved) {
            unbroken = begun(matching(observedUs), observedUs).build();
            hindsight.timerHasJudged();
        }
        long fromUs = breaks.follow(unbroken, gaps);
        if (fromUs == mark.getSinceSteadyUs()) {
            return;
        }
        Mark.Builder next =
                fromUs == unbroken.getSinceSteadyUs() ? unbroken.toBuilder() : begun(matching(fromUs), fromUs);
        if (fromUs < mark.getSinceSteadyUs()) {
            mark(next);
            return;
        }
        boolean isStillDue = tenure.steadyUs() - fromUs >= dwellUs();
        if (!isStillDue) {
            cancel("one of its devices has not been observing, so its time begins again");
        }
        mark(next);
        if (!isStillDue) {
            sinceWallUs = null;
            lapse();
            if (wasUnobserved && ++restarts == RESTARTS_FOR_AN_ALARM && rule.priority() == Priority.SAFETY) {
                firings.failures.alarm(
                        "blocked",
                        rule,
                        "this safety rule matches, but its timer keeps starting again, as " + changed
                                + " does not go on observing");
            }
        }
    }

    /**
     * The logged readings are from before a pause until their devices have joined again. So after a match has ended in one, they show
     * a new match only if what was last heard does too. That one begins now.
     */
    private boolean showsOnlyAnEndedMatch() {
        Mark mark = tenure.state().mark(id);
        if (mark == null || !mark.getEndedInPause() || match(gone) == null) {
            return false;
        }
        if (!matchesAsLastHeard()) {
            return true;
        }
        Mark.Builder next = matching(tenure.steadyUs());
        mark(dwellUs() > 0 ? begun(next, tenure.steadyUs()) : next);
        return false;
    }

    /** Devices join one by one after a pause, so the alternative that took the match over in it may be the last that the bags show. */
    private boolean passedOnInAPause(Mark mark) {
        return mark.getFired()
                && !mark.getEndedInPause()
                && choice.hasAlternatives()
                && hasYetToJoin()
                && matchesAsLastHeard();
    }

    private boolean hasYetToJoin() {
        return watched.stream()
                .anyMatch(bag -> tenure.plan().devices().containsKey(bag)
                        && tenure.state().device(bag).beforeResume() != null);
    }

    private boolean matchesAsLastHeard() {
        return Matcher.solve(rule.when(), Map.of(), UnloggedBags.asLastHeard(tenure)) instanceof Matcher.Solution;
    }

    /**
     * An awaited write hides the earlier changes to its bag that are still on their way. But each state of that bag did stand at some time,
     * so one that fails a line is a break.
     */
    private boolean hasEndedBeneathWhatIsAwaited() {
        return !awaited().isEmpty() && choice.isRuledOutBy(tenure.state().shelves());
    }

    /** The mark of the match that the bags show, once late readings have told whether it is the one that fired. */
    private @Nullable Mark byTheReadingsTimes(@Nullable Mark mark) {
        if (mark != null && mark.getFired() && hindsight.firedMatch.isBroken(mark)) {
            endMatch(mark);
            return null;
        }
        boolean isAnotherUnderWay = mark != null || owed != null;
        Mark unbroken = served || (isAnotherUnderWay && !hindsight.firedMatch.canBreakAgain())
                ? null
                : hindsight.firedMatch.resume();
        if (unbroken == null) {
            return mark;
        }
        cancel("a late reading showed that its match had fired already");
        forgetWhatIsOwed();
        sinceWallUs = null;
        mark(unbroken.toBuilder());
        served = true;
        return unbroken;
    }

    private void forgetWhatIsOwed() {
        if (owed != null) {
            owed.forget();
            owed = null;
        }
    }

    private void endMatch(@Nullable Mark mark) {
        if (mark != null) {
            mark(Mark.newBuilder());
        }
        if (mark != null && served) {
            boolean mayGoOn = mark.getFired()
                    && !mark.getEndedInPause()
                    && taken.isEmpty()
                    && awaited().isEmpty();
            hindsight.firedMatch.end(mayGoOn ? mark : null, choice.isAnAlternative(changed));
        }
        sinceWallUs = null;
        cancel(MATCH_ENDED);
        if (mark != null && !mark.getFired() && lastedItsTime(mark)) {
            owe(List.of());
        } else if (mark != null && mark.getCrossedOutage() && owed == null && rule.priority() == Priority.SAFETY) {
            firings.failures.alarm(
                    "missed",
                    rule,
                    "this safety rule may have missed a match: its timer was running when all coordinators went down");
        }
        lapse();
        served = false;
        predatesWhatIsAwaited = false;
        restarts = 0;
        // Until the copy shows a commit, it lacks what that put too, which may be the next match.
        if (gone.isEmpty()) {
            pace.matchEnded();
        }
    }

    /** Samples that were held up can show that a match lasted long enough, although the shard saw it only briefly. */
    private boolean lastedItsTime(Mark mark) {
        if (mark.getCrossedOutage()) {
            return tenure.wallUs(happenedUs()) - mark.getBeganWallUs() >= dwellUs();
        }
        long beganUs = mark.getBeganSteadyUs() != 0 ? mark.getBeganSteadyUs() : mark.getSinceSteadyUs();
        return dwellUs() > 0 && happenedUs() - beganUs >= dwellUs() && hindsight.bearsOut(beganUs, happenedUs());
    }

    /** Waits out {@code when for} and {@code at most every} first. */
    private void fireWhenDue(@Nullable Mark mark, long sinceUs, TupleData signature, @Nullable Long restingUs) {
        Mark.Builder matching = matching(sinceUs);
        if (mark != null ? mark.getFired() : dwellUs() > 0) {
            mark(mark != null ? matching : begun(matching, Math.max(happenedUs(), installedUs)));
        }
        long leftUs = Math.max(sinceUs + dwellUs() - tenure.steadyUs(), hindsight.firedMatch.doubtUs());
        if (isUndated(restingUs)) {
            return;
        }
        if (restingUs != null) {
            leftUs = Math.max(leftUs, restingUs + rule.rest().toNanos() / 1000 - tenure.steadyUs());
        }
        if (leftUs > 0) {
            stopDwelling();
            dwell = tenure.agenda().after(leftUs, () -> firings.review(this));
        } else if (mayFire()) {
            long since = sinceWallUs != null ? sinceWallUs : tenure.loop().wallUs();
            sinceWallUs = since;
            // Taking a tuple ends the match, whatever else may fit.
            Mark.Builder fired =
                    matching.setMatching(taken.isEmpty()).setFired(true).setSignature(signature);
            if (choice.hasAlternatives() && tenure.clusterVersion() >= 3) {
                fired.setFiredSteadyUs(tenure.steadyUs());
            }
            Decided.Builder cause = Decided.newBuilder().setMark(fired);
            firing = fire(pinned, since, rule.rest().isZero() ? cause : cause.setRests(id), null);
        }
    }

    @Override
    void cancel(String why) {
        stopDwelling();
        if (firing != null) {
            firing.cancel(why);
        }
    }

    @Override
    @Nullable
    HomeTransaction foremost() {
        return firing;
    }

    @Override
    boolean wasServed() {
        return served;
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        firing = null;
        account(decision);
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            sinceWallUs = null;
        }
        super.ended(transaction, decision);
    }

    @Override
    public Decided.Builder withValues(Decided.Builder cause, Map<String, Value> values) {
        if (!values.isEmpty()) {
            List<Value> fields = new ArrayList<>();
            for (int index = 0; index < used.size(); index++) {
                fields.add(values.getOrDefault(
                        used.get(index),
                        Protos.value(cause.getMark().getSignature().getFields(index))));
            }
            cause.getMarkBuilder().setSignature(Protos.data(new Tuple(fields)));
        }
        return cause;
    }

    private boolean outlasts(HomeTransaction underWay, Map<String, Value> values) {
        return used.stream()
                .allMatch(variable ->
                        Objects.equals(values.get(variable), pinned.get(variable)) || underWay.outlasts(variable));
    }

    private Mark.Builder begun(Mark.Builder mark, long beganUs) {
        mark.setBeganSteadyUs(beganUs);
        return tenure.clusterVersion() >= 3 ? mark.setBeganWallUs(tenure.wallUs(beganUs)) : mark;
    }

    private long dwellUs() {
        return rule.dwell().toNanos() / 1000;
    }

    private Mark.Builder matching(long sinceUs) {
        return Mark.newBuilder().setRule(id).setMatching(true).setSinceSteadyUs(sinceUs);
    }

    private static boolean isUndated(@Nullable Long restingUs) {
        return restingUs != null && restingUs == ShardState.UNDATED;
    }

    /** The rest begins once the firing is known to be committed, to whichever leader. */
    private void dateRest() {
        if (!dating) {
            dating = true;
            tenure.log().afterCommit(() -> {
                dating = false;
                if (!isRetired()) {
                    Rest.Builder rest = Rest.newBuilder().setRule(id).setSinceSteadyUs(tenure.steadyUs());
                    tenure.log().recordLazily(Fact.newBuilder().setRested(rest));
                    firings.review(this);
                }
            });
        }
    }

    private Map<String, Value> firedWith(@Nullable Mark mark) {
        Map<String, Value> values = new LinkedHashMap<>();
        for (int index = 0; mark != null && mark.getFired() && index < used.size(); index++) {
            values.put(used.get(index), Protos.value(mark.getSignature().getFields(index)));
        }
        return values;
    }

    private void mark(Mark.Builder mark) {
        tenure.log().record(Fact.newBuilder().setMarked(mark.setRule(id)));
    }

    private void stopDwelling() {
        if (dwell != null) {
            dwell.cancel();
            dwell = null;
        }
    }
}
