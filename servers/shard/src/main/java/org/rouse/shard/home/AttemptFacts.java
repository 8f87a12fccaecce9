package org.rouse.shard.home;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Line;
import org.rouse.rules.Resets;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Begun;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Value;

/** What the log is told of one transaction: that it has begun, if it gets as far as devices, and its one result. */
final class AttemptFacts {
    /** The reasons for which a client's request is refused if it has woken nobody, and what an abort calls each. */
    private static final Map<Reason, Reason> REFUSALS =
            Map.of(Reason.INVALID, Reason.NOK, Reason.BUDGET, Reason.BUDGET, Reason.OVERLOAD, Reason.DEADLINE);

    private final LeaderContext context;
    private final TxnId id;
    private final TransactionSpec work;
    private final long begunWallUs;
    private boolean announced;
    private boolean inTheLog;

    AttemptFacts(LeaderContext context, TxnId id, TransactionSpec work) {
        this.context = context;
        this.id = id;
        this.work = work;
        begunWallUs = context.loop().wallUs();
    }

    /** Logs that the transaction has begun, so that it gets a result whatever becomes of this leader. Only the first call counts. */
    void begun(Runnable onCommit) {
        if (!announced) {
            announced = true;
            Begun.Builder begun = Begun.newBuilder()
                    .setAttempt(attempt())
                    .setLinesHash(work.cause().getLinesHash())
                    .setUrgency(work.urgency());
            context.log().record(Fact.newBuilder().setBegun(begun));
            context.log().afterCommit(() -> {
                inTheLog = true;
                onCommit.run();
            });
        }
    }

    boolean isInTheLog() {
        return inTheLog;
    }

    Decision committed(List<Op> ops, int voteAgeMs, Decided owed, Map<String, Value> vouched) {
        long commits = context.state().committed();
        Decided.Builder decided =
                work.owner().withValues(work.cause().toBuilder(), vouched).mergeFrom(owed);
        for (Op op : ops) {
            if (op.getToOtherSite() && !decided.hasParcel()) {
                Parcel.Builder parcel =
                        ParcelSender.number(decided.getParcelBuilder(), context).setUrgency(work.urgency());
                work.owner().cascade().ifPresent(parcel::setCascade);
            }
        }
        Decision decision = decide(
                decided,
                work.owner()
                        .withDoubt(attempt())
                        .setOutcome(Outcome.COMMITTED)
                        .addAllOps(ops)
                        .setVoteAgeMs(voteAgeMs));
        if (context.state().committed() == commits) {
            throw new IllegalStateException(
                    "the log turned down " + Protos.text(id) + ", which held all that it needed");
        }
        return decision;
    }

    Decision failed(Progress why, boolean reachedDevices) {
        boolean refused = !work.isRule() && !reachedDevices && REFUSALS.containsKey(why.getReason());
        return decide(
                work.cause().toBuilder().clearMark(),
                attempt()
                        .setOutcome(refused ? Outcome.REFUSED : Outcome.ABORTED)
                        .setReason(refused ? why.getReason() : REFUSALS.getOrDefault(why.getReason(), why.getReason()))
                        .setBag(blamed(why))
                        .setDetail(why.getDetail())
                        .setInterlock(context.clusterVersion() >= 6 ? why.getInterlock() : "")
                        .addAllLatchedBy(
                                context.clusterVersion() >= Resets.CLUSTER_VERSION
                                        ? why.getLatchedByList()
                                        : List.of()));
    }

    /** The bag that it names, or else the transaction's first. */
    String blamed(Progress why) {
        return !why.getBag().isEmpty()
                ? why.getBag()
                : Stream.concat(work.program().when.stream(), work.program().actions.stream())
                        .map(Line::bag)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse("");
    }

    private Decision decide(Decided.Builder decided, Decision.Builder outcome) {
        Decision decision = outcome.setProposedUs(context.loop().wallUs()).build();
        decided.setDecision(decision).setUrgency(work.urgency()).setSteadyUs(context.steadyUs());
        context.log().record(Fact.newBuilder().setDecided(decided));
        return decision;
    }

    private Decision.Builder attempt() {
        return work.cause().getDecision().toBuilder().setTxn(id).setBegunUs(begunWallUs);
    }
}
