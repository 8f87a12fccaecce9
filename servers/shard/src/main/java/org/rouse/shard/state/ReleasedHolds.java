package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.WrittenValues;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Holding;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * What a join did about {@linkplain LeftOut left-out} releases in entries of cluster version 6. It is kept for their replay: a leader now
 * delivers what is owed before the join.
 */
final class ReleasedHolds {
    private ReleasedHolds() {}

    /**
     * Takes all that is owed into the snapshot, since a release alone would uncover a value that a put has replaced or a hold is to cover.
     * The deliveries still follow.
     */
    static void leaveOutOfSnapshot(ShardState state, String name) {
        DeviceState device = state.device(name);
        List<Op> owed = owedTo(state, name);
        if (!changeTheSnapshot(state, name, owed)) {
            return;
        }
        device.changeOutputs(output -> output.without(hold -> isReleased(hold, owed)));
        for (Op op : owed) {
            if (op.getVerb() == Verb.PUT) {
                state.shardBags.replace(name, new Entry(DeviceTupleIds.put(device.nextNumber++, 0), command(op)));
            } else if (op.getVerb() == Verb.HOLD) {
                Op hold = numbered(op, device.nextNumber++);
                // Only a hold with no time can be left out, so it needs no date.
                device.change(Ops.point(op), output -> output.afterHold(hold, 0, false));
            }
        }
        state.shardBags.touch(name);
    }

    private static boolean changeTheSnapshot(ShardState state, String name, List<Op> owed) {
        List<String> released = state.device(name).holds().stream()
                .filter(hold -> isReleased(hold, owed))
                .map(ActuatorHolds::point)
                .toList();
        return !released.isEmpty()
                && Stream.concat(released.stream(), owed.stream().map(Ops::point))
                        .noneMatch(point -> mayBeUnsafe(state, name, point, owed));
    }

    private static Op numbered(Op owed, long number) {
        Op.Builder hold = owed.toBuilder().clearStage().clearLeftOut().setNumber(number);
        hold.getEntryBuilder().setId(DeviceTupleIds.put(number, 0));
        return hold.build();
    }

    private static List<Op> owedTo(ShardState state, String name) {
        return state.staged.on(name).stream()
                .filter(LeftOut::is)
                .flatMap(part -> part.getOpsList().stream().map(op -> PriorityLayers.asPlayed(op, part.getUrgency())))
                .toList();
    }

    /** Its owner's next hold ends it too, and has taken the place of any release that was owed. So does a {@code safety} put. */
    private static boolean isReleased(Holding hold, List<Op> owed) {
        return hold.getOp().getToBeReleased() || Lists.any(owed, op -> ends(op, hold));
    }

    private static boolean ends(Op op, Holding hold) {
        return Ops.point(op).equals(ActuatorHolds.point(hold)) && PriorityLayers.ends(op, hold.getOp());
    }

    /** Whether a value that the output would be left with, beneath a hold or not, meets a line of an interlock that its present one does not. */
    private static boolean mayBeUnsafe(ShardState state, String name, String point, List<Op> owed) {
        DeviceSpec spec = requireNonNull(state.plan.devices().get(name));
        PointSpec rating = spec.getPoints(Plan.pointIndex(spec, Value.of(point)));
        Value base = owed.stream()
                .filter(op -> op.getVerb() == Verb.PUT && Ops.point(op).equals(point))
                .map(op -> command(op).get(1))
                .reduce((earlier, later) -> later)
                .orElse(state.shardBags.pointValue(name, point));
        Stream<Op> holds = Stream.concat(
                state.device(name).output(point).holds().stream()
                        .filter(hold -> !isReleased(hold, owed))
                        .map(Holding::getOp),
                owed.stream()
                        .filter(op -> op.getVerb() == Verb.HOLD && Ops.point(op).equals(point)));
        List<Value> values = Stream.concat(
                        Stream.ofNullable(base), holds.map(hold -> command(hold).get(1)))
                .map(value -> WrittenValues.of(spec, rating, value))
                .toList();
        Value standing = lastingValue(state, name, point);
        return state.plan.interlocks().on(name).stream()
                .flatMap(interlock -> interlock.terms().stream())
                .filter(term -> term.point().equals(point) && term.devices().contains(name))
                .filter(term -> standing == null || !term.condition().accepts(WrittenValues.of(spec, rating, standing)))
                .anyMatch(term -> base == null || Lists.any(values, term.condition()::accepts));
    }

    /** The value at which the log has the output, or null if a timed hold drives it. */
    private static @Nullable Value lastingValue(ShardState state, String name, String point) {
        PriorityLayers holds = new PriorityLayers();
        state.device(name).output(point).holds().forEach(hold -> holds.play(hold.getOp()));
        List<Op> reachable = holds.reachable();
        if (reachable.isEmpty()) {
            return state.shardBags.pointValue(name, point);
        }
        return reachable.get(0).getLastsMs() > 0 ? null : PriorityLayers.value(reachable.get(0));
    }

    private static Tuple command(Op op) {
        return Protos.tuple(op.getEntry().getTuple());
    }
}
