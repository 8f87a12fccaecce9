package org.rouse.shard.leading;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StaleVote;

/**
 * Judges the votes of a leader's own commits. A leader that stood still with both its clocks learns of that from a gateway, maybe only after
 * it has committed on an old vote. So each commit is kept for as long as that news can take, and judged again when it comes.
 */
public final class RecentVotes {
    private final LeaderContext context;
    private final ArrayDeque<Commit> unreported = new ArrayDeque<>();

    private record Commit(List<Fact> decided, long proposedUs, long committedUs) {}

    RecentVotes(LeaderContext context) {
        this.context = context;
    }

    /** Reports and returns the stale votes of an entry that has just been committed. */
    List<StaleVote> committed(List<Fact> facts, long proposedUs) {
        long nowUs = context.steadyUs();
        forgetBefore(nowUs - SuspendDetector.BACKLOG_US);
        List<StaleVote> stale = new ArrayList<>(0);
        for (Fact fact : facts) {
            if (fact.getDecided().getDecision().getVoteAgeMs() > 0
                    || fact.getDecided().hasEventsLastUntilUs()) {
                Commit commit = new Commit(List.of(fact), proposedUs, nowUs);
                List<StaleVote> found = judge(commit);
                stale.addAll(found);
                if (found.isEmpty()) {
                    unreported.add(commit);
                }
            }
        }
        return stale;
    }

    /** A gateway has shown that the steady clock stood still. */
    public void stoodStill() {
        forgetBefore(context.steadyUs() - SuspendDetector.BACKLOG_US);
        unreported.removeIf(commit -> !judge(commit).isEmpty());
    }

    /** What is known of a standstill is only its least length, so a vote that it makes stale has no known age. */
    private List<StaleVote> judge(Commit commit) {
        long lostUs = context.suspendDetector().lostSinceUs(commit.proposedUs - 1);
        List<StaleVote> stale =
                StaleVotes.among(commit.decided, commit.proposedUs, commit.committedUs - commit.proposedUs + lostUs);
        if (lostUs > 0 && !stale.isEmpty()) {
            stale = StaleVotes.among(commit.decided, commit.proposedUs, StaleVotes.UNKNOWN_US);
        }
        StaleVotes.report(context, stale);
        return stale;
    }

    private void forgetBefore(long steadyUs) {
        while (!unreported.isEmpty() && unreported.getFirst().committedUs < steadyUs) {
            unreported.removeFirst();
        }
    }
}
