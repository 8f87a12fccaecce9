package org.rouse.shard.participant;

import org.rouse.shard.proto.Advance;

/**
 * What a transaction is for. Its owner declares it, and every guard asks it. It is an enum because that is the one closed type over
 * which Java 17 checks that a {@code switch} expression forgets no case.
 */
public enum WorkKind {
    /** A rule's firing, or its removal of events that a {@code safety} put has superseded. */
    FIRING,
    /** A client's transaction. */
    REQUEST,
    /** What a commit promised its devices after {@code then}. {@code Branch.follows} says which stage. */
    STAGE,
    /** A step of a loop, or the shard's own work on a derived bag. */
    LOOP_STEP,
    /** The release of a hold whose time is up. Only the shard that has the hold does it, so it never travels. */
    END_OF_HOLD,
    /** What another building's commit promised this one's store bags. */
    PARCEL;

    /** Whether it carries out what an earlier commit promised. */
    public boolean isFollowUp() {
        return switch (this) {
            case STAGE, PARCEL -> true;
            case FIRING, REQUEST, LOOP_STEP, END_OF_HOLD -> false;
        };
    }

    /** Whether it only finishes what a commit began, and so waits for no turn and yields to no reservation. */
    public boolean finishesACommit() {
        return isFollowUp() || this == END_OF_HOLD;
    }

    /** Says the kind in a request for another shard. A stage's request also has {@code follows}. */
    public void writeTo(Advance.Builder request) {
        request.setForClient(this == REQUEST).setDerives(this == LOOP_STEP).setFollowUp(isFollowUp());
    }

    /** The kind of another shard's request. */
    static WorkKind of(Advance request) {
        if (request.getFollowUp()) {
            return request.hasFollows() ? STAGE : PARCEL;
        }
        return request.getForClient() ? REQUEST : request.getDerives() ? LOOP_STEP : FIRING;
    }
}
