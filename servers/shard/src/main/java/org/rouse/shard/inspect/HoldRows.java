package org.rouse.shard.inspect;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Priority;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.recording.PointValues;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;

/** A device's holds and outputs, as people are shown them. */
public final class HoldRows {
    public static final Comparator<Holding> MOST_URGENT_FIRST = Comparator.<Holding, Priority>comparing(
                    hold -> Priority.valueOf(hold.getOp().getPriority().name()))
            .thenComparingLong(hold -> -ActuatorHolds.id(hold));

    private HoldRows() {}

    /** The most urgent first. A bag that is no device's has none. */
    public static List<HoldRow> of(LeaderContext context, String bag) {
        DeviceState device =
                context.plan().devices().containsKey(bag) ? context.state().device(bag) : null;
        if (device == null || device.holds().isEmpty()) {
            return List.of();
        }
        List<HoldRow> rows = new ArrayList<>();
        Set<String> points = new HashSet<>();
        for (Holding hold : device.holds().stream().sorted(MOST_URGENT_FIRST).toList()) {
            if (device.keeps(hold, context.steadyUs())) {
                rows.add(row(bag, hold.getOp())
                        .setStamp(Stamps.of(
                                ActuatorHolds.id(hold),
                                Protos.tuple(hold.getOp().getEntry().getTuple())))
                        .setInForce(points.add(ActuatorHolds.point(hold)))
                        .setPending(device.pending().containsKey(hold.getOp().getNumber()))
                        .setSinceUs(hold.getSinceSteadyUs() <= 0 ? 0 : context.dateUs(hold.getSinceSteadyUs()))
                        .setUntilUs(
                                ActuatorHolds.isTimed(hold)
                                        ? context.wallUs(ActuatorHolds.endsUs(hold, context.steadyUs()))
                                        : 0)
                        .build());
            }
        }
        return rows;
    }

    /**
     * The outputs of holds that were in force until their time was up, where nothing shows that they have ended. A device reports the end
     * of a long hold. A brief one's is taken on trust while the device is observed.
     */
    public static List<TupleData> endedUnseen(LeaderContext context, DeviceSpec spec) {
        DeviceState device = context.state().device(spec.getName());
        long nowUs = context.steadyUs();
        List<TupleData> ended = new ArrayList<>();
        Set<String> points = new HashSet<>();
        for (Holding hold : device.holds().stream().sorted(MOST_URGENT_FIRST).toList()) {
            boolean stands = device.keeps(hold, nowUs);
            boolean mayStand = stands
                    || !ActuatorHolds.isBrief(hold)
                    || (Math.max(device.heardUs(), device.sampledUs()) < ActuatorHolds.endsUs(hold, nowUs)
                            && PointValues.unobserved(context.state(), spec).contains(ActuatorHolds.point(hold)));
            if (mayStand && points.add(ActuatorHolds.point(hold)) && !stands) {
                ended.add(hold.getOp().getEntry().getTuple());
            }
        }
        return ended;
    }

    /** Those that commits have yet to make after {@code then}. */
    static Stream<HoldRow> owed(LeaderContext context, String device) {
        return context.state().staged().on(device).stream()
                .flatMap(part -> part.getOpsList().stream())
                .filter(op -> op.getVerb() == Verb.HOLD)
                .map(op -> row(device, op)
                        .setUntilUs(op.getLastsMs() == 0 ? 0 : context.loop().wallUs() + op.getLastsMs() * 1000)
                        .build());
    }

    static List<TupleData> outputs(LeaderContext context, String device, List<HoldRow> holds) {
        return context.state().shardBags().entries(device).stream()
                .filter(entry -> context.plan().role(device, entry.tuple()) == PointSpec.Role.ACTUATOR)
                .map(entry -> inForce(Protos.data(entry.tuple()), holds))
                .toList();
    }

    /** When a timed hold of the device last ran out, on the steady clock, or zero. No fact marks that moment. */
    static long lastEndedUs(DeviceState device, long nowUs) {
        return device.holds().stream()
                .mapToLong(hold -> ActuatorHolds.endsUs(hold, nowUs))
                .filter(endsUs -> endsUs <= nowUs)
                .max()
                .orElse(0);
    }

    private static HoldRow.Builder row(String device, Op hold) {
        return HoldRow.newBuilder()
                .setDevice(device)
                .setPoint(hold.getEntry().getTuple().getFields(0).getText())
                .setValue(hold.getEntry().getTuple().getFields(1))
                .setPriority(hold.getPriority().name().toLowerCase(Locale.ROOT))
                .setOwner(hold.getOwner());
    }

    private static TupleData inForce(TupleData base, List<HoldRow> holds) {
        return holds.stream()
                .filter(hold -> hold.getPoint().equals(base.getFields(0).getText()))
                .findFirst()
                .map(hold -> base.toBuilder().setFields(1, hold.getValue()).build())
                .orElse(base);
    }
}
