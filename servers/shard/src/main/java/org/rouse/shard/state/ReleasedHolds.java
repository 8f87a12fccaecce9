package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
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
 * Keeps a hold whose release was {@linkplain LeftOut left out} from a device that has lost its commands, and is given them again.
 *
 * <p>An interlock may keep the release back for good, and the device then needs the hold. So this is done only if what is owed leaves
 * the output at values that meet no line of an interlock.
 */
public final class ReleasedHolds {
    private ReleasedHolds() {}

    /** Whether wired equipment is to be written nothing at this point until the release has been delivered. */
    public static boolean awaitsARelease(ShardState state, String name, String point) {
        List<Op> owed = owedTo(state, name);
        return Lists.any(state.device(name).output(point).holds(), hold -> isReleased(hold, owed))
                && !mayBeUnsafe(state, name, point, owed);
    }

    /**
     * Takes the owed releases into the snapshot, and the puts with them, or a release would uncover a value that has been replaced. The
     * deliveries still follow, and move nothing. An owed hold has no number yet, so with one the snapshot stays as it is.
     */
    static void leaveOutOfSnapshot(ShardState state, String name) {
        DeviceState device = state.device(name);
        List<Op> owed = owedTo(state, name);
        if (!Lists.any(device.holds(), hold -> isReleased(hold, owed))
                || Lists.any(owed, op -> op.getVerb() == Verb.HOLD || mayBeUnsafe(state, name, Ops.point(op), owed))) {
            return;
        }
        device.changeOutputs(output -> output.without(hold -> isReleased(hold, owed)));
        for (Op op : owed) {
            if (op.getVerb() == Verb.PUT) {
                state.shardBags.replace(name, new Entry(DeviceTupleIds.put(device.nextNumber++, 0), command(op)));
            }
        }
        state.shardBags.touch(name);
    }

    private static List<Op> owedTo(ShardState state, String name) {
        return LeftOut.owedTo(state, name).stream()
                .flatMap(part -> part.getOpsList().stream())
                .toList();
    }

    private static boolean isReleased(Holding hold, List<Op> owed) {
        return Lists.any(owed, op -> op.getVerb() == Verb.RELEASE && Ops.replaces(op, hold.getOp()));
    }

    /** Whether a value that the output would be left with, beneath a hold or not, meets a line of an interlock. */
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
        return state.plan.interlocks().on(name).stream()
                .flatMap(interlock -> interlock.terms().stream())
                .filter(term -> term.point().equals(point) && term.devices().contains(name))
                .anyMatch(term -> base == null || Lists.any(values, term.condition()::accepts));
    }

    private static Tuple command(Op op) {
        return Protos.tuple(op.getEntry().getTuple());
    }
}
