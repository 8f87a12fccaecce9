package org.rouse.shard.home;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Proofs;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.participant.TimedParts;
import org.rouse.shard.proto.CommitOrigin;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.SpreadCommit;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.Timing;
import org.rouse.shard.proto.WatchedWrite;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ProofWaits;
import org.rouse.shard.state.StageTimings;
import org.rouse.shard.state.StagedParts;

/** Tells other shards of a commit until they have logged it and their devices have applied it. */
public final class CommitNotifier {
    private static final long REPEAT_AFTER_US = 1_000_000;

    /** A word has the origins of so many commits before its own, so that a long chain on one counter stays cheap. */
    private static final int MOST_IMPLIED = 4;

    private final LeaderContext context;
    private final ShardSender peers;
    private final TimedParts timedParts;
    private long repeatedUs = Long.MIN_VALUE / 2;
    private Set<TxnId> seenLastTime = Set.of();

    CommitNotifier(LeaderContext context, ShardSender peers) {
        this.context = context;
        this.peers = peers;
        timedParts = new TimedParts(context);
    }

    /** What a commit's fact must hold for other shards. {@code watched} has a list for each share. */
    Decided owedBy(
            TxnId txn,
            TransactionSpec.Owner owner,
            Collection<BranchHandle> branches,
            List<List<WatchedWrite>> watched) {
        Decided.Builder decided = Decided.newBuilder();
        boolean countsAtHome = false;
        int writers = 0;
        for (List<WatchedWrite> writes : watched) {
            writers += writes.isEmpty() ? 0 : 1;
            for (WatchedWrite write : writes) {
                countsAtHome |= context.plan().isFarAlternative(write.getOp().getBag());
            }
        }
        if (countsAtHome || writers > 1) {
            watched.forEach(decided.getSpreadBuilder().setTxn(txn).setCountsAtHome(countsAtHome)::addAllWrites);
        }
        for (BranchHandle branch : branches) {
            if (!branch.isHome()) {
                Delivery.Builder delivery = decided.addDeliveriesBuilder()
                        .setTxn(txn)
                        .setBuilding(branch.building)
                        .setToken(branch.token())
                        .setFirstStage(context.clusterVersion() >= 6 ? firstStageOf(branch) : 0);
                if (branch.progress.getAfterCount() > 0) {
                    delivery.addAllSpreads(unheardSpreadsBefore(branch))
                            .addAllOrigins(unheardOriginsBefore(branch))
                            .setAfterTimed(branch.progress.getAfterList().stream()
                                    .flatMap(earlier -> unheard(earlier.getTxn(), branch.building))
                                    .anyMatch(CommitNotifier::involvesTimings));
                }
                delivery.addOrigins(origin(txn, owner));
                if (decided.hasSpread() && branch.progress.getWatchedWritesCount() > 0) {
                    delivery.addSpreads(decided.getSpread());
                }
            }
        }
        return decided.build();
    }

    private static int firstStageOf(BranchHandle branch) {
        return branch.progress.getOpsList().stream()
                .filter(Ops::writes)
                .mapToInt(op -> AbleLines.isOwed(op.getStage()) ? 0 : op.getStage())
                .min()
                .orElse(0);
    }

    /** A shard takes the word of a commit for that of the branches before it, if theirs is lost. */
    private List<SpreadCommit> unheardSpreadsBefore(BranchHandle branch) {
        return branch.progress.getAfterList().stream()
                .flatMap(earlier -> unheard(earlier.getTxn(), branch.building))
                .flatMap(delivery -> delivery.getSpreadsList().stream())
                .filter(spread ->
                        unheard(spread.getTxn(), branch.building).findAny().isPresent())
                .distinct()
                .toList();
    }

