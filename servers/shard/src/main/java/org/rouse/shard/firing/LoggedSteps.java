package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.LineHistory.Watch;
import org.rouse.shard.proto.RulePast;
import org.rouse.tuples.Entry;

/**
 * A line's steps as the log has them. A step with many tuples is logged as a change to the one before. A new leader finds the newest
 * step's tuples in the bag, and undoes those changes from there.
 */
final class LoggedSteps {
    static final int MOST_TUPLES = 16;

    private LoggedSteps() {}

    /** @param matched whether the whole rule matched at the step's time */
    static RulePast.Step.Builder write(@Nullable Step before, Step step, boolean matched, int clusterVersion) {
        RulePast.Step.Builder logged = RulePast.Step.newBuilder()
                .setAtSteadyUs(step.atUs())
                .setTooManyTuples(step.isCrowded() || isLong(step))
                .setTimeIsAGuess(step.isGuess())
                .setLateByUs(step.lateByUs())
                .setSkipped(step.isSkipped())
                .setUnobserved(step.isUnobserved())
                .setBlind(step.watch() == Watch.BLIND)
                .setUnread(step.watch() == Watch.UNREAD);
        if (step.isPutOff() && clusterVersion >= 6) {
            logged.setOwnSteadyUs(step.ownUs());
        }
        for (Entry entry : isLong(step) ? step.tuples().subList(0, matched ? 1 : 0) : step.tuples()) {
            logged.addTuples(Protos.data(entry));
        }
        if (before != null && isLong(before) && !step.isCrowded()) {
            logged.setChange(change(before.tuples(), step.tuples()));
        } else if (isLong(step)) {
            logged.setChange(RulePast.Change.getDefaultInstance());
        }
        return logged;
    }

    /** @param seen what the line's bag shows now */
    static List<Step> read(List<RulePast.Step> logged, Step seen) {
        Step[] steps = new Step[logged.size()];
        List<Entry> known = seen.isCrowded() ? null : seen.tuples();
        for (int index = steps.length - 1; index >= 0; index--) {
            RulePast.Step step = logged.get(index);
            List<Entry> listed =
                    step.getTuplesList().stream().map(Protos::entry).toList();
            List<Entry> all = !step.getTooManyTuples() ? listed : step.hasChange() ? known : null;
            steps[index] = new Step(
                    step.getAtSteadyUs(),
                    all != null ? all : listed,
                    all == null,
                    step.getTimeIsAGuess(),
                    watchOf(step),
                    step.getLateByUs(),
                    step.hasOwnSteadyUs() ? step.getOwnSteadyUs() : step.getAtSteadyUs());
            known = all != null && step.hasChange() ? undo(step.getChange(), all) : null;
        }
        return List.of(steps);
    }

    private static boolean isLong(Step step) {
        return step.tuples().size() > MOST_TUPLES;
    }

    private static Watch watchOf(RulePast.Step step) {
        if (step.getSkipped()) {
            return Watch.SKIPPED;
        }
        if (step.getBlind()) {
            return Watch.BLIND;
        }
        return step.getUnread() ? Watch.UNREAD : step.getUnobserved() ? Watch.UNFOLLOWED : Watch.OBSERVED;
    }

    /** New tuples come last. Any that stand behind one are logged as if they had left and come again. */
    private static RulePast.Change.Builder change(List<Entry> before, List<Entry> after) {
        RulePast.Change.Builder change = RulePast.Change.newBuilder();
        int kept = 0;
        for (int place = 0; place < before.size(); place++) {
            if (kept < after.size() && after.get(kept).equals(before.get(place))) {
                kept++;
            } else {
                change.addLeft(Protos.data(before.get(place))).addPlaces(place);
            }
        }
        after.subList(kept, after.size()).forEach(came -> change.addCame(came.id()));
        return change;
    }

    private static List<Entry> undo(RulePast.Change change, List<Entry> after) {
        Set<Long> came = Set.copyOf(change.getCameList());
        List<Entry> before = new ArrayList<>(after);
        before.removeIf(entry -> came.contains(entry.id()));
        for (int index = 0; index < change.getLeftCount(); index++) {
            before.add(Math.min(change.getPlaces(index), before.size()), Protos.entry(change.getLeft(index)));
        }
        return before;
    }
}
