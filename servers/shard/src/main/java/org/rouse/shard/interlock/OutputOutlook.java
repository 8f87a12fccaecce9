package org.rouse.shard.interlock;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.WrittenValues;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * All that bears on where one output may stand.
 *
 * @param commanded its priority array once its device has applied every commit
 * @param lingering the other values at which it may still stand, each with the reason
 * @param unknown why it may stand anywhere, or null
 * @param owed the ops that earlier commits have yet to carry out after {@code then}
 * @param undecided the ops of other transactions that may yet commit
 * @param written the value that the output takes for a command
 * @param leftUs for each timed hold of the log, the time that it has left
 */
public record OutputOutlook(
        PriorityLayers commanded,
        Map<Value, Doubt> lingering,
        @Nullable Doubt unknown,
        List<Op> owed,
        List<Op> undecided,
        UnaryOperator<Value> written,
        Map<Op, Long> leftUs) {
    /** Why an output may not stand as it is commanded. */
    public enum Doubt {
        PENDING("it has yet to apply a commit", true),
        HOLD_UNCONFIRMED("it has not been heard since its timed hold ran out", true),
        NOT_JOINED("it has yet to join", true),
        EQUIPMENT("the equipment shows that", true),
        FAULT("it is faulty, and does not show where it stands", true),
        OVERRIDE("it is in manual override", false);

        final String words;

        /** Whether that is likely to end by itself, so that a request does well to wait. */
        final boolean passes;

        Doubt(String words, boolean passes) {
            this.words = words;
            this.passes = passes;
        }
    }

    /** Whether the op, which ends this timed hold, is a release or a timed hold that leaves the output before that one would have. */
    boolean cutsShort(Op op, Op hold) {
        return (op.getVerb() == Verb.RELEASE || op.getLastsMs() > 0)
                && op.getLastsMs() * 1000 < leftUs.getOrDefault(hold, hold.getLastsMs() * 1000);
    }

    /** Where the command takes the output. */
    Value valueOf(Op command) {
        return written.apply(PriorityLayers.value(command));
    }

    public OutputOutlook with(List<Op> otherOwed, List<Op> otherUndecided) {
        return new OutputOutlook(commanded, lingering, unknown, otherOwed, otherUndecided, written, leftUs);
    }

    /**
     * From the log alone, with nothing owed or undecided.
     *
     * @param aliveUs the device had power at this time or later, and so has ended the brief holds that were over by then
     */
    public static OutputOutlook of(ShardState state, String name, String point, long nowUs, long aliveUs) {
        DeviceState device = state.device(name);
        DeviceSpec spec = requireNonNull(state.plan().devices().get(name));
        Value key = Value.of(point);
        Tuple base = state.shardBags().entries(name).stream()
                .map(Entry::tuple)
                .filter(tuple -> tuple.get(0).equals(key))
                .findFirst()
                .orElseGet(() -> Tuple.point(
                        point,
                        Protos.value(spec.getPoints(Plan.pointIndex(spec, key)).getInitial())));
        PointSpec rating = spec.getPoints(Plan.pointIndex(spec, key));
        UnaryOperator<Value> written = command -> WrittenValues.of(spec, rating, command);
        Map<Value, Doubt> lingering = new LinkedHashMap<>(0);
        List<Holding> kept = new ArrayList<>(0);
        List<Op> reachable = device.holds().isEmpty()
                ? List.of()
                : PriorityLayers.of(base, device.holds()).reachable();
        for (Holding hold : device.holds()) {
            if (!ActuatorHolds.isBrief(hold) || device.keeps(hold, nowUs)) {
                kept.add(hold);
            } else if (reachable.contains(hold.getOp())
                    && ActuatorHolds.endsUs(hold, nowUs) + ActuatorHolds.BRIEF_MAY_LAG_US > aliveUs) {
                lingering.put(written.apply(PriorityLayers.value(hold.getOp())), Doubt.HOLD_UNCONFIRMED);
            }
        }
        Doubt unknown = null;
        for (PendingPart part : device.pending().values()) {
            List<TupleData> earlier = part.getEarlierList().stream()
                    .filter(tuple -> tuple.getFields(0).getText().equals(point))
                    .toList();
            earlier.forEach(tuple -> lingering.put(written.apply(Protos.value(tuple.getFields(1))), Doubt.PENDING));
            unknown = earlier.isEmpty() ? Doubt.PENDING : unknown;
        }
        boolean isOverridden = device.condition() == Fitness.OVERRIDE;
        Value seen = WiredSpecs.isWired(spec) ? seen(device, point) : null;
        if (seen != null) {
            lingering.put(seen, isOverridden ? Doubt.OVERRIDE : Doubt.EQUIPMENT);
        } else if (isOverridden) {
            unknown = Doubt.OVERRIDE;
        } else if (WiredSpecs.isWired(spec) && device.condition() == Fitness.FAULT) {
            unknown = Doubt.FAULT;
        }
        return new OutputOutlook(
                PriorityLayers.of(base, kept),
                lingering,
                device.hasTakenItsSnapshot() ? unknown : Doubt.NOT_JOINED,
                List.of(),
                List.of(),
                written,
                kept.stream()
                        .filter(ActuatorHolds::isTimed)
                        .collect(Collectors.toMap(Holding::getOp, hold -> ActuatorHolds.endsUs(hold, nowUs) - nowUs)));
    }

    /** What the register of wired equipment last showed. */
    static @Nullable Value seen(DeviceState device, String point) {
        for (KnownOutput output : device.leased().getOutputsList()) {
            if (output.hasSeen() && output.getPoint().equals(point)) {
                return Protos.value(output.getSeen());
            }
        }
        return null;
    }
}
