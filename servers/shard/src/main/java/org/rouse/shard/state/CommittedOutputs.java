package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.Value;

/**
 * What an output would show had its device never been absent: all that it was given, and all that was {@linkplain LeftOut left out}.
 * A delivery changes none of this. A stage that waits after {@code then} counts only once its follow-up has committed.
 */
public final class CommittedOutputs {
    private CommittedOutputs() {}

    /** The value that drives the output, or null if it has none. */
    public static @Nullable Value value(ShardState state, String device, String point, long steadyUs) {
        List<Op> holds = holds(state, device, point, steadyUs).reachable();
        return holds.isEmpty() ? base(state, device, point) : PriorityLayers.value(holds.get(0));
    }

    /** The value beneath all holds, or null if it has none. */
    public static @Nullable Value base(ShardState state, String device, String point) {
        Op put = leftOutPut(state, device, point);
        return put != null ? PriorityLayers.value(put) : state.shardBags.pointValue(device, point);
    }

    /** Those that are left out have taken one another's place, so they have one value. */
    public static @Nullable Op leftOutPut(ShardState state, String device, String point) {
        return LeftOut.owedTo(state, device, point).stream()
                .filter(op -> op.getVerb() == Verb.PUT)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    /** A left-out {@code safety} put has marked the holds that it ends, or has struck them off. */
    public static PriorityLayers holds(ShardState state, String device, String point, long steadyUs) {
        DeviceState given = state.device(device);
        List<Op> oldestFirst = new ArrayList<>();
        for (Holding hold : given.output(point).holds()) {
            if (given.mayBeInForce(hold, steadyUs) && !hold.getOp().getToBeReleased()) {
                oldestFirst.add(hold.getOp());
            }
        }
        for (Op owed : LeftOut.owedTo(state, device, point)) {
            oldestFirst.removeIf(hold -> Ops.replaces(owed, hold));
            if (owed.getVerb() == Verb.HOLD) {
                long older = oldestFirst.stream()
                        .takeWhile(hold -> !LeftOut.liesBeneath(owed, hold))
                        .count();
                oldestFirst.add((int) older, owed);
            }
        }
        PriorityLayers layers = new PriorityLayers();
        oldestFirst.forEach(layers::play);
        return layers;
    }

    /** Oldest first. */
    public static List<SafetyCommand> latches(ShardState state, String device, String point) {
        List<SafetyCommand> latches = Latches.on(state, device, point);
        for (StagedPart part : LeftOut.owedTo(state, device)) {
            for (Op op : part.getOpsList()) {
                if (op.getVerb() == Verb.PUT && Ops.point(op).equals(point)) {
                    latches = new ArrayList<>(latches);
                    latches.removeIf(
                            latch -> !latch.getTuple().equals(op.getEntry().getTuple()));
                    if (part.getUrgency() == Urgency.SAFETY) {
                        latches.add(Latches.command(op, part.getStage().getTxn(), part.getSafetyRule()));
                    }
                }
            }
        }
        return latches;
    }
}
