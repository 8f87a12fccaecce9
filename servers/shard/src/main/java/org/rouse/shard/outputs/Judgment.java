package org.rouse.shard.outputs;

import java.util.List;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.matching.Effect;

/** The {@link Judge}'s answer. */
public sealed interface Judgment {
    /**
     * The transaction may go on. All that its commit must do is here, and is logged with its promise or its decision.
     *
     * @param step the step's effects, with a release for each hold that a {@code safety} put ends; each of those raises an alarm
     * @param exemptions the interlocks that it passes only by being exempt, each of which raises an alarm
     * @param isExposed whether an exempt rule could yet make one of its commands unsafe
     */
    record Allow(List<Effect> step, List<String> exemptions, boolean isExposed) implements Judgment {}

    /** It may not go on. {@code words} are for people, and {@code cause} is for logic. */
    sealed interface Objection extends Judgment {
        Cause cause();

        String bag();

        String words();
    }

    /** It lets go, and tries again when the bag changes. */
    record Wait(Cause cause, String bag, String words) implements Objection {}

    /** It aborts. */
    record Refuse(Cause cause, String bag, String words) implements Objection {}

    /** What stands in the way. */
    sealed interface Cause {}

    /** The causes that need no more said. */
    enum Plain implements Cause {
        HOLD,
        /** A hold that a {@code safety} put has to end came to light after its device had been asked. */
        LATE_HOLD,
        /** A {@code safety} command to the output is claimed or owed. */
        SAFETY_COMMAND,
        /** The stage no longer owes what its follow-up would do. */
        SPENT_STAGE,
        /** An output has yet to be given a command that was left out. */
        BEHIND,
        OUT_OF_SERVICE,
        ROOM
    }

    /** The latches of these commits. */
    record Latched(List<TxnId> commits) implements Cause {}

    /** The effect's point is kept for an owed command. */
    record Kept(Effect effect) implements Cause {
        public static final String WORDS = "an earlier commit has a part here that waits for its then";
    }

    /**
     * An interlock.
     *
     * @param mover the device whose command it forbids
     * @param unheard the devices whose word may lift it
     * @param contested the devices on which only lesser claims stop a {@code safety} transaction, and are to give way
     */
    record Interlocked(String name, String mover, List<String> unheard, List<String> contested) implements Cause {}
}
