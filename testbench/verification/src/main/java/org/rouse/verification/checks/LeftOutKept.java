package org.rouse.verification.checks;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** A command is left out only if it may be and its device is absent. It is then delivered once, unless a newer one has replaced it. */
final class LeftOutKept {
    private static final long PATIENCE_US = 60 * Times.SECOND_US;

    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final ReplayedPlant plant;
    private final LeftOutTold told;

    private LeftOutKept(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
        plant = new ReplayedPlant(history);
        told = new LeftOutTold(history, findings);
    }

    static void check(History history, Findings findings) {
        LeftOutKept check = new LeftOutKept(history, findings);
        for (Commit commit : history.commits()) {
            for (RecordedOp op : commit.attempt().ops()) {
                if (op.leftOut() != null) {
                    check.judgeLeaving(commit, op);
                }
                if ((op.leftOut() != null || op.ifAble()) && !check.mayBeLeftOut(commit, op)) {
                    findings.add(op.bag() + " could be left out, and nobody had allowed that", commit.attempt());
                }
                if (op.isOwed() && ReplayedPlant.isLastWord(commit.attempt().ops(), op)) {
                    check.judgeFate(commit, op);
                }
            }
            if (commit.isDelivery()) {
                check.judgeDelivery(commit);
            }
        }
        check.told.judgeIdleAlarms();
    }

    private void judgeLeaving(Commit commit, RecordedOp op) {
        long fromUs = commit.begunUs() - Times.SECOND_US;
        long toUs = commit.decidedUs() + Times.SECOND_US;
        if (!history.absences().of(op.bag()).touches(fromUs, toUs)) {
            findings.add(op.bag() + " was left out, and was not absent", commit.attempt());
        }
    }

    /** An op that is left out needs the word of each line on its device in its stage. The other checks trust an op that claims its own. */
    private boolean mayBeLeftOut(Commit commit, RecordedOp op) {
        int stage = commit.attempt().follows() == null ? op.writtenStage() : commit.writtenStage();
        return history.absences()
                        .waived(op.bag())
                        .touches(commit.origin().begunUs() - Times.SECOND_US, commit.decidedUs() + Times.SECOND_US)
                || sources.of(commit.origin()).stream().anyMatch(source -> {
                    List<Line> own = source.lines().stream()
                            .filter(line -> op.bag().equals(line.bag()) && line.stage() == stage)
                            .toList();
                    return own.stream().anyMatch(Line::ifAble)
                            && (op.leftOut() == null || own.stream().allMatch(Line::ifAble));
                });
    }

    private void judgeDelivery(Commit delivery) {
        for (RecordedOp op : delivery.ops()) {
            boolean wasOwed = history.commits().stream()
                    .filter(commit -> commit.origin().equals(delivery.origin()))
                    .anyMatch(commit -> commit.attempt().ops().stream()
                            .anyMatch(owed -> owed.isOwed() && delivers(delivery, op, commit, owed)));
            if (!wasOwed && !op.preempts()) {
                findings.add(op.bag() + " was given what no commit had left out", delivery.attempt());
            }
        }
    }

    private void judgeFate(Commit commit, RecordedOp owed) {
        List<Commit> deliveries = history.commits().stream()
                .filter(other -> other.ops().stream().anyMatch(op -> delivers(other, op, commit, owed)))
                .toList();
        Commit newer = history.commits().stream()
                .filter(other -> isNewer(other, commit))
                .filter(other -> other.attempt().ops().stream().anyMatch(op -> replaces(other, op, commit, owed)))
                .findFirst()
                .orElse(null);
        told.judge(
                commit,
                owed,
                deliveries.isEmpty() ? null : deliveries.get(0),
                Stream.of(newer, ownRule(commit, owed))
                        .filter(Objects::nonNull)
                        .min(comparingInt(Commit::index))
                        .orElse(null));
        if (deliveries.size() > 1) {
            findings.add(
                    owed.bag() + " was given a left-out command twice",
                    commit.attempt(),
                    deliveries.get(1).attempt());
        } else if (!deliveries.isEmpty() && newer != null && history.surelyBefore(newer, deliveries.get(0))) {
            findings.add(
                    "a left-out command undid a newer one on " + owed.bag(),
                    commit.attempt(),
                    newer.attempt(),
                    deliveries.get(0).attempt());
        } else if (deliveries.isEmpty()
                && newer == null
                && ownRule(commit, owed) == null
                && hadItsChance(commit, owed)) {
            findings.add("a left-out command to " + owed.bag() + " was lost", commit.attempt());
        }
    }

