package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/**
 * Finds the commits that give an output above a proof another committed value. Outputs are played from commits alone, which do not tell
 * when a timed hold ends, so beside one of those a change is only possible.
 */
final class CoveredProofs {
    private final History history;
    private final Sources sources;

    /** @param isSure whether no timed hold leaves it open */
    record Change(Commit by, boolean isSure) {}

    CoveredProofs(History history) {
        this.history = history;
        sources = new Sources(history);
    }

    /** Those that come after {@code since}, for the proof of this stage. */
    List<Change> of(Commit waiter, int stage, Commit since) {
        ReplayedPlant plant = new ReplayedPlant(history);
        List<RecordedOp> above = waiter.attempt().ops().stream()
                .filter(op ->
                        op.writtenStage() < stage && !op.preempts() && (plant.isCommand(op) || op.claim() != null))
                .toList();
        List<Change> changes = new ArrayList<>();
        for (RecordedOp own : above) {
            Played output = new Played(own);
            for (Commit commit : history.commits()) {
                Tuple before = output.value();
                boolean wasTimed = output.isTimed();
                if (!commit.isDelivery()
                        && output.play(commit)
                        && commit.index() > since.index()
                        && !commit.origin().equals(waiter)
                        && !Owners.TIME_IS_UP.equals(commit.attempt().rule())) {
                    boolean isSure = !wasTimed && !output.isTimed();
                    if (!isSure
                            || (!Objects.equals(before, output.value())
                                    && !Objects.equals(own.tuple(), output.value()))) {
                        changes.add(new Change(commit, isSure));
                    }
                }
            }
        }
        return changes;
    }

    /** One output's base value and holds, oldest first. */
    private final class Played {
        private final RecordedOp output;
        private final HoldStack holds = new HoldStack();
        private @Nullable Tuple base;

        Played(RecordedOp output) {
            this.output = output;
            String point = DeviceHistory.point(output.tuple());
            Value initial = requireNonNull(
                            requireNonNull(history.device(output.bag())).spec().point(point))
                    .initial();
            base = initial == null ? null : Tuple.point(point, initial);
        }

        /** Returns whether the commit writes the output. */
        boolean play(Commit commit) {
            List<RecordedOp> writes = commit.attempt().ops().stream()
                    .filter(op ->
                            (op.stage() == 0 || op.isOwed()) && op.writes() && ReplayedPlant.shareAnOutput(op, output))
                    .toList();
            for (RecordedOp op : writes) {
                if (op.claim() != null) {
                    holds.claim(op, 0, 0);
                    continue;
                }
                base = op.tuple();
                if (sources.priority(commit) == Priority.SAFETY) {
                    holds.all().removeIf(hold -> HoldStack.priority(hold.op()) != Priority.SAFETY);
                }
            }
            return !writes.isEmpty();
        }

        boolean isTimed() {
            return holds.all().stream().anyMatch(hold -> hold.lastsUs() > 0);
        }

        @Nullable
        Tuple value() {
            return holds.all().stream()
                    .map(HoldStack.Hold::op)
                    .reduce((older, newer) ->
                            HoldStack.priority(newer).compareTo(HoldStack.priority(older)) <= 0 ? newer : older)
                    .map(RecordedOp::tuple)
                    .orElse(base);
        }
    }
}
