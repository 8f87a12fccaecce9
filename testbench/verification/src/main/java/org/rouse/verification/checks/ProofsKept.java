package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.ProofCourse;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * A stage with a proof commits in one follow-up that reads its sensors, in time, and before anything overtakes its wait. Otherwise the
 * wait fails once, for a cause, with an alarm. The other checks judge that follow-up's reads, and {@link ThenOrder} both courses' writes.
 */
final class ProofsKept {
    private static final long NOTICED_WITHIN_US = Times.SECOND_US;

    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final Map<String, Long> failuresBySensor = new HashMap<>();

    private ProofsKept(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
    }

    static void check(History history, Findings findings) {
        ProofsKept check = new ProofsKept(history, findings);
        history.commits().stream().filter(commit -> commit.promisedOps() > 0).forEach(check::follow);
        WaitsForProofs.check(history, findings);
    }

    private void follow(Commit commit) {
        ProofCourse course = commit.course();
        Attempt failure = course.failures().isEmpty() ? null : course.failures().get(0);
        if (course.failures().size() > 1) {
            findings.add(
                    "one wait failed twice", commit.attempt(), course.failures().get(1));
        }
        Commit last = commit;
        for (int stage :
                course.proofs().stream().map(RecordedOp::stage).distinct().toList()) {
            Commit passed = course.followUp(stage);
            if (passed == null) {
                judgeFailure(commit, stage, last, failure);
                return;
            }
            judgePass(commit, passed, last);
            last = passed;
        }
        if (failure != null) {
            findings.add("a way out was taken although no proof was awaited", commit.attempt(), failure);
        }
    }

    private void judgePass(Commit commit, Commit passed, Commit last) {
        for (RecordedOp proof : commit.course().proofs()) {
            if (proof.stage() == passed.stage()
                    && passed.ops().stream()
                            .noneMatch(read -> read.verb() == RecordedOp.Verb.RD
                                    && read.bag().equals(proof.bag())
                                    && Objects.equals(read.pattern(), proof.pattern()))) {
                findings.add(
                        "a stage ran without reading its proof on " + proof.bag(), commit.attempt(), passed.attempt());
            }
        }
        if (commit.followUps().stream()
                        .filter(each -> each.stage() == passed.stage())
                        .count()
                > 1) {
            findings.add("a stage with a proof ran in pieces", commit.attempt(), passed.attempt());
        }
        if (ledUs(last.decidedUs(), history.proposedUs(passed))
                > withinUs(commit, passed.stage()) + history.slackUs()) {
            findings.add("a stage ran after the time for its proof", commit.attempt(), passed.attempt());
        }
        Commit overtaker = overtaker(commit, passed.stage(), last, true);
        if (overtaker != null && history.surelyBefore(overtaker, passed)) {
            findings.add(
                    "a stage ran after its wait was overtaken",
                    commit.attempt(),
                    overtaker.attempt(),
                    passed.attempt());
        }
    }

    private void judgeFailure(Commit commit, int stage, Commit last, @Nullable Attempt failure) {
        long overtakenUs = decidedUs(overtaker(commit, stage, last, true));
        long perhapsOvertakenUs =
                Math.min(decidedUs(overtaker(commit, stage, commit, false)), firstLapseUs(commit, stage));
        long withinUs = withinUs(commit, stage);
        long endedUs = failure == null ? history.endUs() : failure.decidedUs();
        long spareUs = NOTICED_WITHIN_US + history.slackUs();
        if (ledUs(last.decidedUs(), endedUs) > withinUs + spareUs || ledUs(overtakenUs, endedUs) > spareUs) {
            findings.add("a wait for a proof went on after it was over", commit.attempt());
        }
        if (failure == null) {
            return;
        }
        if (requireNonNull(failure.follows()).number() != stage
                || endedUs + history.slackUs() < Math.min(history.proposedUs(last) + withinUs, perhapsOvertakenUs)) {
            findings.add("a proof was given up with no cause", commit.attempt(), failure);
        }
        commit.followUps().stream()
                .filter(followUp ->
                        followUp.stage() < Proofs.WAY_OUT && followUp.decidedUs() > endedUs + history.slackUs())
                .forEach(late -> findings.add("a stage ran after its way out was taken", failure, late.attempt()));
        String sensor = String.valueOf(failure.bag());
        KnownAlarms alarms = new KnownAlarms(history);
        if (alarms.answered(commit.home())
                && failuresBySensor.merge(sensor, 1L, Long::sum) > alarms.raisings(ProofCourse.UNPROVEN, sensor)) {
            findings.add("a failed proof raised no alarm", failure);
        }
    }

