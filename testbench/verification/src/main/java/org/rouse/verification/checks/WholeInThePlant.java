package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.site.Point;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/**
 * No hold masks a command of a commit that changes anything else, unless its line says {@code under holds}. A {@code safety} put leaves no
 * lower hold on its output, and nothing else ends a hold unasked. Each part is judged by the holds that its device has once it has applied
 * it, and by each of those that comes to drive the output as the timed ones end. {@link PriorityArray} shows that the output follows them.
 */
final class WholeInThePlant {
    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final ReplayedPlant plant;

    private WholeInThePlant(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
        plant = new ReplayedPlant(history);
    }

    static void check(History history, Findings findings) {
        WholeInThePlant check = new WholeInThePlant(history, findings);
        for (DeviceHistory device : history.devices()) {
            device.parts().stream()
                    .filter(part -> part.ops().stream().anyMatch(op -> device.wasClaimed(op.tuple())))
                    .filter(part -> !part.changes().isEmpty() && part.restore() == null && part.applied())
                    .forEach(check::judge);
        }
    }

    private void judge(CommittedPart part) {
        Commit origin = part.commit().origin();
        List<Sources.Source> candidates = sources.of(origin).stream()
                .filter(source -> Binding.of(source.lines(), origin).flaw() == null)
                .toList();
        for (RecordedOp op : part.ops()) {
            if (op.preempts() && !mayPreempt(part, op, candidates)) {
                report(part, "had a hold ended that was below no safety put");
            }
            List<ReplayedOutput.State> states =
                    plant.isCommand(op) ? plant.outputOf(op).after(part.commit()) : List.of();
            if (candidates.isEmpty() || states.isEmpty()) {
                continue;
            }
            HoldStack.Hold mask = ReplayedPlant.isLastWord(part.ops(), op) ? mask(op, origin, states) : null;
            if (mask != null
                    && !part.commit().isDelivery()
                    && candidates.stream().allMatch(source -> mustMove(source, part.commit(), op))) {
                report(
                        part,
                        "was commanded to " + op.tuple() + " along with other changes, and stayed held at "
                                + mask.op().tuple() + " by " + Names.quoted(mask.owner()));
            }
            if (op.verb() == RecordedOp.Verb.PUT
                    && candidates.stream().allMatch(source -> source.priority() == Priority.SAFETY)
                    && states.get(0).holds().stream()
                            .anyMatch(hold -> HoldStack.priority(hold.op()) != Priority.SAFETY
                                    && !cameAfterItWasLeftOut(hold, op, part.commit()))) {
                report(part, "kept a lesser hold after the safety put " + op.tuple());
            }
        }
    }

    /** A left-out put counts from the commit that left it out, so its delivery ends no newer hold. */
    private boolean cameAfterItWasLeftOut(HoldStack.Hold hold, RecordedOp put, Commit delivery) {
        Commit holder = plant.outputOf(put).originOf(hold);
        return delivery.isDelivery()
                && holder != null
                && history.commits().stream()
                        .filter(commit -> commit.origin().equals(delivery.origin()) && commit.index() < holder.index())
                        .filter(commit -> commit.writtenStage() == delivery.writtenStage())
                        .flatMap(commit -> commit.attempt().ops().stream())
                        .anyMatch(op -> op.isOwed() && op.bag().equals(put.bag()));
    }

    /** Another transaction's hold that was there before the command, and that the mere passing of time let drive the output in its place. */
    private HoldStack.@Nullable Hold mask(RecordedOp command, Commit origin, List<ReplayedOutput.State> states) {
        ReplayedOutput output = plant.outputOf(command);
        List<HoldStack.Hold> left = new ArrayList<>(states.get(0).holds());
        for (ReplayedOutput.State state : states) {
            left.removeIf(hold -> output.lapses(hold) && !state.has(hold.op()));
            // A put beneath its transaction's own hold is meant to act only once that has ended.
            boolean isDue = command.verb() == RecordedOp.Verb.HOLD
                    ? state.has(command)
                    : left.stream().noneMatch(hold -> origin.equals(output.originOf(hold)));
            HoldStack.Hold top = left.isEmpty() ? null : left.get(0);
            if (top == null || !state.has(top.op())) {
                return null;
            }
            if (isDue
                    && !origin.equals(output.originOf(top))
                    && !Objects.equals(top.op().tuple(), command.tuple())) {
                return top;
            }
            if (left.stream().noneMatch(output::lapses)) {
                return null;
            }
        }
        return null;
    }

    private boolean mustMove(Sources.Source source, Commit commit, RecordedOp command) {
        List<RecordedOp> changes = new ArrayList<>();
        Binding.of(source.lines(), commit.origin()).ops().forEach((line, op) -> {
            DeviceHistory device = history.device(op.bag());
            if (op.writes()
                    && !(line < source.whenLines() && device != null && device.role(op.tuple()) == Point.Role.EVENT)) {
                changes.add(op);
            }
        });
        return !source.isUnderHolds(commit.origin(), commit.stage(), command)
                && changes.stream().anyMatch(op -> op.stage() > 0 || !ReplayedPlant.shareAnOutput(command, op));
    }

    private static boolean mayPreempt(CommittedPart part, RecordedOp release, List<Sources.Source> candidates) {
        return release.verb() == RecordedOp.Verb.RELEASE
                && HoldStack.priority(release) != Priority.SAFETY
                && (candidates.isEmpty()
                        || candidates.stream().anyMatch(source -> source.priority() == Priority.SAFETY))
                && part.ops().stream()
                        .anyMatch(op -> op.verb() == RecordedOp.Verb.PUT && ReplayedPlant.shareAnOutput(release, op));
    }

    private void report(CommittedPart part, String what) {
        findings.add(
                part.device().name() + " " + what,
                part.commit().attempt(),
                part.changes().get(part.changes().size() - 1));
    }
}
