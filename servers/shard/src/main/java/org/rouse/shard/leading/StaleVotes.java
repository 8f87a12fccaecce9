package org.rouse.shard.leading;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StaleVote;

/** Reports the commits whose sensors' votes grew too old while they waited in the log. An entry cannot be taken back, so nothing can prevent one. */
public final class StaleVotes {
    /** The cluster version from which a commit has the age of its votes. */
    public static final int VERSION = 4;

    private static final String WORD = "stale-vote";

    private StaleVotes() {}

    /** Those among the facts of an entry that has waited this long. */
    public static List<StaleVote> among(List<Fact> facts, long waitedUs) {
        List<StaleVote> found = new ArrayList<>(0);
        long waitedMs = waitedUs / 1000;
        for (Fact fact : facts) {
            Decision decision = fact.getDecided().getDecision();
            long ageMs = decision.getVoteAgeMs() + waitedMs;
            if (decision.getVoteAgeMs() > 0 && ageMs * 1000 > VotingTime.OLDEST_VOTE_US) {
                StaleVote.Builder stale = StaleVote.newBuilder()
                        .setTxn(decision.getTxn())
                        .setUrgency(fact.getDecided().getUrgency())
                        .setAgeMs(ageMs)
                        .setWaitedMs(waitedMs);
                found.add((decision.hasRule() ? stale.setRule(decision.getRule()) : stale.setKey(decision.getKey()))
                        .build());
            }
        }
        return found;
    }

    public static Decision withAge(Decision commit, StaleVote stale) {
        return commit.toBuilder()
                .setVoteAgeMs((int) Math.min(stale.getAgeMs(), Integer.MAX_VALUE))
                .build();
    }

    /** Each goes into the history, and one of a {@code safety} transaction calls a person too. */
    public static void report(LeaderContext context, List<StaleVote> found) {
        report(context, found, true);
    }

    /** Unless {@code isTimed}, no running clock saw the wait, and the text says so. */
    public static void report(LeaderContext context, List<StaleVote> found, boolean isTimed) {
        for (StaleVote stale : found) {
            String subject = stale.hasRule() ? stale.getRule() : stale.getKey();
            String text = Protos.text(stale.getTxn())
                    + " waited for the log, and committed on a sensor's vote that was up to " + stale.getAgeMs()
                    + " ms old" + (isTimed ? "" : " by the date, or more if that was wrong")
                    + "; check that its action still suits the room";
            context.log().record(Fact.newBuilder().setStaleVote(stale));
            context.recordAction("", "", WORD, subject, text);
            if (stale.getUrgency() == Urgency.SAFETY) {
                context.log()
                        .record(Fact.newBuilder()
                                .setRaised(Alarm.newBuilder()
                                        .setKind(WORD)
                                        .setSubject(subject)
                                        .setText(text)
                                        .setSinceUs(context.loop().wallUs())));
            }
        }
    }
}
