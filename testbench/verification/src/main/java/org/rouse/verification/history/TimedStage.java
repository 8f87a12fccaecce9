package org.rouse.verification.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Proofs;

/**
 * A stage of a commit that has a timed hold, and the parts that have carried it out.
 *
 * @param holds its timed holds, as they were decided
 * @param earliestUs its start is no earlier: its devices had voted by then, and those of the stages before had acted or been left behind
 * @param latestUs nor later: the first of its parts had been decided
 */
public record TimedStage(
        Commit commit, List<RecordedOp> holds, List<CommittedPart> parts, long earliestUs, long latestUs) {
    /** Those of a commit that is not itself a follow-up. A stage of which nothing has been decided is left out. */
    static List<TimedStage> of(Commit commit, Absences absences) {
        List<RecordedOp> holds =
                commit.attempt().ops().stream().filter(TimedStage::isTimed).toList();
        if (holds.isEmpty() || commit.attempt().follows() != null) {
            return List.of();
        }
        long earliestUs = commit.parts().stream()
                .filter(CommittedPart::writes)
                .flatMap(part -> Stream.ofNullable(part.lock()))
                .mapToLong(lock -> lock.taken().atUs())
                .max()
                .orElseGet(commit::begunUs);
        List<TimedStage> stages = new ArrayList<>();
        int last = holds.stream().mapToInt(RecordedOp::writtenStage).max().orElseThrow();
        for (int number = 0; number <= last; number++) {
            int stage = number;
            if (stage == Proofs.WAY_OUT) {
                // A way out begins when the proof's time is up, however far the stages before that have got.
                earliestUs = commit.course().failures().stream()
                        .mapToLong(Attempt::begunUs)
                        .min()
                        .orElse(earliestUs);
            }
            List<Commit> deciders = Stream.concat(Stream.of(commit), commit.followUps().stream())
                    .filter(each -> stageOf(each.attempt()) == stage)
                    .toList();
            List<CommittedPart> parts = deciders.stream()
                    .flatMap(each -> each.parts().stream())
                    .filter(CommittedPart::writes)
                    .toList();
            List<RecordedOp> own =
                    holds.stream().filter(hold -> hold.writtenStage() == stage).toList();
            if (!own.isEmpty() && !deciders.isEmpty()) {
                stages.add(new TimedStage(
                        commit, own, parts, earliestUs, deciders.get(0).decidedUs()));
            }
            for (CommittedPart part : parts) {
                earliestUs = part.applied() && part.restore() == null
                        ? Math.max(earliestUs, absences.passedUs(part.ops(), part.commit(), part.appliedUs()))
                        : earliestUs;
            }
        }
        return stages;
    }

    public static boolean isTimed(RecordedOp op) {
        return op.verb() == RecordedOp.Verb.HOLD && requireNonNull(op.claim()).lastsUs() > 0;
    }

    /** Whether its timed holds are on several outputs, and so count from its start. */
    public boolean isShared() {
        return holds.stream().anyMatch(hold -> !isOnOneOutput(hold, holds.get(0)));
    }

    public boolean holdsTheOutputOf(RecordedOp op) {
        return holds.stream().anyMatch(hold -> isOnOneOutput(hold, op));
    }

    public long shortestUs() {
        return holds.stream()
                .mapToLong(hold -> requireNonNull(hold.claim()).lastsUs())
                .min()
                .orElseThrow();
    }

    private static boolean isOnOneOutput(RecordedOp one, RecordedOp other) {
        return one.bag().equals(other.bag())
                && DeviceHistory.point(one.tuple()).equals(DeviceHistory.point(other.tuple()));
    }

    private static int stageOf(Attempt attempt) {
        Attempt.Stage follows = attempt.follows();
        return follows == null || follows.number() == RecordedOp.TO_OTHER_SITE ? 0 : follows.number();
    }
}