    /** The earliest that one of the commit's own timed holds above the proof can end: in its time, or with a fault of its device. */
    private long firstLapseUs(Commit commit, int stage) {
        long fromUs = history.proposedUs(commit);
        long firstUs = Spans.FOREVER_US;
        for (RecordedOp op : commit.attempt().ops()) {
            long lastsUs = op.claim() == null ? 0 : op.claim().lastsUs();
            if (lastsUs > 0 && op.writtenStage() < stage) {
                DeviceHistory device = requireNonNull(history.device(op.bag()));
                boolean isDisturbed =
                        history.outages().preventing(List.of(device)).touches(fromUs, fromUs + lastsUs);
                firstUs = Math.min(firstUs, isDisturbed ? fromUs : fromUs + lastsUs);
            }
        }
        return firstUs;
    }

    private boolean endsAsASafetyPut(Commit commit, RecordedOp op, RecordedOp hold) {
        return op.verb() == RecordedOp.Verb.PUT
                && hold.verb() == RecordedOp.Verb.HOLD
                && ReplayedPlant.shareAnOutput(op, hold)
                && !Objects.equals(op.tuple(), hold.tuple())
                && HoldStack.priority(hold) != Priority.SAFETY
                && sources.priority(commit) == Priority.SAFETY;
    }

    /** How much of that time the shards surely had leaders. */
    private long ledUs(long fromUs, long toUs) {
        return fromUs >= toUs ? 0 : toUs - fromUs - history.outages().ofShards().totalUs(fromUs, toUs);
    }

    private long withinUs(Commit commit, int stage) {
        return sources.of(commit).stream()
                .flatMap(source -> source.lines().stream())
                .mapToLong(line ->
                        line instanceof Line.Proof proof && proof.stage() == stage ? Times.micros(proof.within()) : 0)
                .max()
                .orElse(0);
    }

    private static long decidedUs(@Nullable Commit commit) {
        return commit == null ? Spans.FOREVER_US : commit.decidedUs();
    }

    /** The first commit that ends the wait for the stage's proof, or that may have. */
    private @Nullable Commit overtaker(Commit commit, int stage, Commit since, boolean surely) {
        return Stream.concat(
                        Stream.ofNullable(replacer(commit)),
                        new CoveredProofs(history)
                                .of(commit, stage, since).stream()
                                        .filter(change -> change.isSure() || !surely)
                                        .map(CoveredProofs.Change::by))
                .min(Comparator.comparingInt(Commit::index))
                .orElse(null);
    }

    /** The first later commit that takes the place of one of the commit's commands with another. */
    private @Nullable Commit replacer(Commit commit) {
        ReplayedPlant plant = new ReplayedPlant(history);
        List<RecordedOp> own = commit.attempt().ops().stream()
                .filter(op ->
                        !Proofs.isWayOut(op.stage()) && !op.preempts() && (plant.isCommand(op) || op.claim() != null))
                .toList();
        boolean isSafety = sources.priority(commit) == Priority.SAFETY;
        return history.commits().subList(commit.index() + 1, history.commits().size()).stream()
                .filter(other -> other.attempt().follows() == null
                        ? sources.priority(other) != null
                        : Proofs.isWayOut(other.stage())
                                && !other.origin().equals(commit)
                                && !(isSafety && sources.isBelowSafety(other)))
                .filter(other -> other.attempt().ops().stream()
                        .filter(op -> op.writes() && !Proofs.isWayOut(op.stage()))
                        .anyMatch(op -> own.stream()
                                .anyMatch(mine -> ReplayedPlant.shareAPlace(op, mine)
                                        ? !Objects.equals(op.tuple(), mine.tuple())
                                        : endsAsASafetyPut(other, op, mine))))
                .findFirst()
                .orElse(null);
    }
}
