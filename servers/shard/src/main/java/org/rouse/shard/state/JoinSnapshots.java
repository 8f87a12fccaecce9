package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Resets;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.PendingPart;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What the snapshot that a joining device is given can carry, and what it cannot. */
public final class JoinSnapshots {
    private JoinSnapshots() {}

    /** The device's pending parts that a snapshot taken now would not carry out. */
    public static List<PendingPart> leftOut(DeviceState device, long steadyUs) {
        return device.pending.values().stream()
                .filter(part -> part.getFleeting()
                        || device.holds().stream()
                                .anyMatch(hold -> hold.getOp().getNumber() == part.getNumber()
                                        && ActuatorHolds.endsUs(hold, steadyUs) <= steadyUs))
                .toList();
    }

    /** The actuators whose command, or some hold's, is outside the range that the site has since given them. */
    public static Set<String> outOfRange(ShardState state, DeviceSpec spec) {
        Set<String> points = new TreeSet<>();
        Stream.concat(
                        state.shardBags.entries(spec.getName()).stream().map(Entry::tuple),
                        state.device(spec.getName()).holds().stream().map(JoinSnapshots::command))
                .forEach(tuple -> {
                    PointSpec point = pointOf(spec, tuple);
                    if (point != null && !withinRange(point, tuple).equals(tuple)) {
                        points.add(point.getName());
                    }
                });
        return points;
    }

    /** The text of the alarm {@code range}. */
    public static String clampedWords(String point) {
        return "a command or hold of " + point + " was outside its new range, and is now the nearest value within it";
    }

    /** Whether the write is over so soon that it must not be played again to a device which may have carried it out. */
    public static boolean isFleeting(Plan plan, Op op) {
        if (op.getVerb() == Verb.HOLD && HoldTerms.isBrief(op.getLastsMs())) {
            return true;
        }
        if (op.getVerb() != Verb.PUT && op.getVerb() != Verb.HOLD) {
            return false;
        }
        DeviceSpec spec = requireNonNull(plan.devices().get(op.getBag()));
        TupleData command = op.getEntry().getTuple();
        int index = Plan.pointIndex(spec, Protos.value(command.getFields(0)));
        return index >= 0
                && spec.getPoints(index).getMomentary()
                && (op.getVerb() == Verb.HOLD
                        || !Protos.value(command.getFields(1))
                                .equals(Protos.value(spec.getPoints(index).getInitial())));
    }

    /** Its bag may no longer have what they wrote, so no snapshot counts as carrying them out. */
    static void leaveOutPending(DeviceState device) {
        device.pending.replaceAll(
                (number, part) -> part.toBuilder().setFleeting(true).build());
    }

    static void takeInPending(DeviceState device) {
        device.pending.replaceAll(
                (number, part) -> part.toBuilder().setInSnapshot(true).build());
    }

    /** Brings the device's commands and holds within its points and their ranges. */
    static void conform(ShardState state, String name) {
        DeviceSpec spec = requireNonNull(state.plan.devices().get(name));
        DeviceState device = state.device(name);
        for (Entry entry : state.shardBags.entries(name)) {
            PointSpec point = pointOf(spec, entry.tuple());
            if (point == null) {
                state.take(name, entry.id());
            } else if (!withinRange(point, entry.tuple()).equals(entry.tuple())) {
                if (state.factVersion >= Resets.CLUSTER_VERSION) {
                    device.change(
                            point.getName(),
                            output -> output.clamped(entry.tuple(), withinRange(point, entry.tuple())));
                }
                state.shardBags.replace(
                        name, new Entry(DeviceTupleIds.put(device.nextNumber++, 0), withinRange(point, entry.tuple())));
            }
        }
        device.changeOutputs(output -> {
            int index = Plan.pointIndex(spec, Value.of(output.point()));
            return index < 0
                    ? output.withoutHolds()
                    : output.mapHolds(hold -> {
                        Holding.Builder kept = hold.toBuilder();
                        kept.getOpBuilder()
                                .getEntryBuilder()
                                .setTuple(Protos.data(withinRange(spec.getPoints(index), command(hold))));
                        return kept.build();
                    });
        });
    }

    private static Tuple command(Holding hold) {
        return Protos.tuple(hold.getOp().getEntry().getTuple());
    }

    private static Tuple withinRange(PointSpec point, Tuple tuple) {
        Value value = tuple.get(1);
        return Tuple.point(
                point.getName(), point.getRole() == PointSpec.Role.ACTUATOR ? Ranges.nearest(point, value) : value);
    }

    private static @Nullable PointSpec pointOf(DeviceSpec spec, Tuple tuple) {
        int index = Plan.pointIndex(spec, tuple.get(0));
        return index < 0 ? null : spec.getPoints(index);
    }
}
