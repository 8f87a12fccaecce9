package org.rouse.shard.leading;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StaleVote;

/** Reports the commits whose sensors' votes grew too old, or whose events expired, while they waited in the log. An entry cannot be taken back, so nothing can prevent one. */
public final class StaleVotes {

    /** A wait that no running clock has measured. */
    public static final long UNKNOWN_US = VotingTime.UNKNOWN_AGE_MS * 1000L;

    private static final String WORD = "stale-vote";

    private StaleVotes() {}

    /** Those among the facts of an entry that was proposed at this steady time, and has waited this long. */
    public static List<StaleVote> among(List<Fact> facts, long proposedUs, long waitedUs) {
        List<StaleVote> found = new ArrayList<>(0);
        for (Fact fact : facts) {
            Decision decision = fact.getDecided().getDecision();
            long waitedMs = (beforeProposalUs(fact.getDecided(), proposedUs) + waitedUs) / 1000;
            long ageMs = Math.min(decision.getVoteAgeMs() + waitedMs, VotingTime.UNKNOWN_AGE_MS);
            boolean outlastedAnEvent = fact.getDecided().hasEventsLastUntilUs()
                    && proposedUs + waitedUs > fact.getDecided().getEventsLastUntilUs();
            if (outlastedAnEvent || (decision.getVoteAgeMs() > 0 && ageMs * 1000 > VotingTime.OLDEST_VOTE_US)) {
                StaleVote.Builder stale = StaleVote.newBuilder()
                        .setTxn(decision.getTxn())
                        .setUrgency(fact.getDecided().getUrgency())
                        .setAgeMs(ageMs)
                        .setOutlastedAnEvent(outlastedAnEvent)
                        .setWaitedMs(waitedMs);
                found.add((decision.hasRule() ? stale.setRule(decision.getRule()) : stale.setKey(decision.getKey()))
                        .build());
            }
        }
        return found;
    }

    /** A decision waits for the log's next beat, and its leader may stand still meanwhile. */
    private static long beforeProposalUs(Decided decided, long proposedUs) {
        return decided.getSteadyUs() == 0 ? 0 : Math.max(0, proposedUs - decided.getSteadyUs());
    }

    public static Decision withAge(Decision commit, StaleVote stale) {
        return commit.toBuilder()
                .setVoteAgeMs((int) Math.min(stale.getAgeMs(), Integer.MAX_VALUE))
                .build();
    }

    /** Each goes into the history, and one of a {@code safety} transaction calls a person too. */
    public static void report(LeaderContext context, List<StaleVote> found) {
        for (StaleVote stale : found) {
            String subject = stale.hasRule() ? stale.getRule() : stale.getKey();
            String text =
                    Protos.text(stale.getTxn()) + " " + story(stale) + "; check that its action still suits the room";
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

    private static String story(StaleVote stale) {
        String event = stale.getOutlastedAnEvent() ? "an event that may have expired, and on " : "";
        return stale.getAgeMs() < VotingTime.UNKNOWN_AGE_MS
                ? "waited for the log, and committed on " + event + "a sensor's vote that was up to " + stale.getAgeMs()
                        + " ms old"
                : "committed on " + event
                        + "a sensor's vote of unknown age, since coordinators were down or stood still";
    }
}