    private List<CommitOrigin> unheardOriginsBefore(BranchHandle branch) {
        List<CommitOrigin> all = branch.progress.getAfterList().stream()
                .flatMap(earlier -> unheard(earlier.getTxn(), branch.building))
                .flatMap(delivery -> delivery.getOriginsList().stream())
                .filter(origin ->
                        unheard(origin.getTxn(), branch.building).findAny().isPresent())
                .distinct()
                .toList();
        return all.subList(Math.max(0, all.size() - MOST_IMPLIED), all.size());
    }

    private CommitOrigin.Builder origin(TxnId txn, TransactionSpec.Owner owner) {
        CommitOrigin.Builder origin = CommitOrigin.newBuilder().setTxn(txn).setDecidedSteadyUs(context.steadyUs());
        owner.cascade().ifPresent(origin::setCascade);
        return origin;
    }

    private static boolean involvesTimings(Delivery delivery) {
        return delivery.getTimingsCount() > 0 || delivery.getAfterTimed();
    }

    private Stream<Delivery> unheard(TxnId txn, String building) {
        return of(txn).stream().filter(delivery -> delivery.getBuilding().equals(building) && !delivery.hasLast());
    }

    public void settled(Settled settled) {
        for (Delivery delivery : of(settled.getTxn())) {
            if (delivery.getBuilding().equals(settled.getBuilding())
                    && !delivery.getLast().equals(settled)) {
                context.log().recordLazily(Fact.newBuilder().setSettled(settled));
                timedParts.review(settled.getTxn());
            }
        }
    }

    /** The first stage of a commit of this shard's that is not known to be over everywhere. If that is timed, it starts now at the latest. Zero while its sensor shows no proof. */
    int openStage(TxnId txn) {
        int stage = firstUnfinishedAtThisSite(txn);
        stage = stage == 0 ? 0 : Math.min(stage, context.state().parcels().firstUnfinished(txn));
        List<StagedPart> awaited = ProofWaits.awaited(context.state(), txn);
        if (ProofWatch.unshown(context.state(), awaited) != null
                && awaited.get(0).getStage().getNumber() == stage) {
            return 0;
        }
        if (stage > 0
                && stage != StagedParts.NO_STAGE
                && txn.getHome().equals(context.building())
                && !context.isPaused()) {
            startIfTimed(Stage.newBuilder().setTxn(txn).setNumber(stage).build());
        }
        return stage;
    }

    /** The same, leaving aside the commit's parcels. */
    int firstUnfinishedAtThisSite(TxnId txn) {
        int stage = context.state().staged().firstUnfinished(txn);
        boolean isWayOut = Proofs.isWayOut(stage);
        for (Delivery delivery : isWayOut ? List.<Delivery>of() : of(txn)) {
            stage = Math.min(stage, StagedParts.firstUnfinished(delivery));
        }
        return stage;
    }

    /** Whether the open stage has parts in several buildings, so that this home carries it out for all of them. */
    boolean isShared(TxnId txn, int open) {
        long buildings = of(txn).stream()
                        .filter(delivery -> StagedParts.firstUnfinished(delivery) == open)
                        .count()
                + (context.state().staged().firstUnfinished(txn) == open ? 1 : 0)
                + (context.state()
                                .parcels()
                                .holds(Stage.newBuilder()
                                        .setTxn(txn)
                                        .setNumber(open)
                                        .build())
                        ? 1
                        : 0);
        return buildings > 1;
    }

    private void startIfTimed(Stage stage) {
        Timing timing = StageTimings.find(context.state(), stage);
        if (timing != null && !timing.hasStartSteadyUs()) {
            context.log()
                    .record(Fact.newBuilder().setStageStarted(timing.toBuilder().setStartSteadyUs(context.steadyUs())));
        }
    }

    /** Tells the shards that wait for no more than has been done. */
    void openNextStage(TxnId txn) {
        int open = openStage(txn);
        for (Delivery delivery : of(txn)) {
            if (open > 0 && StagedParts.firstUnfinished(delivery) == open) {
                tell(delivery, peers::send);
            }
        }
    }

