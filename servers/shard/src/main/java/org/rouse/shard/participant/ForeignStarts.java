package org.rouse.shard.participant;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Timing;
import org.rouse.shard.state.StageTimings;

/**
 * Puts the start of another shard's timed stage on this shard's clock, before the word of its commit is acted on.
 *
 * <p>That word may have been held up for any time, so it only makes this shard ask. An answer that comes promptly dates the start.
 * Until then the word counts as lost, which is always safe: the branch stays prepared, and the home repeats itself.
 */
public final class ForeignStarts {
    private static final long CLOSE_ROUND_TRIP_US = 400_000;

    /** A network that is this often slower will not become quicker. The start is then taken to be early rather than late. */
    private static final int MOST_SLOW_ANSWERS = 5;

    private final LeaderContext context;
    private final ShardSender peers;
    private final Consumer<Conclusion> conclude;
    private final Map<TxnId, Waiting> waiting = new LinkedHashMap<>();

    private static final class Waiting {
        /** The first word of the commit, which alone says what set it off. */
        final Conclusion first;

        int slowAnswers;
        boolean behindAnother;

        Waiting(Conclusion first) {
            this.first = first;
        }
    }

    public ForeignStarts(LeaderContext context, ShardSender peers, Consumer<Conclusion> conclude) {
        this.context = context;
        this.peers = peers;
        this.conclude = conclude;
    }

    public void hear(Conclusion word) {
        if (word.getTimingsCount() == 0 && !word.getAfterTimed()) {
            conclude.accept(word);
        } else {
            screen(word);
        }
        for (Waiting next : waiting.isEmpty() ? List.<Waiting>of() : List.copyOf(waiting.values())) {
            if (next.behindAnother) {
                screen(next.first);
            }
        }
    }

    private void screen(Conclusion word) {
        TxnId txn = word.getTxn();
        Prepared branch = context.state().prepared(txn);
        Waiting state = waiting.computeIfAbsent(txn, any -> new Waiting(word));
        state.behindAnother = branch != null && word.getAfterTimed() && hasPredecessors(branch);
        if (state.behindAnother) {
            return;
        }
        if (word.getTimingsList().stream()
                        .anyMatch(timing -> timing.hasStartSteadyUs() && (branch != null || lacksStart(timing)))
                && !isDatedBy(word, state)) {
            peers.send(
                    txn.getHome(),
                    PeerMessage.newBuilder()
                            .setInquiry(Conclusion.newBuilder()
                                    .setTxn(txn)
                                    .setToken(word.getToken())
                                    .setAskedTerm(context.term())
                                    .setAskedSteadyUs(context.steadyUs())));
            return;
        }
        waiting.remove(txn);
        Conclusion.Builder own = word.toBuilder().clearTimings();
        if (state.first.hasCascade()) {
            own.setCascade(state.first.getCascade());
        }
        for (Timing timing : word.getTimingsList()) {
            Timing here = timing.hasStartSteadyUs() ? onOwnClock(timing, word) : timing;
            own.addTimings(here);
            if (here.hasStartSteadyUs() && lacksStart(here)) {
                context.log().record(Fact.newBuilder().setStageStarted(here));
            }
        }
        conclude.accept(own.build());
    }

    private boolean isDatedBy(Conclusion word, Waiting state) {
        return word.getAskedTerm() == context.term()
                && (context.steadyUs() - word.getAskedSteadyUs() <= CLOSE_ROUND_TRIP_US
                        || ++state.slowAnswers >= MOST_SLOW_ANSWERS);
    }

    private Timing onOwnClock(Timing timing, Conclusion answer) {
        long sentUs = answer.getAskedSteadyUs()
                + Math.min(context.steadyUs() - answer.getAskedSteadyUs(), CLOSE_ROUND_TRIP_US) / 2;
        return timing.toBuilder()
                .setStartSteadyUs(sentUs - (answer.getSentSteadyUs() - timing.getStartSteadyUs()))
                .build();
    }

    private boolean lacksStart(Timing told) {
        Timing known = StageTimings.find(context.state(), told.getStage());
        return known != null && !known.hasStartSteadyUs();
    }

    private boolean hasPredecessors(Prepared branch) {
        Set<Long> tokens = new HashSet<>(branch.getAfterList());
        return context.state().prepared().stream().anyMatch(other -> tokens.contains(other.getToken()));
    }
}
