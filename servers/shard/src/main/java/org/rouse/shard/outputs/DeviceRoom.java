package org.rouse.shard.outputs;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;
import org.rouse.wire.DevicePool;
import org.rouse.wire.ValueCodec;

/**
 * The most that a device's memory may come to hold, with all that is owed to it or claimed. Owed parts are sent one by one, so each counts
 * for the holds and tuples that it leaves, and only the largest for its lock. An owed release frees nothing.
 */
final class DeviceRoom {
    /** A verb and a point, a level and an owner. */
    private static final int RELEASE_BYTES = 6;

    /** The most bytes of an op beside its value: a verb and a point, and a hold's level, owner and time. */
    private static final int OP_BYTES = 12;

    private static final Value LONGEST_TEXT = Value.of("x".repeat(Limits.DEVICE_STRING_BYTES));
    private static final Value LONGEST_NUMBER = Value.of(Long.MIN_VALUE);

    private final DeviceSpec device;
    private final boolean isForSafety;
    private final Map<HoldPlace, Integer> holdBytes = new HashMap<>();
    private final Map<HoldPlace, Integer> owedHoldBytes = new HashMap<>();
    private final Map<Value, Integer> pointBytes = new HashMap<>();
    private final Map<Value, Integer> tuples = new HashMap<>();
    private int partBytes;

    private record HoldPlace(String point, Urgency priority, String owner) {}

    /**
     * @param bytes of tuples and holds
     * @param spareBytes what {@code safety} may need beside its commands: the releases that end lesser holds, and an event at each point
     * @param releases the most holds that one {@code safety} part may have to end
     * @param partBytes what the largest owed part takes beside those, while it is locked. {@code safety} keeps no room for a lesser one
     */
    record Taken(int bytes, int spareBytes, int releases, int partBytes) {}

    DeviceRoom(BuildingOutputs outputs, String name, boolean isForSafety) {
        this.isForSafety = isForSafety;
        device = outputs.spec(name);
        Plan plan = outputs.state().plan();
        for (Entry entry : outputs.state().shardBags().entries(name)) {
            count(entry, 1);
        }
        for (Holding hold : outputs.state().device(name).holds()) {
            Op op = hold.getOp();
            if (outputs.state().device(name).mayBeInForce(hold, outputs.nowUs())) {
                holdBytes.put(
                        new HoldPlace(Ops.point(op), op.getPriority(), op.getOwner()),
                        DevicePool.holdBytes(PriorityLayers.value(op)));
            }
        }
        for (StagedPart part : outputs.state().staged().on(name)) {
            addOwed(part.getOpsList().stream().map(op -> Ops.effect(op, plan)).toList(), part.getUrgency());
        }
        for (Claim claim : outputs.claims().on(name)) {
            if (claim.follows() == null) {
                add(claim.effects(), claim.urgency());
            }
        }
    }

    /** Whether it can leave the device fuller. A number that replaces another does so by too little to count. */
    static boolean mayTakeRoom(Effect effect) {
        return effect instanceof Effect.Hold hold
                ? !hold.releases()
                : effect instanceof Effect.Put put
                        && (!put.replaces() || put.entry().tuple().get(1) instanceof Value.Text);
    }

    /** One transaction's effects on the device, which come after all that have been added. */
    void add(List<Effect> effects, Urgency urgency) {
        for (Effect effect : effects) {
            if (effect instanceof Effect.Take take) {
                count(take.entry(), -1);
            } else if (effect instanceof Effect.Hold hold && hold.releases()) {
                holdBytes.remove(placeOf(hold, urgency));
            } else if (effect.writes()) {
                leave(effect, urgency, holdBytes);
            }
        }
        effects.stream()
                .filter(Effect.Later.class::isInstance)
                .collect(Collectors.groupingBy(effect -> ((Effect.Later) effect).stage()))
                .values()
                .forEach(part -> addOwed(part, urgency));
    }

    Taken taken() {
        Map<HoldPlace, Integer> holds = new HashMap<>(holdBytes);
        owedHoldBytes.forEach((place, bytes) -> holds.merge(place, bytes, Math::max));
        Map<String, Integer> lesser = new HashMap<>();
        holds.keySet().stream()
                .filter(place -> place.priority != Urgency.SAFETY)
                .forEach(place -> lesser.merge(place.point, 1, Integer::sum));
        int spareBytes = RELEASE_BYTES * sum(lesser);
        for (PointSpec point : device.getPointsList()) {
            if (point.getRole() == PointSpec.Role.EVENT && tuplesIn(Value.of(point.getName())) == 0) {
                spareBytes += eventBytes(point.getType() == PointSpec.Type.STRING ? LONGEST_TEXT : LONGEST_NUMBER);
            }
        }
        int releases = lesser.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(Limits.DEVICE_LINES)
                .reduce(0, Integer::sum);
        return new Taken(sum(holds) + sum(pointBytes), spareBytes, releases, partBytes);
    }

    int tuplesIn(Value point) {
        return tuples.getOrDefault(point, 0);
    }

    int boards() {
        return DevicePool.boards(device.getPointsCount());
    }

    private void addOwed(List<Effect> part, Urgency urgency) {
        int bytes = part.isEmpty() ? 0 : DevicePool.LOCK_BYTES;
        for (Effect effect : part) {
            Effect write = effect.eventual();
            bytes += OP_BYTES;
            if (!(write instanceof Effect.Hold hold && hold.releases())) {
                Value value = Ops.entry(write).tuple().get(1);
                // Until it is applied, a command lies beside the one that it replaces.
                boolean replaces = !(write instanceof Effect.Put put) || put.replaces();
                bytes += ValueCodec.sizeOf(value) + (replaces ? DevicePool.holdBytes(value) : 0);
                leave(write, urgency, owedHoldBytes);
            }
        }
        partBytes = isForSafety && urgency != Urgency.SAFETY ? partBytes : Math.max(partBytes, bytes);
    }

    private void leave(Effect write, Urgency urgency, Map<HoldPlace, Integer> holds) {
        Entry entry = Ops.entry(write);
        Value value = entry.tuple().get(1);
        if (write instanceof Effect.Hold hold) {
            holds.merge(placeOf(hold, urgency), DevicePool.holdBytes(value), Math::max);
        } else if (!((Effect.Put) write).replaces()) {
            count(entry, 1);
        } else if (value instanceof Value.Text) {
            pointBytes.merge(entry.tuple().get(0), DevicePool.tupleBytes(value), Math::max);
        }
    }

    private void count(Entry entry, int change) {
        Value value = entry.tuple().get(1);
        int bytes = Plan.role(device, entry.tuple()) == PointSpec.Role.EVENT
                ? eventBytes(value)
                : DevicePool.tupleBytes(value);
        pointBytes.merge(entry.tuple().get(0), change * bytes, Integer::sum);
        tuples.merge(entry.tuple().get(0), change, Integer::sum);
    }

    private static HoldPlace placeOf(Effect.Hold hold, Urgency urgency) {
        return new HoldPlace(Ops.point(hold), Ops.priorityOf(hold, urgency), hold.owner());
    }

    private static int eventBytes(Value value) {
        return DevicePool.tupleBytes(value) + DevicePool.EVENT_TIME_BYTES;
    }

    private static int sum(Map<?, Integer> bytes) {
        return bytes.values().stream().mapToInt(Integer::intValue).sum();
    }
}
