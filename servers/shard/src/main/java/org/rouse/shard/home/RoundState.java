package org.rouse.shard.home;

/**
 * The states of a {@link Round}. It passes at once through any in which it has nothing to do.
 *
 * <pre>
 * PROBING -> SCOUTING -> MATCHING -> [SENSING] -> BINDING_EARLY -> REHEARSING -> VOTING -> BINDING_LATE -> DECIDING -> COMMITTED
 *                    \-> BINDING_DRY
 * any state but COMMITTED -> RELEASED
 * </pre>
 *
 * <p>A round never goes back. So the only way to a commit leads through every step and every vote, and a round that has let go of
 * anything cannot commit.
 */
enum RoundState {
    /** Asks each shard whether the culprit of the rule's last failed round has recovered. */
    PROBING,
    /** Rehearses steps without meeting any device, after a meeting that was in vain. */
    SCOUTING,
    /** Binds every step without meeting or asking any device, to learn whether lines that cannot be rehearsed could be met. */
    BINDING_DRY,
    /** Binds the steps of {@code when}. */
    MATCHING,
    /** Has the sensors whose values go to actuators vote, before the actions are bound to those values. */
    SENSING,
    /** Binds the remaining steps that come before the votes. */
    BINDING_EARLY,
    /** Checks that the late steps could be met, and holds nothing for them. */
    REHEARSING,
    /** Waits for the votes of all branches, and for the transactions that must commit first. */
    VOTING,
    /** Binds the steps that come after the votes, such as those on a busy counter. */
    BINDING_LATE,
    /** Has every step and vote, and commits as soon as the home's own branch is ready. */
    DECIDING,
    COMMITTED,
    RELEASED;

    /** Returns {@code next}, or throws if a round may not go there from this state. */
    RoundState to(RoundState next) {
        if (isOver() || (next != RELEASED && !leadsTo(next))) {
            throw new IllegalStateException("a round cannot go from " + this + " to " + next);
        }
        return next;
    }

    boolean isOver() {
        return this == COMMITTED || this == RELEASED;
    }

    /** Whether all votes have been asked for, so that they must be kept fresh. */
    boolean restsOnVotes() {
        return this == VOTING || this == BINDING_LATE || this == DECIDING;
    }

    private boolean leadsTo(RoundState next) {
        return switch (this) {
            case PROBING -> next == SCOUTING;
            case SCOUTING -> next == MATCHING || next == BINDING_DRY;
            case MATCHING -> next == SENSING || next == BINDING_EARLY;
            case SENSING -> next == BINDING_EARLY;
            case BINDING_EARLY -> next == REHEARSING;
            case REHEARSING -> next == VOTING;
            case VOTING -> next == BINDING_LATE;
            case BINDING_LATE -> next == DECIDING;
            case DECIDING -> next == COMMITTED;
            case BINDING_DRY, COMMITTED, RELEASED -> false;
        };
    }
}
