package org.rouse.device.memory;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Sample.Kind;

/**
 * One step of what a device keeps in flash. A journal record is a list of them, and so is a checkpoint. Times are in
 * {@link Memory#clockMs() powered time}.
 */
public sealed interface Change {
    /** Forgets everything but the battery account, and takes the snapshot. Incarnation zero makes the device blank. */
    record Joined(int address, int incarnation, long floor, List<Downlink.Held> tuples) implements Change {
        public static final Joined BLANK = new Joined(0, 0, 0, List.of());
    }

    /** Takes the next sample number. A reading is published, or held back if a lock stands in its way. */
    record Sampled(Kind kind, int point, @Nullable Value value, long atMs) implements Change {}

    record Locked(long number, int ask, long sample, List<Op> ops) implements Change {}

    /** Makes the lock just taken an offer. */
    record Offered(long number) implements Change {}

    /** Ends an offer whose number the shard has given to a part of its own, and leaves the number unseen. */
    record Retracted(long number) implements Change {}

    /** Takes a lock that is ready for any part which its cover covers. It is the device's only lock then. */
    record Readied(long number, long sample, List<Op> ops) implements Change {}

    /** Makes the ready lock an ordinary one, for the part that has turned out to have its number. */
    record Narrowed(List<Op> ops) implements Change {}

    /** The commit of a part that is one command has brought a newer value. */
    record Revalued(long number, Value value) implements Change {}

    record Withdrew(long number) implements Change {}

    /** The part that a withdrawn ready lock has been narrowed to is true after all. */
    record Renewed(long number) implements Change {}

    record Applied(long number) implements Change {}

    /**
     * Comes before {@link Applied} for a part whose commit gave its stage's age. It is kept until the shard's floor passes the
     * number, so that every acknowledgement can repeat it.
     *
     * @param shared its timed holds have only what is left of their time
     */
    record Began(long number, long afterMs, boolean shared, boolean exact, boolean dropped) implements Change {
        /** Of a part that was applied just as the power failed, and may not have acted. */
        public static Began inDoubt(long number) {
            return new Began(number, 0, false, false, true);
        }

        public boolean isInDoubt() {
            return dropped && !shared;
        }
    }

    /** Finishes a number, whether it is locked or not. */
    record Released(long number) implements Change {}

    record Floor(long floor) implements Change {}

    record Logged(long sample) implements Change {}

    record Expired(int point, long sample) implements Change {}

    /** The time of a timed hold is up. */
    record Lapsed(int point, int level, int owner) implements Change {}

    /** So much is left of the timed hold with this id. */
    record Aged(long id, int leftMs) implements Change {}

    /** What follows was written by a device that had been installed with the points and keys of this digest. */
    record Installed(int digest) implements Change {}

    /** A change to {@link LinkMemory}. */
    sealed interface OfLink extends Change {}

    /** Frame counts below this may have been used. */
    record Reserved(long count) implements OfLink {}

    /** The mark of this life's frames. A device that joined with firmware of protocol 4 has none until it joins again. */
    record Marked(int mark) implements OfLink {}

    /** The wake groups, and the frame that gave them. */
    record Grouped(int epoch, long counter, List<Integer> groups) implements OfLink {}

    /** Only flash of version 1 has it: what the device was told of its path, which is now in RAM alone. */
    record Tuned() implements OfLink {}

    /** How far the battery account is below full. */
    record Spent(long ms) implements Change {}

    /** In a checkpoint: a tuple of the bag, or a sample that is held back. */
    record Kept(int point, StoredTuple tuple, boolean held) implements Change {}

    /** In a checkpoint: a sensor whose newest sample says that it has no reading. */
    record Unreadable(int point) implements Change {}

    /** In a checkpoint: a hold that is in force. */
    record Holding(long id, Op.Hold op) implements Change {
        public StoredTuple tuple() {
            return new StoredTuple(id, op.value(), 0);
        }
    }

    /** In a checkpoint: what the samples that are logged already have left behind. */
    record Counted(long logged, long loggedAtMs, BoardCondition fitness) implements Change {}

    /** In a checkpoint: takes the next sample number for a sample that has had its effect on the bag. */
    record Unlogged(Sampled sample) implements Change {}
}
