package org.rouse.replication;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's member of one replicated group. All calls, both ways, are made on the group's loop. */
public interface Replica {
    /**
     * Appends an entry, if this member still leads in {@code term}. It is never refused for load. The entries of one
     * term are applied in the order given, with no gap and nothing of another leader between them: if one is lost, all
     * after it are lost too, and {@link Machine#stoppedLeading} is called.
     */
    void propose(long term, byte[] entry);

    /** Says that somebody waits for what has just been proposed, so no member should let it wait for company. */
    default void hurry() {}

    /** Ends the term, if this member still leads in it. Another member is asked to lead, but this one may be elected again. */
    default void resign(long term) {
        throw new UnsupportedOperationException("this log has no other term");
    }

    /** The node that this member believes to lead. */
    @Nullable
    String leader();

    /** Whether this member has rejoined and knows the leader of that term to lead still, so that the term's entries are no replay of an old log. */
    default boolean isUnderWay(long term) {
        return true;
    }

    /**
     * A time on the loop's clock by which that entry had been made, if this member saw that or a later leader has told it. An entry may be
     * applied long after that, and in a later term.
     */
    default OptionalLong receivedByUs(long index, long term) {
        return OptionalLong.empty();
    }

    /** The same for the last entry of the snapshot that the machine is being given. */
    default OptionalLong snapshotMadeByUs() {
        return OptionalLong.empty();
    }

    /** On the leader: the machine's clock in this term is so far ahead of the loop's. The other members get upper bounds on it. */
    default void keepsTime(long term, long aheadUs) {}

    /** At most what the machine's clock of that term showed at some time, if this member has measured that. */
    default Optional<ClockReading> clockAtMost(long term) {
        return Optional.empty();
    }

    /** Whether that term's leader lets its clock be measured. One of release 0.4.1 does not. */
    default boolean isClockMeasured(long term) {
        return false;
    }

    /** {@code atUs} is by this member's loop. */
    record ClockReading(long atUs, long shownUs) {}

    /** The state that a group replicates. */
    interface Machine {
        /** Applies an entry that is on a majority of disks. Entries up to the last snapshot are not repeated. */
        void apply(long index, long term, byte[] entry);

        /**
         * Captures the state after the last applied entry. The result is asked for once, later and on another thread,
         * so the dear part, which is encoding, does not hold up the loop.
         */
        Supplier<MachineImage> snapshot();

        void restore(MachineImage snapshot);

        /**
         * Follows the restore of a state that an operator's override left, if no entry has been applied to that since. So
         * whichever member leads next is told, after any restart, until an entry is committed.
         */
        default void overridden() {}

        /** The member has no log, or has dropped it. Whatever the machine keeps beside the log may be of another past. */
        default void startsEmpty() {}

        /** Comes just before each {@link #snapshot} and {@link #restore}, with the index of the snapshot's last entry. */
        default void snapshotEndsAt(long index) {}

        /** This member leads, and has applied every entry of earlier terms. */
        void startedLeading(long term);

        /** On the leader: a member has rejoined, caught up or fallen behind, or the voters have changed. */
        default void followersChanged() {}

        /** Called before anything of a later leader is applied or restored. */
        void stoppedLeading();
    }
}
