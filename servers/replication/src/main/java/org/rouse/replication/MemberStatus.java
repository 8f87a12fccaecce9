package org.rouse.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member knows of itself and its group.
 *
 * @param ready on the leader, the members that have rejoined, keep up and could take over; otherwise empty
 * @param lastIndex where its log ends, committed or not, and {@code lastTerm} the term of that entry
 * @param waitingFor why it does not serve and what would help, or empty
 */
public record MemberStatus(
        Role role,
        long term,
        @Nullable String leader,
        List<String> members,
        List<String> ready,
        long appliedIndex,
        long lastIndex,
        long lastTerm,
        String waitingFor) {

    /** A member's part in its group. */
    public enum Role {
        /** Started, but neither votes nor counts yet. */
        REJOINING,
        LEARNER,
        FOLLOWER,
        CANDIDATE,
        LEADER,
        STOPPED
    }
}
