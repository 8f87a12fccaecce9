package org.rouse.shard.home;

import org.rouse.messages.VotingTime;
import org.rouse.shard.leading.Proposals;

/** Works out how old a round's sensor votes may be, given that they go on aging while the log commits the decision. */
final class VoteFreshness {
    static final long LEAST_AGE_US = 300_000;
    private static final long FOR_LATE_STEPS_US = 200_000;

    private VoteFreshness() {}

    /** The age beyond which a vote must be asked for again. */
    static long oldestUs(Proposals log, RoundState state, boolean beforeLateSteps) {
        return Math.max(LEAST_AGE_US, leftUs(log, state) - (beforeLateSteps ? FOR_LATE_STEPS_US : 0));
    }

    /** Whether even a new vote would be stale by the time of the commit. */
    static boolean isTooSlow(Proposals log, RoundState state) {
        return leftUs(log, state) < LEAST_AGE_US;
    }

    /** A log that has yet to commit anything is taken for quick until the votes are asked for, and for slow from then on. */
    private static long leftUs(Proposals log, RoundState state) {
        return VotingTime.OLDEST_VOTE_US - log.commitUs().orElse(state.restsOnVotes() ? VotingTime.OLDEST_VOTE_US : 0);
    }
}
