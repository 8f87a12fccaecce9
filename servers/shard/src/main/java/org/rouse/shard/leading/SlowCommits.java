package org.rouse.shard.leading;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PartsDated;

/** A part's bound counts from its commit, and the log has only when that was proposed. This logs it where they are far apart. */
public final class SlowCommits {
    /** A quicker commit is not worth a fact. */
    public static final long SLOW_US = 1_000_000;

    private SlowCommits() {}

    /** For a new leader: dates the parts that its predecessors proposed from this time on. */
    public static void dateInherited(LeaderContext context, long fromUs) {
        date(
                context,
                context.state().pending().entrySet().stream()
                        .filter(owed -> owed.getValue().stream()
                                .flatMap(device -> context.state().device(device).pending().values().stream())
                                .anyMatch(part ->
                                        part.getTxn().equals(owed.getKey()) && part.getSinceSteadyUs() >= fromUs))
                        .map(owed -> owed.getKey()));
    }

    /** These facts of this leader's have only now been committed. */
    static void dateOwn(LeaderContext context, List<Fact> facts) {
        date(
                context,
                facts.stream()
                        .filter(fact -> fact.hasDecided() || fact.hasResolved())
                        .map(fact -> fact.hasDecided()
                                ? fact.getDecided().getDecision().getTxn()
                                : fact.getResolved().getTxn())
                        .filter(context.state().pending()::containsKey));
    }

    private static void date(LeaderContext context, Stream<TxnId> commits) {
        List<TxnId> txns = commits.toList();
        if (!txns.isEmpty() && !context.isPaused()) {
            context.log()
                    .recordLazily(Fact.newBuilder()
                            .setPartsDated(
                                    PartsDated.newBuilder().addAllTxns(txns).setSteadyUs(context.steadyUs())));
        }
    }
}
