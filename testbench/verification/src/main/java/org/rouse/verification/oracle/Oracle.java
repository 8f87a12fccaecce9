package org.rouse.verification.oracle;

import java.util.List;
import java.util.Locale;
import org.rouse.verification.checks.Violation;
import org.rouse.verification.history.History;

/** Judges a simulated run by what was committed, whatever was delivered. It knows nothing of interlocks, restores or renames. */
public final class Oracle {
    private Oracle() {}

    /** What can be breached. {@code toString} gives the name that reports use. */
    public enum Law {
        /** Reads, holds and latches go by what is committed, delivered or not. */
        COUNTS_FROM_COMMIT,
        /** An output moves only to its committed value, and gets there, also after an edit of its range. */
        MOVES_ONCE,
        /** A returning output does not move before the earlier stages of its commit. */
        RETURNS_IN_ORDER,
        /** A waiting stage is judged by what holds when it runs. */
        JUDGED_IN_ITS_TURN,
        /** Only {@code safety} work can use up the room that is kept for it. */
        ROOM_FOR_SAFETY,
        /** An event is served or discarded by when it truly occurred. */
        TRUE_DATES,
        /** Overload delays the events of rival rules, and does not reorder them. */
        NEVER_REORDERED,
        /** An event that a rule has passed over never serves that rule, and goes once all have. */
        HIDDEN_BY_RULE,
        /** The last three hold too for a rule that has lines in two buildings. */
        SEES_WHAT_IT_JUDGES;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public static List<Violation> judge(History history) {
        return judge(history, List.of());
    }

    /** The edits are in the order of their times. */
    public static List<Violation> judge(History history, List<Narrowing> edits) {
        Breaches breaches = new Breaches();
        Asked asked = new Asked(history);
        Model model = new Model(history, asked, edits);
        Plant plant = new Plant(history);
        new MoveJudge(history, model, plant, breaches).judge();
        new OrderJudge(history, model, plant, breaches).judge();
        new CommitJudge(history, asked, model, breaches).judge();
        new StageJudge(history, asked, model, breaches).judge();
        new SafetyJudge(history, asked, model, plant, breaches).judge();
        Presses presses = new Presses(history, model, plant);
        new DateJudge(history, presses, breaches).judge();
        new RivalJudge(history, presses, breaches).judge();
        return breaches.all();
    }
}
