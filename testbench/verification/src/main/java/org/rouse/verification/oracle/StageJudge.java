package org.rouse.verification.oracle;

import java.util.List;
import java.util.Objects;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** A waiting stage is judged by what holds when it runs. */
final class StageJudge {
    /** Another building's decision, or an operator's order, has to reach the log that judges the stage. */
    private static final long HEARD_WITHIN_US = Times.SECOND_US;

    private final History history;
    private final Asked asked;
    private final Model model;
    private final Breaches breaches;

    StageJudge(History history, Asked asked, Model model, Breaches breaches) {
        this.history = history;
        this.asked = asked;
        this.model = model;
        this.breaches = breaches;
    }

    void judge() {
        for (Commit commit : history.commits()) {
            model.commandsOf(commit).stream().filter(Command::isLeftOut).forEach(this::judgeLeaving);
            if (commit.stage() > 0 && !commit.isDelivery() && !commit.origin().equals(commit)) {
                model.commandsOf(commit).stream().filter(Command::isHold).forEach(this::judgeWaitingHold);
                judgeEqualPuts(commit);
                if (commit.origin().course().proofs().stream().anyMatch(proof -> proof.stage() == commit.stage())) {
                    model.commandsAbove(commit).forEach(above -> judgeProof(commit, above));
                }
            }
        }
    }

    /** {@code --leave-out} counts only while it stands. */
    private void judgeLeaving(Command command) {
        Commit commit = command.commit();
        String device = command.op().bag();
        if (!asked.says(commit, device, Line::ifAble)
                && !history.absences()
                        .waived(device)
                        .touches(commit.begunUs() - HEARD_WITHIN_US, commit.decidedUs() + HEARD_WITHIN_US)) {
            breaches.add(
                    Oracle.Law.JUDGED_IN_ITS_TURN,
                    device + " was left out by an order that no longer stood",
                    commit.attempt());
        }
    }

    /** A {@code safety} put ends older, lower waiting holds, however it arrives. */
    private void judgeWaitingHold(Command hold) {
        for (Command put : commandsMeanwhile(hold.output(), hold.commit())) {
            if (put.isSafetyPut()
                    && hold.priority() != Priority.SAFETY
                    && put.origin().index() > hold.origin().index()) {
                breaches.add(
                        Oracle.Law.JUDGED_IN_ITS_TURN,
                        "a waiting hold on " + hold.output() + " outlived a safety put",
                        put.commit().attempt(),
                        hold.commit().attempt());
            }
        }
    }

    /** An equal put beneath a hold does not do a waiting put's work, so neither its stage nor a later one goes ahead without it. */
    private void judgeEqualPuts(Commit followUp) {
        Commit origin = followUp.origin();
        for (RecordedOp waiting : origin.attempt().ops()) {
            PlantOutput output = PlantOutput.of(waiting);
            if (waiting.verb() != RecordedOp.Verb.PUT
                    || waiting.stage() == 0
                    || waiting.stage() > followUp.stage()
                    || Proofs.isWayOut(waiting.stage()) != Proofs.isWayOut(followUp.stage())
                    || !model.outputs().contains(output)
                    || isCarriedOut(origin, waiting)) {
                continue;
            }
            List<Command> puts = commandsMeanwhile(output, followUp).stream()
                    .filter(Command::isPut)
                    .toList();
            if (!puts.isEmpty()
                    && puts.stream().allMatch(put -> put.value().equals(waiting.tuple()))
                    && model.between(output, puts.get(0).commit(), followUp).stream()
                            .noneMatch(standing -> standing.mayShow(waiting.tuple()))) {
                breaches.add(
                        Oracle.Law.JUDGED_IN_ITS_TURN,
                        "a stage went ahead without " + output + ", which an equal put beneath a hold had not moved",
                        origin.attempt(),
                        puts.get(0).commit().attempt(),
                        followUp.attempt());
            }
        }
    }

    private boolean isCarriedOut(Commit origin, RecordedOp waiting) {
        return origin.followUps().stream()
                .filter(followUp -> followUp.stage() == waiting.stage())
                .flatMap(followUp -> model.commandsOf(followUp).stream())
                .anyMatch(command -> command.isPut() && command.output().equals(PlantOutput.of(waiting)));
    }

    /** A proof is overtaken once another commit gives an output above it another committed value. */
    private void judgeProof(Commit proved, Command above) {
        for (Standing standing : model.between(above.output(), above.commit(), proved)) {
            Commit other = Objects.requireNonNull(standing.cause()).commit();
            Standing before = model.before(above.output(), other);
            Standing after = model.after(above.output(), other);
            if (!other.origin().equals(proved.origin())
                    && !before.isTimed()
                    && !after.mayShow(before.lastingValue())
                    && proved.origin().attempt().ops().stream()
                            .noneMatch(own -> PlantOutput.of(own).equals(above.output())
                                    && own.writes()
                                    && !Proofs.isWayOut(own.stage())
                                    && after.mayShow(own.tuple()))
                    && (other.home().equals(proved.home()) || other.decidedUs() + HEARD_WITHIN_US < proved.begunUs())) {
                breaches.add(
                        Oracle.Law.JUDGED_IN_ITS_TURN,
                        "a stage had its proof after another commit had given " + above.output() + " "
                                + after.lastingValue(),
                        proved.origin().attempt(),
                        other.attempt(),
                        proved.attempt());
                return;
            }
        }
    }

    /** Those of other transactions, between the follow-up's origin and itself. */
    private List<Command> commandsMeanwhile(PlantOutput output, Commit followUp) {
        return model.between(output, followUp.origin(), followUp).stream()
                .map(standing -> Objects.requireNonNull(standing.cause()))
                .filter(command -> !command.origin().equals(followUp.origin()))
                .toList();
    }
}
