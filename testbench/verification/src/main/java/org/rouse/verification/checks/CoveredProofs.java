package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * Finds the commits that give an output above a proof another committed value. A timed hold may have ended at any time until it
 * surely has, so beside one of those a change is only possible.
 */
final class CoveredProofs {
    private static final long HEARD_WITHIN_US = 5 * Times.SECOND_US;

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
                List<RecordedOp> before = output.holdsAt(commit.decidedUs());
                Tuple baseBefore = output.base;
                if (!commit.isDelivery()
                        && output.play(commit)
                        && commit.index() > since.index()
                        && !commit.origin().equals(waiter)
                        && !Owners.TIME_IS_UP.equals(commit.attempt().rule())) {
                    List<RecordedOp> after = output.holdsAt(commit.decidedUs());
                    List<RecordedOp> unsure = Stream.concat(before.stream(), after.stream())
                            .filter(CoveredProofs::isTimed)
                            .distinct()
                            .toList();
                    if (waysToHaveEnded(unsure).anyMatch(ended -> {
                        Tuple value = value(output.base, after, ended);
                        return !Objects.equals(value, value(baseBefore, before, ended))
                                && !Objects.equals(value, own.tuple());
                    })) {
                        changes.add(new Change(commit, unsure.isEmpty()));
                    }
                }
            }
        }
        return changes;
    }

    private static boolean isTimed(RecordedOp hold) {
        return requireNonNull(hold.claim()).lastsUs() > 0;
    }

    /** Only the top hold before a commit and the one after it matter, so it is enough to keep any two of them, or fewer. */
    private static Stream<List<RecordedOp>> waysToHaveEnded(List<RecordedOp> timed) {
        return Stream.concat(
                Stream.of(timed), timed.stream().flatMap(one -> timed.stream().map(other -> timed.stream()
                        .filter(hold -> !hold.equals(one) && !hold.equals(other))
                        .toList())));
    }

    private static @Nullable Tuple value(@Nullable Tuple base, List<RecordedOp> holds, List<RecordedOp> ended) {
        return holds.stream()
                .filter(hold -> !ended.contains(hold))
                .reduce((older, newer) ->
                        HoldStack.priority(newer).compareTo(HoldStack.priority(older)) <= 0 ? newer : older)
                .map(RecordedOp::tuple)
                .orElse(base);
    }

    /** One output's base value and holds, oldest first. */
    private final class Played {
        private final RecordedOp output;
        private final HoldStack holds = new HoldStack();
        private final Map<RecordedOp, Long> endedUs = new HashMap<>();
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
                    if (isTimed(op)) {
                        endedUs.put(op, surelyEndedUs(commit, op));
                    }
                    continue;
                }
                base = op.tuple();
                if (sources.priority(commit) == Priority.SAFETY) {
                    holds.all().removeIf(hold -> HoldStack.priority(hold.op()) != Priority.SAFETY);
                }
            }
            return !writes.isEmpty();
        }

        /** A part tells when its device took a brief hold. Its shard must hear of that too, which a fault can put off. */
        private long surelyEndedUs(Commit commit, RecordedOp op) {
            long lastsUs = requireNonNull(op.claim()).lastsUs();
            CommittedPart part = history.part(commit.attempt().txn(), op.bag());
            if (op.isOwed() || part == null || !part.applied()) {
                return Spans.FOREVER_US;
            }
            long heardUs =
                    history.outages().preventing(List.of(part.device())).firstGapUs(part.appliedUs(), HEARD_WITHIN_US);
            return heardUs + HEARD_WITHIN_US + lastsUs + history.slackUs();
        }

        /** Those that may still be in force. A long hold stays until the commit that ends it. */
        List<RecordedOp> holdsAt(long atUs) {
            holds.all().removeIf(hold -> hold.isBrief() && requireNonNull(endedUs.get(hold.op())) < atUs);
            return holds.all().stream().map(HoldStack.Hold::op).toList();
        }
    }
}
