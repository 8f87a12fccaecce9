package org.rouse.replication;

import java.util.List;

/** A {@link Replica} as the node that hosts it sees it. Only {@link #status} may be called off the group's loop. */
public interface Member extends Replica {
    /** The voting members, as far as this one knows. */
    List<String> members();

    /** Whether {@link #members} is not yet committed, so that a later leader may still go back on it. */
    boolean isChangingMembers();

    long term();

    /** At most a few tens of milliseconds old. */
    MemberStatus status();

    /** Hands leadership to another voter, if this member leads and that one is up to date. Safe to repeat. */
    void transferLeadership(String node);

    /**
     * The same, for a leader that is too far behind to wait for acknowledgements. The heir stands as soon as it has been sent
     * the whole log, and commits the rest itself.
     */
    void abdicate(String node);

    /**
     * Makes the leader move the group to exactly these voters, one step at a time: a newcomer, which must have called
     * {@link ReplicaNode#join}, learns first and votes once it has caught up; then those not listed are removed. A new
     * leader forgets the wish, and this one keeps it until it hears another, so keep repeating it.
     * Does nothing on a member that does not lead.
     */
    void changeMembers(List<String> voters);

    /**
     * A number in the log, which only rises. By it one leader tells all later ones that older wishes for members are void.
     */
    long fence();

    /** Proposes that, if this member leads. Safe to repeat. */
    void raiseFence(long to);

    /**
     * An operator's override for a group that waits for members that will never return: go on from this member's log,
     * with it as the only voter, in a term above every earlier one. Entries that only the others had are lost.
     *
     * @return false, with nothing changed, if this member has a leader
     */
    boolean forceRecovery();

    /** Leaves the files as they are. The machine hears nothing more, except {@code stoppedLeading} if it leads. */
    void stop();

    /** Stops, and deletes this node's copy of the group. For a member that the group has removed. */
    void remove();
}
