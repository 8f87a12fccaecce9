package org.rouse.verification.oracle;

import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;

/** A put, hold or release of an output, with the commit from which it counts. For a later stage that is its follow-up. */
record Command(Commit commit, RecordedOp op, Priority priority, Tuple value) {
    Command after(Narrowing edit) {
        return new Command(commit, op, priority, edit.clamp(value));
    }

    Commit origin() {
        return commit.origin();
    }

    PlantOutput output() {
        return PlantOutput.of(op);
    }

    boolean isPut() {
        return op.verb() == RecordedOp.Verb.PUT;
    }

    boolean isHold() {
        return op.verb() == RecordedOp.Verb.HOLD;
    }

    boolean isSafetyPut() {
        return isPut() && priority == Priority.SAFETY;
    }

    boolean isTimed() {
        return op.claim() != null && op.claim().lastsUs() > 0;
    }

    boolean isLeftOut() {
        return op.isOwed();
    }

    /** Whether both are holds or releases of one owner at one priority. */
    boolean sharesItsClaimWith(Command other) {
        return op.claim() != null
                && other.op.claim() != null
                && priority == other.priority
                && op.claim().owner().equals(other.op.claim().owner());
    }
}
