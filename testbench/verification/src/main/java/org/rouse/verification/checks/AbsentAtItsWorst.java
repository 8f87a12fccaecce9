package org.rouse.verification.checks;

import java.util.List;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Interlock;
import org.rouse.rules.Owners;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.history.Troubles;

/**
 * No commit moves an output into an interlock's term while only an absent device keeps the interlock whole. The simulated device stays
 * where it was, so {@link InterlocksKept} would see no breach.
 */
final class AbsentAtItsWorst {
    private final History history;
    private final Findings findings;
    private final ReplayedPlant plant;
    private final Troubles troubles;
    private final List<Commit> leavers;

    private AbsentAtItsWorst(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        plant = new ReplayedPlant(history);
        troubles = new Troubles(history);
        leavers = history.commits().stream().filter(Commit::leavesOut).toList();
    }

    static void check(History history, Findings findings) {
        AbsentAtItsWorst check = new AbsentAtItsWorst(history, findings);
        for (Interlock interlock : history.scenario().site().interlocks()) {
            for (Interlock.Term term : interlock.terms()) {
                term.devices().forEach(device -> check.follow(interlock, term, device));
            }
        }
    }

    private void follow(Interlock interlock, Interlock.Term term, String device) {
        ReplayedOutput output = plant.output(device, term.point());
        List<Interlock.Term> others =
                interlock.terms().stream().filter(other -> !other.equals(term)).toList();
        for (Commit commit :
                output.writes().stream().map(BagHistory.Use::commit).distinct().toList()) {
            List<ReplayedOutput.State> after = output.after(commit);
            if (others.stream().anyMatch(other -> isAnywhere(other, commit))
                    && others.stream().allMatch(other -> isAnywhere(other, commit) || plant.staysMet(other, commit))
                    && !plant.isExempt(commit, interlock)
                    && !Owners.TIME_IS_UP.equals(commit.attempt().rule())
                    && !after.isEmpty()
                    && ReplayedPlant.meets(term, after.get(0).value())
                    && output.before(commit).value() != null
                    && !ReplayedPlant.meets(term, output.before(commit).value())) {
                findings.add(
                        "a commit moved " + device + " although only an absent device kept the interlock "
                                + interlock.name(),
                        commit.attempt(),
                        after.get(0).line());
            }
        }
    }

    private boolean isAnywhere(Interlock.Term term, Commit commit) {
        return term.devices().stream()
                .anyMatch(device -> commit.attempt().ops().stream()
                                .anyMatch(op -> op.leftOut() != null && op.bag().equals(device))
                        || troubles.surelyOut(device).covers(commit.begunUs(), commit.decidedUs())
                        || isAbsentAndOwed(device, commit));
    }

    /** A device that has been absent ever since its last command was left out is still owed that one. */
    private boolean isAbsentAndOwed(String device, Commit commit) {
        return leavers.stream()
                .filter(leaver -> leaver.decidedUs() + Times.SECOND_US < commit.begunUs())
                .filter(leaver -> leaver.attempt().ops().stream()
                        .filter(RecordedOp::isOwed)
                        .anyMatch(op -> op.bag().equals(device)))
                .anyMatch(leaver -> history.absences().of(device).covers(leaver.begunUs(), commit.decidedUs()));
    }
}