    void deliver(TxnId txn, TransactionSpec.Owner owner) {
        if (of(txn).isEmpty()) {
            return;
        }
        OptionalInt cascade = owner.cascade();

        long decidedUs = context.steadyUs();
        for (Delivery delivery : of(txn)) {
            tell(delivery, (building, commit) -> {
                cascade.ifPresent(commit.getConclusionBuilder()::setCascade);
                commit.getConclusionBuilder().setDecidedSteadyUs(decidedUs);
                peers.send(building, commit);
            });
        }
    }

    /** Whatever is neither running here nor in the log has aborted, but only a leader whose barrier commits can know that. */
    void answer(String building, Conclusion inquiry) {
        for (Delivery delivery : of(inquiry.getTxn())) {
            if (involvesTimings(delivery)
                    && delivery.getBuilding().equals(building)
                    && delivery.getToken() == inquiry.getToken()) {
                tell(delivery, (same, commit) -> {
                    commit.getConclusionBuilder()
                            .setAskedTerm(inquiry.getAskedTerm())
                            .setAskedSteadyUs(inquiry.getAskedSteadyUs());
                    peers.send(building, commit);
                });
                return;
            }
        }
        Conclusion.Builder answer = inquiry.toBuilder();
        of(inquiry.getTxn()).stream()
                .filter(delivery ->
                        delivery.getBuilding().equals(building) && delivery.getToken() == inquiry.getToken())
                .forEach(delivery -> answer.setCommit(true)
                        .addAllSpreads(delivery.getSpreadsList())
                        .addAllOrigins(delivery.getOriginsList()));
        context.log()
                .afterBarrier(
                        () -> peers.send(building, PeerMessage.newBuilder().setConclusion(answer)));
    }

    /** Whether this home has committed that branch. It turns false again once the branch's shard has applied all of it. */
    boolean hasCommitted(String building, Conclusion branch) {
        return of(branch.getTxn()).stream()
                .anyMatch(delivery ->
                        delivery.getBuilding().equals(building) && delivery.getToken() == branch.getToken());
    }

    void tick() {
        if (context.steadyUs() - repeatedUs < REPEAT_AFTER_US) {
            return;
        }
        repeatedUs = context.steadyUs();
        context.state().deliveries().forEach((txn, deliveries) -> {
            if (seenLastTime.contains(txn)) {
                deliveries.forEach(delivery -> tell(delivery, peers::sendAgain));
            }
        });
        seenLastTime = new HashSet<>(context.state().deliveries().keySet());
    }

    private List<Delivery> of(TxnId txn) {
        return context.state().deliveries().getOrDefault(txn, List.of());
    }

    /** The stage is worked out first, so that the facts which it rests on are committed when it leaves. */
    private void tell(Delivery delivery, BiConsumer<String, PeerMessage.Builder> send) {
        int open = openStage(delivery.getTxn());
        PeerMessage.Builder commit = PeerMessage.newBuilder()
                .setConclusion(Conclusion.newBuilder()
                        .setTxn(delivery.getTxn())
                        .setToken(delivery.getToken())
                        .setStage(open > 0 && isShared(delivery.getTxn(), open) ? open - 1 : open)
                        .addAllSpreads(delivery.getSpreadsList())
                        .addAllOrigins(delivery.getOriginsList())
                        .setAfterTimed(delivery.getAfterTimed())
                        .setCommit(true));
        // The stage may have only just started, so the timings are read afresh.
        of(delivery.getTxn()).stream().findAny().ifPresent(now -> commit.getConclusionBuilder()
                .addAllTimings(now.getTimingsList()));
        context.log().afterCommit(() -> {
            if (delivery.getTimingsCount() > 0) {
                commit.getConclusionBuilder().setSentSteadyUs(context.steadyUs());
            }
            send.accept(delivery.getBuilding(), commit);
        });
    }
}