    private boolean isNewer(Commit other, Commit commit) {
        return other.origin().equals(commit.origin())
                ? other.writtenStage() > commit.writtenStage()
                : other.origin().index() > commit.origin().index()
                        && !Owners.TIME_IS_UP.equals(other.attempt().rule());
    }

    /** The same value leaves a {@code safety} put to be delivered for its latch, and a command that waits after {@code then} in its place. */
    private boolean replaces(Commit other, RecordedOp op, Commit commit, RecordedOp owed) {
        if ((op.stage() > 0 && !op.isOwed()) || !op.writes() || !ReplayedPlant.shareAnOutput(op, owed)) {
            return false;
        }
        boolean isSameValue = Objects.equals(op.tuple(), owed.tuple());
        if (ReplayedPlant.shareAPlace(op, owed)) {
            boolean latches = owed.verb() == RecordedOp.Verb.PUT && sources.priority(commit) == Priority.SAFETY;
            return !isSameValue || !(latches || (op.isOwed() && other.index() < commit.index()));
        }
        return other.index() > commit.index()
                && op.verb() == RecordedOp.Verb.PUT
                && sources.priority(other) == Priority.SAFETY
                && owed.verb() == RecordedOp.Verb.HOLD
                && HoldStack.priority(owed) != Priority.SAFETY;
    }

    /** A {@code safety} put is replaced by its own source's next one, whatever the value. */
    private @Nullable Commit ownRule(Commit commit, RecordedOp owed) {
        return history.commits().stream()
                .filter(other -> isNewer(other, commit) && sources.priority(other) == Priority.SAFETY)
                .filter(other -> Objects.equals(
                        other.origin().attempt().rule(),
                        commit.origin().attempt().rule()))
                .filter(other -> other.attempt().ops().stream()
                        .anyMatch(op -> (op.isOwed() || op.stage() == 0) && ReplayedPlant.shareAPlace(op, owed)))
                .findFirst()
                .orElse(null);
    }

    /** Only an interlock can keep it back from a device that has returned, and each attempt that one stops is on record. */
    private boolean hadItsChance(Commit commit, RecordedOp owed) {
        DeviceHistory device = requireNonNull(history.device(owed.bag()));
        Spans away = history.outages()
                .preventing(List.of(device))
                .union(history.absences().of(owed.bag()));
        long fromUs = commit.decidedUs();
        for (Attempt attempt : history.record().transactions()) {
            Attempt.Stage follows = attempt.follows();
            if (follows != null
                    && follows.isDelivery()
                    && "nok".equals(attempt.reason())
                    && history.scenario().site().interlocks().stream()
                            .anyMatch(interlock -> interlock.devices().contains(owed.bag())
                                    && interlock.devices().contains(attempt.bag()))) {
                fromUs = Math.max(
                        fromUs, Math.min(attempt.decidedUs(), plant.lastHinderedUs(owed, fromUs, history.endUs())));
            }
        }
        return away.longestGapUs(fromUs, history.endUs()) > PATIENCE_US;
    }

    private static boolean delivers(Commit delivery, RecordedOp op, Commit commit, RecordedOp owed) {
        return delivery.isDelivery()
                && delivery.origin().equals(commit.origin())
                && delivery.writtenStage() == commit.writtenStage()
                && op.verb() == owed.verb()
                && op.bag().equals(owed.bag())
                && Objects.equals(op.tuple(), owed.tuple())
                && Objects.equals(op.claim(), owed.claim());
    }
}
