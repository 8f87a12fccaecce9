package org.rouse.shard.participant;

import org.rouse.shard.leading.Invariants;

/**
 * How far a branch is with its home's latest request, and what the log has promised for it. A branch that stops keeps its state, which
 * says whether it may let go.
 *
 * <pre>
 * WORKING --reached--> AT_GOAL --resumed--> WORKING
 * WORKING --promised--> PREPARED --resumed--> RENEWING --reached--> PREPARED
 * PREPARED, RENEWING --changed--> OUTDATED --promised--> PREPARED
 * </pre>
 *
 * <p>Nothing leads back from the last three, since the home may commit on any promise that it has heard.
 */
enum BranchState {
    /** It is binding its lines, or waiting for votes or for earlier branches. */
    WORKING,
    AT_GOAL,
    /** It is at its goal, and the log has been given its ops as they are. */
    PREPARED,
    /** It is prepared, and its home has asked for newer votes. */
    RENEWING,
    /** It is prepared, but the log has other numbers, values or exemptions than it has now, or an earlier leader's votes. */
    OUTDATED;

    boolean isAtGoal() {
        return this == AT_GOAL || this == PREPARED;
    }

    /** Whether only its home's word can end it. */
    boolean isPrepared() {
        return this != WORKING && this != AT_GOAL;
    }

    /** Whether the log has been given its ops as they are now. */
    boolean isPromised() {
        return this == PREPARED || this == RENEWING;
    }

    BranchState resumed() {
        return switch (this) {
            case WORKING, AT_GOAL -> WORKING;
            case PREPARED, RENEWING -> RENEWING;
            case OUTDATED -> OUTDATED;
        };
    }

    BranchState reached() {
        Invariants.check(this != OUTDATED, "a prepared branch answers only with what the log has been given");
        return isPrepared() ? PREPARED : AT_GOAL;
    }

    BranchState changed() {
        return isPrepared() ? OUTDATED : this;
    }
}
