package org.rouse.shard.interlock;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Value;

/**
 * All that bears on where one output may stand.
 *
 * @param commanded its priority array once its device has applied every commit
 * @param lingering the other values at which it may still stand, each with the reason
 * @param unknown why it may stand anywhere, or null
 * @param owed the ops that earlier commits have yet to carry out after {@code then}
 * @param undecided the ops of other transactions that may yet commit
 * @param written the value that the output takes for a command
 * @param leftUs for each timed hold of the log, the time that it has left
 */
public record OutputOutlook(
        PriorityLayers commanded,
        Map<Value, Doubt> lingering,
        @Nullable Doubt unknown,
        List<Op> owed,
        List<Op> undecided,
        UnaryOperator<Value> written,
        Map<Op, Long> leftUs) {
    /** Why an output may not stand as it is commanded. */
    public enum Doubt {
        PENDING("it has yet to apply a commit", true),
        HOLD_UNCONFIRMED("it has not been heard since its timed hold ran out", true),
        NOT_JOINED("it has yet to join", true),
        EQUIPMENT("the equipment shows that", true),
        FAULT("it is faulty, and does not show where it stands", true),
        OVERRIDE("it is in manual override", false),
        ABSENT("it is dead, faulty or out of service", false);

        final String words;

        /** Whether that is likely to end by itself, so that a request does well to wait. */
        final boolean passes;

        Doubt(String words, boolean passes) {
            this.words = words;
            this.passes = passes;
        }
    }

    /** Whether the op, which ends this timed hold, is a release or a timed hold that leaves the output before that one would have. */
    boolean cutsShort(Op op, Op hold) {
        return (op.getVerb() == Verb.RELEASE || op.getLastsMs() > 0)
                && op.getLastsMs() * 1000 < leftUs.getOrDefault(hold, hold.getLastsMs() * 1000);
    }

    /** Where the command takes the output. */
    Value valueOf(Op command) {
        return written.apply(PriorityLayers.value(command));
    }

    /** The outlook of an output whose device is left out. */
    public OutputOutlook absent() {
        return new OutputOutlook(commanded, lingering, Doubt.ABSENT, owed, undecided, written, leftUs);
    }

    public OutputOutlook with(List<Op> otherOwed, List<Op> otherUndecided) {
        return new OutputOutlook(commanded, lingering, unknown, otherOwed, otherUndecided, written, leftUs);
    }
}
