package org.rouse.verification.history;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;

/** A committed transaction, and its parts on devices. */
public final class Commit {
    private final Attempt attempt;
    private final int index;
    private final String home;
    private final List<RecordedOp> ops;
    private final List<Commit> followUps = new ArrayList<>(0);
    private final List<CommittedPart> parts = new ArrayList<>(0);
    private Commit origin = this;

    Commit(Attempt attempt, int index, String home) {
        this.attempt = attempt;
        this.index = index;
        this.home = home;
        this.ops = attempt.ops().stream().allMatch(op -> op.stage() == 0)
                ? attempt.ops()
                : attempt.ops().stream().filter(op -> op.stage() == 0).toList();
    }

    public Attempt attempt() {
        return attempt;
    }

    /** Its place among all commits, by the time of decision. */
    public int index() {
        return index;
    }

    public String home() {
        return home;
    }

    public long decidedUs() {
        return attempt.decidedUs();
    }

    /** No later than its decision, although the leader's wall clock may have jumped. */
    public long begunUs() {
        return Math.min(attempt.begunUs(), attempt.decidedUs());
    }

    /** Those that it carries out itself. What stands after {@code then} is left to its follow-ups. */
    public List<RecordedOp> ops() {
        return ops;
    }

    public int promisedOps() {
        return attempt.ops().size() - ops.size();
    }

    /** The commit whose stage a follow-up carries out. Any other commit is its own origin. */
    public Commit origin() {
        return origin;
    }

    /** The stage that a follow-up carries out, or else zero. */
    public int stage() {
        return attempt.follows() == null ? 0 : attempt.follows().number();
    }

    void follow(Commit promiser) {
        origin = promiser;
        promiser.followUps.add(this);
    }

    public List<Commit> followUps() {
        return followUps;
    }

    /** Its parts, and those of its follow-ups. */
    public List<CommittedPart> partsOfAllStages() {
        return followUps.isEmpty()
                ? parts
                : Stream.concat(parts.stream(), followUps.stream().flatMap(followUp -> followUp.parts.stream()))
                        .toList();
    }

    /** Whether all that it decided was applied, none of it being superseded. */
    public boolean isFullyApplied() {
        return followUps.stream()
                                .flatMap(followUp -> followUp.ops.stream())
                                .filter(op -> !op.preempts())
                                .count()
                        == promisedOps()
                && partsOfAllStages().stream().allMatch(part -> part.applied() && !part.cameTooLate());
    }

    public List<CommittedPart> parts() {
        return parts;
    }
}
