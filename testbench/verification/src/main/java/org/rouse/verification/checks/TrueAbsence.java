package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.TimedStage;
import org.rouse.verification.history.Times;
import org.rouse.verification.history.Troubles;

/**
 * A device is left out only for a trouble that it really had, and only if all its lines or an operator allow that. It counts as absent
 * only for a short time after, and meanwhile vetoes nothing that says {@code if able}.
 */
final class TrueAbsence {
    /** How long a device that is well and within reach may go on counting as absent. */
    static final long RETURN_US = 10 * Times.SECOND_US;

    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final Troubles troubles;

    private TrueAbsence(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
        troubles = new Troubles(history);
    }

    static void check(History history, Findings findings) {
        TrueAbsence check = new TrueAbsence(history, findings);
        for (Commit commit : history.commits()) {
            commit.attempt().ops().stream().filter(op -> op.leftOut() != null).forEach(op -> {
                check.judgeCause(commit, op);
                check.judgeConsent(commit, op);
            });
        }
        history.record().transactions().forEach(check::judgeVeto);
    }

    private void judgeCause(Commit commit, RecordedOp op) {
        DeviceHistory device = requireNonNull(history.device(op.bag()));
        long causeUs = troubles.causeOf(device, requireNonNull(op.leftOut())).spans().stream()
                .filter(span -> span.fromUs() <= commit.decidedUs() + history.slackUs())
                .mapToLong(Spans.Span::toUs)
                .max()
                .orElse(-Spans.FOREVER_US);
        if (troubles.unheard(device).longestGapUs(causeUs, commit.begunUs()) > RETURN_US) {
            findings.add(op.bag() + " was left out as " + op.leftOut() + ", and that was not so", commit.attempt());
            return;
        }
        history.absences().of(op.bag()).spans().stream()
                .filter(away -> away.fromUs() <= commit.decidedUs() && away.toUs() >= commit.decidedUs())
                .filter(away ->
                        troubles.of(device).longestGapUs(commit.decidedUs(), Math.min(away.toUs(), history.endUs()))
                                > RETURN_US)
                .forEach(away ->
                        findings.add(op.bag() + " went on counting as absent long after its return", commit.attempt()));
    }

    private void judgeConsent(Commit commit, RecordedOp op) {
        boolean isWaived =
                troubles.perhapsWaived(op.bag()).touches(commit.origin().begunUs(), commit.decidedUs());
        boolean isRidOfTimedHolds = isWaived && isRidOfTimedHolds(commit, op.bag());
        List<List<Line>> texts = sources.linesOn(op.bag(), commit.attempt());
        if (!texts.isEmpty()
                && texts.stream().noneMatch(lines -> lines.stream()
                        .allMatch(line -> line.ifAble()
                                || (isWaived
                                        && line instanceof Line.Put put
                                        && (put.lasts().isZero() || isRidOfTimedHolds))))) {
            findings.add(op.bag() + " was left out, although one of its lines needed it", commit.attempt());
        }
    }

    /** Whether the stage's timed holds on the device had been superseded by then. {@link ThenOrder} judges whether that was right. */
    private boolean isRidOfTimedHolds(Commit commit, String device) {
        Attempt.Stage stage = commit.attempt().follows();
        return stage != null
                && history.record().transactions().stream()
                        .anyMatch(attempt -> stage.equals(attempt.follows())
                                && "superseded".equals(attempt.reason())
                                && device.equals(attempt.bag())
                                && attempt.decidedUs() <= commit.decidedUs())
                && commit.origin().followUps().stream()
                        .filter(followUp -> stage.equals(followUp.attempt().follows()))
                        .flatMap(followUp -> followUp.attempt().ops().stream())
                        .noneMatch(op -> op.bag().equals(device) && TimedStage.isTimed(op))
                && commit.origin().attempt().ops().stream()
                        .filter(op -> op.stage() == stage.number() && op.bag().equals(device) && TimedStage.isTimed(op))
                        .allMatch(hold -> wasReplaced(hold, commit));
    }

    /** A record of {@code superseded} names no line, so it may be of another on that device. */
    private boolean wasReplaced(RecordedOp hold, Commit followUp) {
        Commit origin = followUp.origin();
        return history.commits().stream()
                .filter(other -> !other.origin().equals(origin)
                        && !history.surelyBefore(other.origin(), origin)
                        && !history.surelyBefore(followUp, other))
                .anyMatch(other -> other.attempt().ops().stream()
                        .anyMatch(op -> ReplayedPlant.shareAPlace(op, hold)
                                || (op.verb() == RecordedOp.Verb.PUT
                                        && sources.priority(other) == Priority.SAFETY
                                        && ReplayedPlant.shareAnOutput(op, hold))));
    }

    /** {@link ThenOrder} judges how long a follow-up waits. */
    private void judgeVeto(Attempt attempt) {
        String bag = attempt.bag();
        if (bag == null
                || attempt.follows() != null
                || !history.absences().of(bag).covers(attempt.begunUs() - Times.SECOND_US, attempt.decidedUs())
                || troubles.ofCoordinators().touches(attempt.begunUs(), attempt.decidedUs())
                || !("unreachable".equals(attempt.reason())
                        || ("nok".equals(attempt.reason()) && !mayBeGuarded(bag, attempt)))) {
            return;
        }
        List<List<Line>> texts = sources.linesOn(bag, attempt);
        if (!texts.isEmpty()
                && texts.stream()
                        .allMatch(lines -> !lines.isEmpty() && lines.stream().allMatch(Line::ifAble))) {
            findings.add(bag + " was absent, and still stopped lines that say if able", attempt);
        }
    }

    /** Whether an interlock, a hold or a {@code safety} command may have refused the attempt in the device's name. */
    private boolean mayBeGuarded(String device, Attempt attempt) {
        return history.scenario().site().interlocks().stream()
                        .anyMatch(interlock -> interlock.devices().contains(device))
                || history.record().transactions().stream()
                        .filter(other -> other.begunUs() <= attempt.decidedUs())
                        .anyMatch(other -> sources.linesOn(device, other).stream()
                                .flatMap(List::stream)
                                .anyMatch(line -> sources.priority(other) == Priority.SAFETY
                                        || (line instanceof Line.Put put && put.write() == Line.Write.HOLD)));
    }
}
