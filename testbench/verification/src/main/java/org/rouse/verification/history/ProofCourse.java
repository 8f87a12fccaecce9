package org.rouse.verification.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Proofs;

/** What the record says became of a commit's proofs. A commit with none has one course, which nothing awaits or gives up. */
public final class ProofCourse {
    /** The reason of the follow-up that takes a way out, and the kind of its alarm. */
    public static final String UNPROVEN = "unproven";

    private final Commit commit;
    private final List<RecordedOp> proofs;
    private final List<Attempt> failures = new ArrayList<>(0);

    ProofCourse(Commit commit) {
        this.commit = commit;
        proofs = commit.attempt().ops().stream()
                .filter(op -> op.stage() > 0 && !op.writes())
                .toList();
    }

    /** In the order of their stages. Each has a pattern and no tuple. */
    public List<RecordedOp> proofs() {
        return proofs;
    }

    /** The follow-ups that aborted with {@code unproven}. */
    public List<Attempt> failures() {
        return failures;
    }

    /** The follow-up that carried out this stage, or null. */
    public @Nullable Commit followUp(int stage) {
        return commit.followUps().stream()
                .filter(followUp -> followUp.stage() == stage)
                .findFirst()
                .orElse(null);
    }

    /** When the stage's course was chosen: the commit's own time if no proof stands above it, and never if it was not. */
    public long chosenUs(int stage) {
        if (Proofs.isWayOut(stage)) {
            return failedUs();
        }
        return proofs.stream()
                .filter(proof -> proof.stage() <= stage)
                .mapToLong(proof -> passedUs(proof.stage()))
                .reduce(commit.decidedUs(), Math::max);
    }

    /** Whether it is a way out, or has a proof at or above it. */
    public boolean awaitsAProof(int stage) {
        return Proofs.isWayOut(stage) || proofs.stream().anyMatch(proof -> proof.stage() <= stage);
    }

    public boolean isChosen(int stage) {
        return chosenUs(stage) < Spans.FOREVER_US;
    }

    /** When whatever the stage still owed was given up for the other course, or never. */
    public long givenUpUs(int stage) {
        return Proofs.isWayOut(stage) ? passedUs(proofs.get(proofs.size() - 1).stage()) : failedUs();
    }

    private long failedUs() {
        return failures.isEmpty() ? Spans.FOREVER_US : failures.get(0).decidedUs();
    }

    private long passedUs(int stage) {
        Commit followUp = followUp(stage);
        return followUp == null ? Spans.FOREVER_US : followUp.decidedUs();
    }
}
