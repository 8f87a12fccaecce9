package org.rouse.gateway.scheduler;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Part;

/**
 * One thing to send to one device.
 *
 * @param sinceUs how long it has been wanted, which orders the jobs of one rank
 * @param dueUs the earliest time to send it
 */
record Job(Contact contact, Kind kind, @Nullable Part part, Rank rank, long sinceUs, long dueUs) {
    static final Comparator<Job> ORDER = Comparator.comparing(Job::rank).thenComparingLong(Job::sinceUs);

    /** A call to release a vote that nobody wanted might find the device released, and draw another, without end. */
    boolean mayNeedACall() {
        return kind != Kind.REPLY && contact.peer.hearsCalls() && (part == null || !part.releasesUnwantedVote());
    }

    /** What is sent. */
    enum Kind {
        /** Nothing yet: a prepare is on its way from the shard, and only the call can go ahead. */
        EXPECT,
        /** A prepare. */
        ASK,
        /** An outcome, with no answer wanted. */
        TELL,
        /** A commit whose acknowledgement is overdue. */
        POLL,
        ERRAND,
        /** An answer to a device that is listening for it. */
        REPLY;

        boolean drawsAnswer() {
            return this == ASK || this == POLL || this == ERRAND;
        }
    }

    /** Who goes first. */
    enum Rank {
        /** Outcomes end locks and half-applied states, and replies stop repeats. Neither draws an answer. */
        FIRST,
        SAFETY,
        NORMAL,
        COMFORT,
        /** Goes when the channel is free, or on a frame that goes anyway. */
        SPARE
    }
}
