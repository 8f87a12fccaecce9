package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Names;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.HalfShown;
import org.rouse.shard.proto.SpreadCommit;
import org.rouse.shard.proto.StateImage;
import org.rouse.shard.proto.WatchedWrite;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;

/**
 * Lets a rule see a commit whole, although each building's share of it arrives by itself: this shard's in its own log, and the
 * others' through their feeds.
 *
 * <p>Each share names the writes of all. From the first that arrives, the rest are kept here, and rules are matched as if those had
 * arrived too. They are committed, so they will. Nothing waits, and so a building that is down holds no rule up.
 *
 * <p>For alternatives the order of two commits matters too. So a commit that this shard decides counts for them at once, before its client
 * can be told and send the next.
 */
public final class SpreadCommits {
    private final ShardState state;
    private final Map<TxnId, HalfShown> halfShown = new LinkedHashMap<>();

    SpreadCommits(ShardState state) {
        this.state = state;
    }

    /** Those of a branch's ops that a rule may watch together with another building's bags. */
    public static List<WatchedWrite> watchedWrites(Plan plan, List<Op> ops) {
        List<WatchedWrite> writes = new ArrayList<>(0);
        for (Op op : ops) {
            if ((op.getVerb() == Verb.GET || op.getVerb() == Verb.PUT)
                    && op.getStage() == 0
                    && plan.isWatchedAcrossBuildings(op.getBag())) {
                writes.add(WatchedWrite.newBuilder()
                        .setOp(op)
                        .setReplaces(Ops.effect(op, plan) instanceof Effect.Put put && put.replaces())
                        .build());
            }
        }
        return writes;
    }

    /** What has yet to arrive of the commits that a rule's bags show in part, or that count for its alternatives. */
    public List<Effect> missingFrom(List<String> bags, boolean hasAlternatives) {
        if (halfShown.isEmpty()) {
            return List.of();
        }
        return halfShown.values().stream()
                .filter(half -> (hasAlternatives && half.getDecidedHere())
                        || !Collections.disjoint(half.getShownBagsList(), bags))
                .flatMap(half -> half.getAwaited().getWritesList().stream())
                .filter(write -> bags.contains(bag(write)) && !isPutAlready(write))
                .map(SpreadCommits::effect)
                .toList();
    }

    public List<TxnId> awaitedFrom(String building) {
        return halfShown.values().stream()
                .map(HalfShown::getAwaited)
                .filter(commit -> commit.getWritesList().stream().anyMatch(isIn(building)))
                .map(SpreadCommit::getTxn)
                .toList();
    }

    /** This shard is the commit's home, and has applied its own share. */
    void decided(TxnId txn, SpreadCommit spread) {
        if (spread.getCountsAtHome()) {
            HalfShown half = HalfShown.newBuilder()
                    .setAwaited(spread)
                    .setDecidedHere(true)
                    .build();
            halfShown.put(txn, half);
            touchAlternatives(half);
        }
        applied(txn, spread);
    }

    private void touchAlternatives(HalfShown half) {
        half.getAwaited().getWritesList().stream()
                .map(SpreadCommits::bag)
                .filter(bag -> half.getDecidedHere() && state.plan.isFarAlternative(bag))
                .forEach(state.shardBags::touch);
    }

    /** This shard has applied its own share. {@code spread} is empty for most commits. */
    void applied(TxnId txn, SpreadCommit spread) {
        if (spread.getWritesCount() > 0 || !halfShown.isEmpty()) {
            arrived(txn, spread, state.plan.source().getBuilding());
        }
        for (int index = 0; index < spread.getWritesCount(); index++) {
            String bag = bag(spread.getWrites(index));
            if (state.plan.exported().contains(bag)) {
                state.shardBags.feed().add(bag, BagChange.newBuilder().setSpread(spread));
                return;
            }
        }
    }

    void fed(String building, SpreadCommit spread) {
        arrived(spread.getTxn(), spread, building);
    }

    /** The feed has passed these commits without naming them, as when it had a gap. */
    void passed(String building, Collection<TxnId> txns) {
        for (TxnId txn : txns) {
            HalfShown half = halfShown.get(txn);
            if (half != null) {
                half.getShownBagsList().forEach(state.shardBags::touch);
                touchAlternatives(half);
                arrived(txn, SpreadCommit.getDefaultInstance(), building);
            }
        }
    }

    void followPlan() {
        List.copyOf(halfShown.values()).forEach(half -> keep(half.toBuilder(), write -> true));
    }

    void writeTo(StateImage.Builder image) {
        image.addAllHalfShown(halfShown.values());
    }

    void readFrom(StateImage image) {
        image.getHalfShownList().forEach(half -> halfShown.put(half.getAwaited().getTxn(), half));
    }

    private void arrived(TxnId txn, SpreadCommit spread, String building) {
        HalfShown known = halfShown.get(txn);
        HalfShown.Builder half =
                known != null ? known.toBuilder() : HalfShown.newBuilder().setAwaited(spread);
        half.addAllShownBags(half.getAwaited().getWritesList().stream()
                .filter(isIn(building))
                .map(SpreadCommits::bag)
                .filter(bag -> state.shardBags.bag(bag) != null)
                .distinct()
                .toList());
        if (half.getShownBagsCount() > 0 || half.getDecidedHere()) {
            keep(half, isIn(building).negate());
        }
    }

    /** This shard was prepared before any share was applied. So its own is still to come only while it is prepared. */
    private void keep(HalfShown.Builder half, Predicate<WatchedWrite> awaited) {
        TxnId txn = half.getAwaited().getTxn();
        List<WatchedWrite> writes = half.getAwaited().getWritesList().stream()
                .filter(awaited)
                .filter(write ->
                        state.plan.owns(bag(write)) ? state.prepared(txn) != null : state.plan.imports(bag(write)))
                .toList();
        if (writes.isEmpty()) {
            halfShown.remove(txn);
        } else {
            half.getAwaitedBuilder().clearWrites().addAllWrites(writes);
            halfShown.put(txn, half.build());
        }
    }

    private boolean isPutAlready(WatchedWrite write) {
        IndexedBag copy = state.shardBags.bag(bag(write));
        return write.getOp().getVerb() == Verb.PUT
                && !write.getReplaces()
                && copy != null
                && copy.get(write.getOp().getEntry().getId()) != null;
    }

    private static Effect effect(WatchedWrite write) {
        Entry entry = Protos.entry(write.getOp().getEntry());
        return write.getOp().getVerb() == Verb.GET
                ? new Effect.Take(bag(write), entry)
                : new Effect.Put(bag(write), entry, write.getReplaces());
    }

    private static Predicate<WatchedWrite> isIn(String building) {
        return write -> Names.building(bag(write)).equals(building);
    }

    private static String bag(WatchedWrite write) {
        return write.getOp().getBag();
    }
}
