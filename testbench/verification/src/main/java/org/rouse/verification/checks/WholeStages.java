package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.History;

/**
 * A stage that a hold or an interlock stops, stops whole: in every bag and building. Nothing below {@code safety} takes the place of a
 * {@code safety} stage. No stage runs as if a superseded one before it had been applied. {@link ThenOrder} judges the order of the rest.
 */
final class WholeStages {
    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final ReplayedPlant plant;
    private final DroppedParts dropped;
    private final List<Commit> leavers;

    private WholeStages(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
        plant = new ReplayedPlant(history);
        dropped = new DroppedParts(history);
        leavers = history.commits().stream().filter(Commit::leavesOut).toList();
    }

    static void check(History history, Findings findings) {
        WholeStages check = new WholeStages(history, findings);
        history.commits().stream().filter(commit -> commit.promisedOps() > 0).forEach(check::follow);
    }

    private void follow(Commit origin) {
        List<RecordedOp> ops = origin.attempt().ops();
        for (RecordedOp promised : ops) {
            if (promised.stage() == 0
                    || wasLeftOut(origin, promised)
                    || promised.preempts()
                    || !(plant.isCommand(promised) || promised.claim() != null)
                    || !ReplayedPlant.isLastWord(ops, promised)) {
                continue;
            }
            BagHistory.Use settler = settler(origin, promised);
            boolean isSuperseded = settler != null
                    && !settler.commit().origin().equals(origin)
                    && settler.commit().decidedUs() < origin.course().givenUpUs(promised.stage());
            if (isSuperseded
                    && sources.priority(origin) == Priority.SAFETY
                    && sources.isBelowSafety(requireNonNull(settler).commit())) {
                findings.add(
                        "a safety stage on " + promised.bag() + " was superseded from below safety",
                        origin.attempt(),
                        settler.commit().attempt());
            }
            for (Commit followUp : origin.followUps()) {
                boolean isOwed = settler == null || history.surelyBefore(followUp, settler.commit());
                if (followUp.stage() == promised.stage()
                        && isOwed
                        && !followUp.withheld().contains(promised.bag())) {
                    judgeLeftOut(promised, followUp);
                } else if (followUp.stage() > promised.stage()
                        && followUp.stage() != RecordedOp.TO_OTHER_SITE
                        && Proofs.isWayOut(followUp.stage()) == Proofs.isWayOut(promised.stage())
                        && isSuperseded) {
                    judgeLater(promised, requireNonNull(settler), followUp);
                }
            }
        }
    }

    /** A newer command supersedes even if it is left out, and so reaches the device late or never. */
    private BagHistory.@Nullable Use settler(Commit origin, RecordedOp promised) {
        BagHistory.Use settler = plant.settler(origin, promised);
        int until =
                settler == null ? history.commits().size() : settler.commit().index();
        return leavers.stream()
                .filter(other -> other.index() >= origin.index() && other.index() < until)
                .filter(other -> history.surelyBefore(origin, other.origin()))
                .flatMap(other -> other.attempt().ops().stream().map(op -> new BagHistory.Use(other, op)))
                .filter(use -> sources.leavesOutAgainst(use, promised))
                .findFirst()
                .orElse(settler);
    }

    /** {@link LeftOutKept} judges such a command. */
    private static boolean wasLeftOut(Commit origin, RecordedOp promised) {
        return promised.isOwed()
                || origin.followUps().stream()
                        .filter(followUp -> followUp.stage() == promised.stage())
                        .flatMap(followUp -> followUp.attempt().ops().stream())
                        .anyMatch(op -> op.isOwed() && op.bag().equals(promised.bag()));
    }

    /** Some of a stage went ahead without this op, as it may if the op's device is merely dead. */
    private void judgeLeftOut(RecordedOp promised, Commit followUp) {
        Commit origin = followUp.origin();
        Priority priority = sources.priority(origin);
        if (priority == null || !plant.isCommand(promised) || isBeneathOwnHold(origin, promised)) {
            return;
        }
        plant.holdAgainst(promised, priority, followUp)
                .filter(hold -> sources.of(origin).stream()
                        .noneMatch(source -> source.isUnderHolds(origin, promised.stage(), promised)))
                .map(hold -> "a hold at " + hold.tuple())
                .or(() -> plant.interlockAgainst(promised, followUp)
                        .map(interlock -> "the interlock " + interlock.name()))
                .ifPresent(obstacle -> findings.add(
                        "some of a stage went ahead while " + obstacle + " stopped its command to " + promised.bag(),
                        origin.attempt(),
                        followUp.attempt()));
    }

    /** Whether it is a put whose transaction keeps a hold with no time on that output, and so does not mean it to act. */
    private static boolean isBeneathOwnHold(Commit origin, RecordedOp put) {
        HoldStack own = new HoldStack();
        origin.attempt().ops().stream()
                .filter(op -> op.claim() != null && op.stage() <= put.stage() && ReplayedPlant.shareAnOutput(put, op))
                .forEach(op -> own.claim(op, 0, 0));
        return put.verb() == RecordedOp.Verb.PUT && own.all().stream().anyMatch(hold -> hold.lastsUs() == 0);
    }

    /** A later stage needs the superseded op's value to have been applied all the same, or a person's word. */
    private void judgeLater(RecordedOp promised, BagHistory.Use superseder, Commit followUp) {
        long dueUs = followUp.decidedUs() + history.slackUs();
        CommittedPart part = history.part(superseder.commit().attempt().txn(), promised.bag());
        boolean wasApplied = part != null
                && superseder.op().verb() == promised.verb()
                && Objects.equals(superseder.op().tuple(), promised.tuple())
                && part.applied()
                && part.appliedUs() <= dueUs
                && part.changes().stream()
                        .noneMatch(line -> line.event() == DeviceLine.Event.DROP
                                && line.id() == superseder.op().id());
        if (!wasApplied
                && dropped.acknowledgedUs(
                                followUp.origin().attempt(),
                                promised.bag(),
                                superseder.commit().decidedUs() - history.slackUs())
                        > dueUs) {
            findings.add(
                    "a stage ran as if the superseded " + promised.tuple() + " on " + promised.bag()
                            + " had been applied",
                    followUp.origin().attempt(),
                    superseder.commit().attempt(),
                    followUp.attempt());
        }
    }
}
