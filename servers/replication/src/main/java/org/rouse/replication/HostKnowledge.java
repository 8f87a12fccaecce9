package org.rouse.replication;

import java.util.List;

/**
 * What a member's host knows of the world beyond the member's own log. An empty log cannot tell whether its group has been
 * founded, nor a lone voter's whether its group has grown since. Each answer says why the member must wait, or is empty.
 */
public interface HostKnowledge {
    /** For a host that knows no more than its members. */
    HostKnowledge NONE = new HostKnowledge() {
        @Override
        public String againstFounding() {
            return "";
        }

        @Override
        public String againstLeadingAlone(boolean vouchedFor) {
            return "";
        }

        @Override
        public String againstCountingEmptyLogs(List<String> otherVoters) {
            return "";
        }
    };

    String againstFounding();

    /** {@code vouchedFor} says that since its start it has rejoined, or an operator has made it the only voter. */
    String againstLeadingAlone(boolean vouchedFor);

    /**
     * For a recovery that rests on votes of empty logs. Those voters may have left, and be about to join a group that has gone on
     * elsewhere. {@code otherVoters} are the rest.
     */
    String againstCountingEmptyLogs(List<String> otherVoters);

    /** The member that would be handed the lead anyway, or empty. */
    default String preferredLeader() {
        return "";
    }

    /** Whether somebody waits for this member's state after a start, so that its replay should not wait for others'. */
    default boolean isNeededAtOnce() {
        return false;
    }

    /** Whether it is settled that these members founded the group, so that no others ever will. */
    default boolean isFoundedForGood(List<String> founders) {
        return false;
    }
}
