package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Value;

/**
 * The steps that take one output from what its device was given to what is committed, in a single move. Holds go first, from the top, then
 * the put, and then releases, from the bottom. So every step but one happens beneath the command that drives the output.
 *
 * <p>A device puts a new hold on top of those of its priority, so holds of one priority go oldest first, and the older shows for a moment.
 */
public final class CatchUp {
    private static final List<Urgency> HIGHEST_FIRST =
            List.of(Urgency.SAFETY, Urgency.MANUAL, Urgency.NORMAL, Urgency.COMFORT);

    final OutputValues given;
    final OutputValues committed;
    private final List<Step> steps = new ArrayList<>(2);
    private final List<Step> oldestFirst;

    /** A part's ops for one hold, or for the base value. The last of them counts. */
    public record Step(StagedPart part, List<Op> ops) {
        Op last() {
            return ops.get(ops.size() - 1);
        }

        /** 0 for {@code safety}. */
        int rank() {
            return HIGHEST_FIRST.indexOf(part.getUrgency());
        }

        boolean isASafetyPut() {
            return last().getVerb() == Verb.PUT && part.getUrgency() == Urgency.SAFETY;
        }
    }

    CatchUp(String point, OutputValues given, OutputValues committed, List<StagedPart> leftOut) {
        this.given = given;
        this.committed = committed;
        for (StagedPart part : leftOut) {
            List<Op> rest = new ArrayList<>(
                    Lists.only(part.getOpsList(), op -> Ops.point(op).equals(point)));
            while (!rest.isEmpty()) {
                Op first = rest.get(0);
                List<Op> ops = List.copyOf(Lists.only(rest, op -> LeftOut.isAtThePlaceOf(op, first)));
                rest.removeAll(ops);
                steps.add(new Step(part, ops));
            }
        }
        oldestFirst = List.copyOf(steps);
        steps.sort(Comparator.comparingInt(this::turn));
    }

    /** Whether the output has been given its committed value. What is left for it then moves nothing. */
    public boolean isThere() {
        return Objects.equals(given.shown().get(0), committed.shown().get(0));
    }

    /** Whether the output is to have this value, now or as timed holds end. */
    public boolean commits(Value value) {
        return committed.shown().contains(value);
    }

    /** Whether anything is left to deliver or to release, other than a hold that a newer one has passed. */
    public boolean isUnderWay() {
        return Lists.any(steps, step -> !isPassed(step.last())) || Lists.any(given.holds(), Op::getToBeReleased);
    }

    /** The step whose turn it is, after any that are stopped and could go in its place. */
    public List<Step> next(Predicate<Step> isStopped) {
        List<Step> next = new ArrayList<>(1);
        for (Step step : steps) {
            if (mayGo(step)) {
                next.add(step);
                if (!isStopped.test(step)) {
                    break;
                }
            }
        }
        return next;
    }

    /** Whether no step can go, and none is about to follow the release of a hold that has ended. */
    public boolean isStopped(Predicate<Step> isStopped) {
        List<Step> next = next(isStopped);
        return next.isEmpty()
                ? !Lists.any(given.holds(), Op::getToBeReleased)
                : next.stream().allMatch(isStopped);
    }

    /**
     * The parts whose order the move keeps: those that it cannot do without, and the one with the committed command unless that is lesser
     * than they. Where either of two would do, the higher counts, and then the older. So no lesser work delays what {@code safety} does alone.
     */
    public List<StagedPart> movers() {
        List<Step> needed = new ArrayList<>(Lists.only(oldestFirst, step -> !isPassed(step.last())));
        Value wanted = shownAfter(needed);
        List<Step> leastFirst = new ArrayList<>(needed);
        leastFirst.sort(Comparator.comparingInt(Step::rank));
        Collections.reverse(leastFirst);
        for (Step spare : leastFirst) {
            if (Objects.equals(wanted, shownAfter(Lists.only(needed, step -> !step.equals(spare))))) {
                needed.remove(spare);
            }
        }
        int least = needed.stream().mapToInt(Step::rank).max().orElse(HIGHEST_FIRST.size());
        return steps.stream()
                .filter(step -> needed.contains(step) || (step.rank() <= least && hasTheCommittedCommand(step)))
                .map(Step::part)
                .distinct()
                .toList();
    }

    private boolean hasTheCommittedCommand(Step step) {
        List<Op> keepers = committed.keepers();
        return keepers.isEmpty()
                ? step.last().getVerb() == Verb.PUT
                : step.last().equals(keepers.get(0));
    }

    /** A hold that has ended goes with the {@code safety} put that ended it, or by itself if none is owed. */
    private @Nullable Value shownAfter(List<Step> taken) {
        boolean endedHoldsGo = Lists.any(taken, Step::isASafetyPut) || !Lists.any(steps, Step::isASafetyPut);
        return given.without(Lists.only(given.holds(), hold -> endedHoldsGo && hold.getToBeReleased()))
                .after(taken.stream().map(Step::last).toList())
                .shown()
                .get(0);
    }

    /** The left-out holds that a newer hold has passed. They stay owed for as long as that stands. */
    List<Op> passedHolds() {
        return steps.stream().map(Step::last).filter(this::isPassed).toList();
    }

    /** A left-out hold that would come to lie on top of this newer one, if that went first. */
    @Nullable
    Op olderThan(Op hold, OutputValues after) {
        return steps.stream()
                .map(Step::last)
                .filter(owed -> owed.getVerb() == Verb.HOLD && owed.getPriority() == hold.getPriority())
                .filter(owed -> after.holds().contains(owed) && !isPassed(owed))
                .findFirst()
                .orElse(null);
    }

    private boolean mayGo(Step step) {
        Op op = step.last();
        OutputValues after = given.after(List.of(op));
        if (step.isASafetyPut()) {
            after = after.without(
                    Lists.only(after.holds(), hold -> hold.getToBeReleased() && hold.getPriority() != Urgency.SAFETY));
        }
        boolean precedesAKeeper = op.getVerb() == Verb.HOLD
                && Lists.any(committed.keepers(), keeper -> keeper.getPriority() == op.getPriority());
        return !isPassed(op) && (precedesAKeeper || after.isOnCourse(given, committed));
    }

    private boolean isPassed(Op owed) {
        return Lists.any(
                given.holds(),
                hold -> LeftOut.liesBeneath(owed, hold) && committed.holds().contains(hold));
    }

    private int turn(Step step) {
        Op op = step.last();
        int levels = HIGHEST_FIRST.size();
        if (op.getVerb() == Verb.HOLD) {
            return HIGHEST_FIRST.indexOf(op.getPriority());
        }
        long beneath = given.holds().stream()
                .takeWhile(hold -> !PriorityLayers.ends(op, hold))
                .count();
        return op.getVerb() == Verb.PUT ? levels : levels + 1 + (int) beneath;
    }
}
