package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.proto.Begun;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Resolved;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.Timing;
import org.rouse.shard.proto.TookOver;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/** Applies the facts that end transactions. */
final class TransactionFacts {
    private TransactionFacts() {}

    /** Only the leader that bound a transaction knows enough to commit it. */
    static void abortUndecided(ShardState state, TookOver tookOver, ShardState.Listener listener) {
        for (Begun begun : List.copyOf(state.undecided.values())) {
            Decision.Builder decision = begun.getAttempt().toBuilder()
                    .setProposedUs(tookOver.getWallUs())
                    .setOutcome(Outcome.ABORTED)
                    .setReason(Reason.FAILOVER)
                    .setDetail("the building's leader changed before the decision");
            decide(
                    state,
                    Decided.newBuilder()
                            .setDecision(decision)
                            .setLinesHash(begun.getLinesHash())
                            .setUrgency(begun.getUrgency())
                            .build(),
                    listener);
        }
    }

    static void decide(ShardState state, Decided proposed, ShardState.Listener listener) {
        List<Op> ops = proposed.getDecision().getOpsList();
        String broken = firstBrokenStoreBag(state, ops);
        Decided decided = broken == null ? proposed : asAborted(proposed, broken);
        TxnId txn = decided.getDecision().getTxn();
        state.undecided.remove(txn);
        Stage follows =
                decided.getDecision().hasFollows() ? decided.getDecision().getFollows() : null;
        if (decided.getDecision().getOutcome() == Outcome.COMMITTED) {
            state.committed++;
            // The end of a hold is no newer decision, so it leaves alone a renewal that waits after "then".
            boolean supersedes =
                    state.factVersion < 3 || !decided.getDecision().getRule().equals(Owners.TIME_IS_UP);
            dateChanges(state, decided.getSteadyUs());
            WatchedOutputs watched = new WatchedOutputs(state, supersedes ? ops : List.of(), decided.getSteadyUs());
            Latches.note(
                    state,
                    ops,
                    decided.getUrgency(),
                    txn,
                    follows,
                    decided.getDecision().getRule());
            List<Timing> timings = StageTimings.of(state, decided);
            StageTimings.around(
                    state,
                    timings,
                    ops,
                    () -> commit(state, txn, follows, ops, decided.getUrgency(), decided.getSteadyUs(), supersedes));
            LeftOut.keep(
                    state,
                    txn,
                    follows,
                    ops,
                    decided.getUrgency(),
                    decided.getDecision().getRule(),
                    decided.getSteadyUs());
            watched.overtake(txn, follows);
            if (Lists.any(ops, op -> AbleLines.writtenStage(op.getStage()) > 0)) {
                state.staged.promise(
                        txn,
                        ops,
                        any -> false,
                        ops.stream()
                                .mapToInt(op -> AbleLines.writtenStage(op.getStage()))
                                .max()
                                .orElse(0),
                        decided.getUrgency(),
                        decided.getDecision().getRule(),
                        decided.getSteadyUs());
            }
            state.earlierStages.note(
                    follows == null ? txn : follows.getTxn(),
                    ops,
                    follows == null && state.staged.hasAnyOf(txn) ? state.earlierStages.abroad(ops) : List.of());
            ProofWaits.committed(state, decided);
            SafetyCommands.note(
                    state,
                    ops,
                    decided.getUrgency(),
                    follows == null ? txn : follows.getTxn(),
                    decided.getDecision().getRule(),
                    decided.getSteadyUs());
            state.spread.decided(txn, decided.getSpread());
            state.takenAbroad.note(decided.getDecision(), state);
            state.alarms.raise(decided, state.plan, state.factVersion, listener);
            state.rules.committed(decided, state);
            if (decided.getDeliveriesCount() > 0) {
                state.deliveries.put(txn, decided.getDeliveriesList());
            }
            StageTimings.promise(state, txn, timings);
        } else {
            state.aborted++;
            if (follows != null && decided.getDecision().getReason() == Reason.UNPROVEN) {
                ProofWaits.fail(state, follows, decided.getSteadyUs());
            }
            if (follows != null && decided.getDecision().getReason() == Reason.SUPERSEDED) {
                state.staged.recorded(
                        follows,
                        decided.getDecision().getBag(),
                        decided.getDecision().getProposedUs());
                if (decided.hasReceipt()) {
                    state.unapplied.superseded(
                            follows.getTxn(), decided.getDecision().getBag());
                }
            }
        }
        state.parcels.decided(decided);
        listener.decided(decided);
    }

