package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.BadRecordException;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;

/** The holds that the commits so far leave on one output. */
final class HoldStack {
    private static final long LONGEST_BRIEF_US = 60_000_000;
    private static final Comparator<Hold> RANK =
            Comparator.<Hold, Priority>comparing(hold -> priority(hold.op)).thenComparingLong(hold -> -hold.op.id());

    private final List<Hold> holds = new ArrayList<>();

    /**
     * @param sinceUs when it first took effect
     * @param appliedUs when the device took it, from its part or from a snapshot
     */
    record Hold(RecordedOp op, long sinceUs, long appliedUs) {
        long lastsUs() {
            return requireNonNull(op.claim()).lastsUs();
        }

        String owner() {
            return requireNonNull(op.claim()).owner();
        }

        boolean isBrief() {
            return lastsUs() > 0 && lastsUs() <= LONGEST_BRIEF_US;
        }

        boolean isLong() {
            return lastsUs() > LONGEST_BRIEF_US;
        }
    }

    static Priority priority(RecordedOp op) {
        String word = requireNonNull(op.claim()).priority();
        return Arrays.stream(Priority.values())
                .filter(priority -> priority.name().equalsIgnoreCase(word))
                .findFirst()
                .orElseThrow(() ->
                        new BadRecordException("transactions.jsonl: " + Names.quoted(word) + " is not a priority"));
    }

    List<Hold> all() {
        return holds;
    }

    /** Takes a hold or a release, and gives the holds that it ends: its owner's, and for a release one that has no owner. */
    List<Hold> claim(RecordedOp op, long sinceUs, long appliedUs) {
        String owner = requireNonNull(op.claim()).owner();
        List<Hold> ended = holds.stream()
                .filter(hold -> priority(hold.op) == priority(op)
                        && ((hold.owner().isEmpty() && op.verb() == RecordedOp.Verb.RELEASE)
                                || hold.owner().equals(owner)))
                .toList();
        holds.removeAll(ended);
        if (op.verb() == RecordedOp.Verb.HOLD) {
            holds.add(new Hold(op, sinceUs, appliedUs));
        }
        return ended;
    }

    @Nullable
    Hold remove(long id) {
        Hold found =
                holds.stream().filter(hold -> hold.op.id() == id).findFirst().orElse(null);
        holds.remove(found);
        return found;
    }

    /** The newest of the most urgent priority. */
    @Nullable
    Hold top() {
        return holds.stream().min(RANK).orElse(null);
    }

    /** A copy, with the {@link #top} first. */
    List<Hold> ranked() {
        return holds.isEmpty() ? List.of() : holds.stream().sorted(RANK).toList();
    }
}
