package org.rouse.replication;

import org.rouse.platform.Delays;
import org.rouse.replication.store.GroupStore;

/**
 * Every wait of a member for the others. Each is what suffices on a good network, plus what this node has measured of its
 * links, its disk and the nodes' loops. No safety rests on them.
 */
final class RaftTimeouts {
    /** A leader sends something every 100 ms, and a short stall of its loop adds to that. */
    private static final long SILENCE_US = 400_000;

    private static final long LOYAL_US = 300_000;
    private static final long ASK_AGAIN_US = 50_000;
    private static final long RETRY_US = 100_000;
    private static final long ALONE_US = 600_000;
    private static final long HANDOVER_US = 250_000;

    private final MemberContext memberContext;
    private final Raft raft;
    private final GroupStore store;

    RaftTimeouts(MemberContext memberContext, Raft raft, GroupStore store) {
        this.memberContext = memberContext;
        this.raft = raft;
        this.store = store;
    }

    /** From the last word of a leader, or a vote for a candidate, until this member stands. */
    long silenceUs() {
        String leader = raft.leader();
        return SILENCE_US
                + (leader == null
                        ? ballotUs() + links().jitterUs()
                        : memberContext.transport().delays(leader).jitterUs()
                                + 2 * memberContext.failureDetector().lagUs(leader));
    }

    /** From the last word of its leader until it helps another to stand. */
    long loyalUs() {
        return LOYAL_US + silenceUs() - SILENCE_US;
    }

    /** Until a member that has not answered is asked again. */
    long askAgainUs() {
        return ASK_AGAIN_US + links().roundTripUs();
    }

    /** Between two trials. */
    long trialUs() {
        return RETRY_US + links().answerUs();
    }

    /** For the votes of a candidate. */
    long candidacyUs() {
        return 2 * RETRY_US + ballotUs() + links().jitterUs();
    }

    /** From when one member begins a trial until the others have been asked for their votes. */
    long headStartUs() {
        return 2 * links().roundTripUs() + store.syncUs();
    }

    /** Until a leader that no quorum answers steps down. An answer meets the stalls of both directions, and no successor waits for this. */
    long aloneUs() {
        Delays links = links();
        return ALONE_US + ballotUs() + links.jitterUs() + (links.isSteady() ? 0 : Delays.MOST_JITTER_US);
    }

    /** For a successor to have the whole log on its disk, and win. */
    long handoverUs() {
        return HANDOVER_US + 2 * ballotUs();
    }

    /** A question, the sync of its answer, which may wait for one under way, and the answer. */
    private long ballotUs() {
        return links().roundTripUs() + 2 * store.syncUs();
    }

    /** The worst among the voters. */
    long lagUs() {
        long lagUs = 0;
        for (String voter : raft.voters()) {
            lagUs = Math.max(lagUs, memberContext.failureDetector().lagUs(voter));
        }
        return lagUs;
    }

    private Delays links() {
        Delays worst = Delays.NONE;
        for (String voter : raft.voters()) {
            worst = worst.or(memberContext.transport().delays(voter));
        }
        return new Delays(worst.roundTripUs() + lagUs(), worst.jitterUs());
    }
}