    static void resolve(ShardState state, Resolved resolved) {
        Prepared prepared = requireNonNull(state.prepared.remove(resolved.getTxn()));
        if (resolved.getCommit()) {
            long decidedUs =
                    resolved.getDecidedSteadyUs() != 0 ? resolved.getDecidedSteadyUs() : resolved.getSteadyUs();
            dateChanges(state, decidedUs);
            boolean isUndated = resolved.getDecidedSteadyUs() == 0;
            if (prepared.getSteadyUs() != 0
                    && isOvertaken(state, prepared, isUndated ? prepared.getSteadyUs() : decidedUs)) {
                state.shardBags.feed().comesLate(isUndated);
            }
            WithheldCommands withheld = new WithheldCommands(state, prepared, resolved.getWithheldList());
            List<Op> ops = withheld.rest();
            WatchedOutputs watched = new WatchedOutputs(state, ops, resolved.getSteadyUs());
            Latches.note(
                    state,
                    ops,
                    prepared.getUrgency(),
                    prepared.getTxn(),
                    prepared.hasFollows() ? prepared.getFollows() : null,
                    prepared.getSafetyRule());
            StageTimings.around(
                    state,
                    resolved.getTimingsList(),
                    ops,
                    () -> commit(
                            state,
                            prepared.getTxn(),
                            prepared.hasFollows() ? prepared.getFollows() : null,
                            ops,
                            prepared.getUrgency(),
                            resolved.getSteadyUs(),
                            true));
            SafetyCommands.note(
                    state,
                    ops,
                    prepared.getUrgency(),
                    prepared.hasFollows() ? prepared.getFollows().getTxn() : prepared.getTxn(),
                    prepared.getSafetyRule(),
                    state.factVersion >= 5 ? decidedUs : resolved.getSteadyUs());
            state.spread.applied(prepared.getTxn(), resolved.getSpread());
            LeftOut.keep(
                    state,
                    prepared.getTxn(),
                    prepared.hasFollows() ? prepared.getFollows() : null,
                    ops,
                    prepared.getUrgency(),
                    prepared.getSafetyRule(),
                    resolved.getSteadyUs());
            watched.overtake(prepared.getTxn(), prepared.hasFollows() ? prepared.getFollows() : null);
            if (prepared.getStaged() || (resolved.getWithheldCount() > 0 && !prepared.hasFollows())) {
                state.staged.promise(
                        prepared.getTxn(),
                        prepared.getOpsList(),
                        withheld::has,
                        prepared.getLastStage(),
                        prepared.getUrgency(),
                        prepared.getSafetyRule(),
                        resolved.getSteadyUs());
                StageTimings.promise(state, prepared.getTxn(), resolved.getTimingsList());
            }
            state.earlierStages.note(
                    prepared.hasFollows() ? prepared.getFollows().getTxn() : prepared.getTxn(),
                    ops,
                    prepared.getEarlierAbroadList());
        }
    }

    /** Whether a store bag that the share writes has changed since this time. */
    private static boolean isOvertaken(ShardState state, Prepared share, long sinceUs) {
        return Lists.any(share.getOpsList(), op -> {
            OperatorNotes.Change last = state.notes.lastChange(op.getBag());
            return last != null
                    && last.steadyUs() > sinceUs
                    && Ops.writes(op)
                    && state.plan.stores().contains(op.getBag());
        });
    }

    static void settle(ShardState state, Settled settled) {
        state.unapplied.note(settled);
        List<Delivery> left = new ArrayList<>();
        for (Delivery delivery : state.deliveries.getOrDefault(settled.getTxn(), List.of())) {
            if (!delivery.getBuilding().equals(settled.getBuilding())) {
                left.add(delivery);
            } else if (settled.getPendingCount() + settled.getOverdueCount() > 0) {
                left.add(delivery.toBuilder().setLast(settled).clearSpreads().build());
            }
        }
        if (left.isEmpty()) {
            state.deliveries.remove(settled.getTxn());
        } else {
            state.deliveries.put(settled.getTxn(), List.copyOf(left));
        }
        state.staged.heardOf(settled.getTxn());
    }

    /** Other buildings' rules order a commit's changes by this time. */
    private static void dateChanges(ShardState state, long decidedUs) {
        if (state.factVersion >= 4) {
            state.shardBags.feed().dateFact(decidedUs);
        }
    }

