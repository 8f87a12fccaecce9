package org.rouse.verification.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Proofs;

/** A committed transaction, and its parts on devices. */
public final class Commit {
    private final Attempt attempt;
    private final int index;
    private final String home;
    private final List<RecordedOp> ops;
    private final int promisedOps;
    private final Set<String> withheld;
    private final List<Commit> followUps = new ArrayList<>(0);
    private final List<CommittedPart> parts = new ArrayList<>(0);
    private Commit origin = this;
    private final @Nullable ProofCourse course;

    Commit(Attempt attempt, int index, String home, Set<String> withheld) {
        this.withheld = withheld;
        this.attempt = attempt;
        this.index = index;
        this.home = home;
        promisedOps = (int) attempt.ops().stream()
                .filter(op -> op.stage() > 0 && !op.isOwed())
                .count();
        ops = promisedOps == 0 && withheld.isEmpty() && !leavesOut()
                ? attempt.ops()
                : attempt.ops().stream()
                        .filter(op -> op.stage() == 0 && (attempt.follows() == null || !withheld.contains(op.bag())))
                        .toList();
        course = promisedOps == 0 ? null : new ProofCourse(this);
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
        return promisedOps;
    }

    /** The devices whose commands the cluster says it withheld. Those are only promised, but all else that it does there is among its {@link #ops}. */
    public Set<String> withheld() {
        return withheld;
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
        if (!isDelivery()) {
            promiser.followUps.add(this);
        }
    }

    /** Whether it has left a command out in its turn. */
    public boolean leavesOut() {
        return attempt.ops().stream().anyMatch(RecordedOp::isOwed);
    }

    /** Whether it delivers what was left out. It then has an origin, but is not among that one's follow-ups. */
    public boolean isDelivery() {
        return attempt.follows() != null && attempt.follows().isDelivery();
    }

    /** How often {@code then} stands above the lines that it carries out or delivers. */
    public int writtenStage() {
        return stage() % RecordedOp.TO_OTHER_SITE;
    }

    /** Of a commit that {@linkplain #promisedOps promises} something. */
    public ProofCourse course() {
        return requireNonNull(course);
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
        return (withheld.isEmpty() || attempt.follows() == null)
                && !leavesOut()
                && followUps.stream()
                                .flatMap(followUp -> followUp.ops.stream())
                                .filter(op -> !op.preempts())
                                .count()
                        == attempt.ops().stream()
                                .filter(op -> op.stage() > 0 && !Proofs.isWayOut(op.stage()))
                                .count()
                && (course == null || course.failures().isEmpty())
                && partsOfAllStages().stream().allMatch(part -> part.applied() && !part.cameTooLate());
    }

    public List<CommittedPart> parts() {
        return parts;
    }
}
