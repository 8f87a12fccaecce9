package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.Value;

/**
 * A commit's own timed holds above the proof that it awaits. Their end is no other commit's doing, so {@link WatchedOutputs} does not see
 * it, but it ends the wait all the same if the output then takes another value.
 */
public final class TimedHoldsAbove {
    private static final List<Urgency> LOWEST_FIRST =
            List.of(Urgency.COMFORT, Urgency.NORMAL, Urgency.MANUAL, Urgency.SAFETY);

    private TimedHoldsAbove() {}

    /** The device whose output has lost the value of such a hold, or null. */
    public static @Nullable String lapsed(ShardState state, TxnId txn, long nowUs) {
        return given(state, txn).stream()
                .filter(hold -> hasLapsed(state, hold, nowUs))
                .map(Op::getBag)
                .findFirst()
                .orElse(null);
    }

    /** When the next hold on one of their outputs is due to end. */
    public static long nextEndUs(ShardState state, TxnId txn, long nowUs) {
        return given(state, txn).stream()
                .flatMap(own -> state.device(own.getBag()).output(Ops.point(own)).holds().stream())
                .mapToLong(hold -> ActuatorHolds.endsUs(hold, nowUs))
                .filter(endsUs -> endsUs > nowUs)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Those that no later line above the proof replaces, on devices that the commit owes nothing more before it. */
    private static List<Op> given(ShardState state, TxnId txn) {
        List<StagedPart> parts = state.staged.of(txn);
        List<Op> holds = new ArrayList<>(0);
        for (StagedPart part : parts) {
            if (!Lists.any(part.getWatchedList(), TimedHoldsAbove::isTimedHold)) {
                continue;
            }
            int proof = ProofWaits.awaited(state, txn).stream()
                    .mapToInt(awaited -> awaited.getStage().getNumber())
                    .findFirst()
                    .orElse(0);
            if (Lists.any(
                    parts,
                    owed -> owed.getBag().equals(part.getBag())
                            && owed.getOpsCount() > 0
                            && owed.getStage().getNumber() < proof)) {
                continue;
            }
            for (Op own : Lists.only(part.getWatchedList(), op -> AbleLines.writtenStage(op.getStage()) < proof)) {
                holds.removeIf(earlier -> earlier.getBag().equals(part.getBag()) && Ops.replaces(own, earlier));
                if (isTimedHold(own)) {
                    holds.add(own.toBuilder().setBag(part.getBag()).build());
                }
            }
        }
        return holds;
    }

    private static boolean isTimedHold(Op op) {
        return op.getVerb() == Verb.HOLD && op.getLastsMs() > 0;
    }

    /** The end of a hold beneath a higher one changes nothing. */
    private static boolean hasLapsed(ShardState state, Op own, long nowUs) {
        DeviceState device = state.device(own.getBag());
        String point = Ops.point(own);
        List<Op> ended = device.output(point).holds().stream()
                .filter(hold -> !device.keeps(hold, nowUs))
                .map(Holding::getOp)
                .toList();
        List<Op> left = Lists.only(
                CommittedOutputs.holds(state, own.getBag(), point, nowUs).all(), hold -> !ended.contains(hold));
        Op top = left.isEmpty() ? null : left.get(left.size() - 1);
        Value value = top == null ? CommittedOutputs.base(state, own.getBag(), point) : PriorityLayers.value(top);
        return !PriorityLayers.value(own).equals(value)
                && !Lists.any(
                        left,
                        hold -> Ops.replaces(own, hold)
                                || LOWEST_FIRST.indexOf(hold.getPriority()) > LOWEST_FIRST.indexOf(own.getPriority()));
    }
}