    static void commit(
            ShardState state,
            TxnId txn,
            @Nullable Stage follows,
            List<Op> ops,
            Urgency urgency,
            long steadyUs,
            boolean supersedes) {
        state.unapplied.forgetOld(steadyUs);
        for (Op op : ops) {
            if (supersedes) {
                ProofWaits.commanded(state, op, txn, follows, urgency);
            }
            BagRef bag = new BagRef(op.getBag());
            if (!Ops.writes(op) || op.getStage() > 0 || op.getBag().equals(Names.ALARMS) || !bag.isOwn(state)) {
                continue;
            }
            List<TupleData> earlier = EarlierOutputs.before(state, op);
            boolean catchesUp = state.factVersion >= LeftOut.CATCH_UP_VERSION
                    && op.getNumber() > 0
                    && LeftOut.isBehind(state, op.getBag());
            if (op.getVerb() == Verb.GET) {
                state.take(op.getBag(), op.getEntry().getId());
            } else if (op.getVerb() == Verb.PUT) {
                Entry entry = Protos.entry(op.getEntry());
                if (Plan.role(bag.spec(state), entry.tuple()) == PointSpec.Role.ACTUATOR) {
                    state.shardBags.replace(op.getBag(), entry);
                } else {
                    state.shardBags.add(op.getBag(), entry);
                }
            } else {
                DeviceFacts.hold(state, op, steadyUs);
                LeftOut.passedBy(state, op, follows);
            }
            DeviceState device = bag.device(state);
            if (op.getNumber() > 0 && device != null) {
                DeviceFacts.pend(
                        state, op.getBag(), pending(state, device, op, txn, urgency, steadyUs, earlier, catchesUp));
            }
            if (supersedes) {
                state.staged.written(op, ops, txn, follows);
            }
        }
        if (follows != null) {
            ops.forEach(op -> state.staged.sweep(op.getBag()));
        }
    }

    private static PendingPart pending(
            ShardState state,
            DeviceState device,
            Op op,
            TxnId txn,
            Urgency urgency,
            long steadyUs,
            List<TupleData> earlier,
            boolean catchesUp) {
        PendingPart.Builder part = PendingPart.newBuilder()
                .setNumber(op.getNumber())
                .setTxn(txn)
                .setSinceSteadyUs(steadyUs)
                .setUrgency(urgency);
        if (state.factVersion >= 3) {
            PendingPart earlierOps = device.pending.get(op.getNumber());
            part.setCatchesUp(catchesUp || (earlierOps != null && earlierOps.getCatchesUp()));
            part.setFleeting(
                    (earlierOps != null && earlierOps.getFleeting()) || JoinSnapshots.isFleeting(state.plan, op));
        }
        boolean commands = op.getVerb() == Verb.PUT || (op.getVerb() == Verb.HOLD && state.factVersion >= 3);
        if (commands && !op.getEntry().getTuple().getFields(1).hasText()) {
            part.setValue(op.getEntry().getTuple().getFields(1));
        }
        earlier.forEach(part::addEarlier);
        return part.build();
    }

    /** The log, not the scheduler, has the last word on store bags. */
    private static @Nullable String firstBrokenStoreBag(ShardState state, List<Op> ops) {
        List<Effect> earlier = new ArrayList<>();
        ArrayDeque<Op> undecoded = new ArrayDeque<>(ops.size());
        record Stored(IndexedBag bag, long id) {}
        Map<Stored, Verb> written = new HashMap<>(4);
        for (Op op : ops) {
            String name = op.getBag();
            IndexedBag bag = state.plan.stores().contains(name) ? state.shardBags.bag(name) : null;
            if (bag == null || op.getStage() > 0) {
                continue;
            }
            long id = op.getEntry().getId();
            if (op.getVerb() == Verb.NONE) {
                // Only a none needs the earlier ops' tuples, which are dear to decode.
                while (!undecoded.isEmpty()) {
                    earlier.add(Ops.effect(undecoded.remove(), state.plan));
                }
                Pattern pattern = Protos.pattern(op.getPatternList());
                if (Overlay.find(state.shardBags.find(name, pattern), name, pattern, earlier)
                        .hasNext()) {
                    return name;
                }
            } else if (op.getVerb() == Verb.PUT) {
                written.putIfAbsent(new Stored(bag, id), Verb.PUT);
            } else {
                Stored tuple = new Stored(bag, id);
                Verb last = op.getVerb() == Verb.GET ? written.put(tuple, Verb.GET) : written.get(tuple);
                if (last == Verb.GET || (last == null && bag.get(id) == null)) {
                    return name;
                }
            }
            undecoded.add(op);
        }
        return null;
    }

    private static Decided asAborted(Decided decided, String bag) {
        return decided.toBuilder()
                .setDecision(decided.getDecision().toBuilder()
                        .clearOps()
                        .setOutcome(Outcome.ABORTED)
                        .setReason(Reason.NOK)
                        .setBag(bag)
                        .setDetail("the bag changed before the decision"))
                .build();
    }
}
