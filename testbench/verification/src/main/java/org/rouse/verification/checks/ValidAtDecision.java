package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;

/**
 * Each {@code rd}, {@code get} and {@code none} held when its transaction committed. Readings and events are judged by
 * what their device had published, other tuples by the commits that put and removed them.
 */
final class ValidAtDecision {
    private final History history;
    private final BagHistory bag;
    private final Findings findings;

    private ValidAtDecision(History history, BagHistory bag, Findings findings) {
        this.history = history;
        this.bag = bag;
        this.findings = findings;
    }

    static void check(History history, Findings findings) {
        for (BagHistory bag : history.bags()) {
            ValidAtDecision check = new ValidAtDecision(history, bag, findings);
            check.tuplesFound();
            if (bag.uses().stream().anyMatch(use -> use.op().verb() == RecordedOp.Verb.NONE)) {
                check.absences();
            }
            if (bag.device() != null) {
                new SensedAtDecision(history, bag.device(), findings).check();
            }
        }
    }

    private void tuplesFound() {
        for (BagHistory.Use use : bag.uses()) {
            RecordedOp op = use.op();
            if (op.verb() == RecordedOp.Verb.RD && !history.pattern(op).fits(requireNonNull(op.tuple()))) {
                findings.add(
                        op.tuple() + " does not fit " + op.pattern(),
                        use.commit().attempt());
            }
            if ((op.verb() == RecordedOp.Verb.RD || op.verb() == RecordedOp.Verb.GET) && !bag.isSensed(op)) {
                wasThere(use.commit(), op);
            }
        }
    }

    private void wasThere(Commit commit, RecordedOp op) {
        Life life = bag.life(op);
        if (life == null || !life.tuple().equals(op.tuple())) {
            findings.add("nothing that committed put " + op.tuple() + " in " + bag.name(), commit.attempt());
        } else if (life.putter() != null && history.surelyBefore(commit, life.putter())) {
            findings.add(
                    op.tuple() + " was not yet in " + bag.name() + " at the decision",
                    commit.attempt(),
                    life.putter().attempt());
        } else if (life.remover() != null && history.surelyBefore(life.remover(), commit)) {
            findings.add(
                    op.tuple() + " had left " + bag.name() + " before the decision",
                    life.remover().attempt(),
                    commit.attempt());
        }
    }

    /** Plays the bag forward a line at a time, so that a {@code none} sees what earlier lines of its own did. */
    private void absences() {
        ReplayedBag replayedBag = new ReplayedBag(bag);
        for (BagHistory.Use use : bag.uses()) {
            if (use.op().verb() != RecordedOp.Verb.NONE) {
                replayedBag.apply(use.op());
                continue;
            }
            Commit commit = use.commit();
            replayedBag
                    .lives(history.pattern(use.op()))
                    .filter(life -> isOwnOrSurely(life.putter(), commit, true))
                    .filter(life -> isOwnOrSurely(life.remover(), commit, false))
                    .findFirst()
                    .ifPresent(life -> findings.add(
                            bag.name() + " held " + life.tuple() + " when none "
                                    + use.op().pattern() + " committed",
                            life.putter() == null ? null : life.putter().attempt(),
                            commit.attempt()));
        }
    }

    private boolean isOwnOrSurely(@Nullable Commit other, Commit commit, boolean before) {
        return other == null
                || other.index() == commit.index()
                || (before ? history.surelyBefore(other, commit) : history.surelyBefore(commit, other));
    }
}
