package org.rouse.shard.outputs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;
import org.rouse.wire.DevicePool;
import org.rouse.wire.ValueCodec;

/** Keeps room on a device for the parts that it must never refuse: a {@code safety} one, and those that are owed to it. */
final class RoomClause {
    /** A verb and a point, a level and an owner. */
    private static final int RELEASE_BYTES = 6;

    /** The room kept for the commands of a {@code safety} part: 16 small numbers, or five strings of the greatest length. */
    private static final int KEPT_BYTES = 768;

    /** The most bytes of an op beside its value: a verb and a point, and a hold's level, owner and time. */
    private static final int OP_BYTES = 12;

    /** The most bytes of an op that has a condition and no value. */
    private static final int TEST_BYTES = 64;

    private RoomClause() {}

    /**
     * What a device's holds take of it.
     *
     * @param releases the most that one {@code safety} part may have to end
     * @param lesserBytes with the releases that would end them
     */
    private record Taken(int releases, int lesserBytes, int safetyBytes) {
        static Taken by(Collection<PlayedHolds> outputs) {
            return new Taken(
                    outputs.stream()
                            .map(holds -> holds.belowSafety().size())
                            .sorted(Comparator.reverseOrder())
                            .limit(Limits.DEVICE_LINES)
                            .reduce(0, Integer::sum),
                    outputs.stream()
                            .flatMap(holds -> holds.belowSafety().stream())
                            .mapToInt(hold -> bytes(hold) + RELEASE_BYTES)
                            .sum(),
                    outputs.stream()
                            .flatMap(holds -> holds.all().stream())
                            .filter(hold -> hold.getPriority() == Urgency.SAFETY)
                            .mapToInt(RoomClause::bytes)
                            .sum());
        }
    }

    /** Lesser holds may not grow past a limit. A device that is past one may still lose holds. */
    static Judgment.@Nullable Objection forSafety(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        if (commands.isSafety() || kind.isFollowUp()) {
            return null;
        }
        List<Effect> moves = Lists.only(commands.all(), effect -> effect.eventual() instanceof Effect.Hold);
        for (Map.Entry<String, List<Effect>> bag : Commands.byBag(moves).entrySet()) {
            String device = bag.getKey();
            Map<String, PlayedHolds> holds = new HashMap<>();
            outputs.all(device).forEach(output -> holds.put(output.point(), new PlayedHolds(output, commands, kind)));
            Taken before = Taken.by(holds.values());
            bag.getValue().forEach(effect -> requireNonNull(holds.get(Ops.point(effect)))
                    .play(commands.op(effect)));
            Taken after = Taken.by(holds.values());
            if (after.releases > Math.max(before.releases, Limits.LESSER_HOLDS)
                    || (after.lesserBytes > before.lesserBytes
                            && after.lesserBytes + after.safetyBytes > bytesForHolds(outputs, device))) {
                return new Judgment.Refuse(
                        Judgment.Plain.ROOM,
                        device,
                        "one more hold below safety would leave the device no room for a safety command;"
                                + " release some, or let several holders share one name after as");
            }
        }
        return null;
    }

    /**
     * A device's vote cannot keep room for what is owed to it: a part that will be applied has only the first stage, and any other is
     * released at the commit. So what is owed counts as if it were there already.
     */
    static Judgment.@Nullable Objection forStages(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        for (Map.Entry<String, List<Effect>> bag :
                Commands.byBag(kind.isFollowUp() ? List.of() : commands.step()).entrySet()) {
            if (isOverdrawn(outputs, bag.getKey(), commands.bound(), bag.getValue())) {
                String why = "the device is full, counting what stands after then";
                return outputs.claims().on(bag.getKey()).isEmpty()
                        ? new Judgment.Refuse(Judgment.Plain.ROOM, bag.getKey(), why)
                        : new Judgment.Wait(Judgment.Plain.ROOM, bag.getKey(), why);
            }
        }
        return null;
    }

    /** Whether the step promises the device more than it has room for, or fills its slots with room that is owed. */
    private static boolean isOverdrawn(BuildingOutputs outputs, String device, List<Effect> bound, List<Effect> step) {
        Plan plan = outputs.state().plan();
        List<List<Effect>> parts = new ArrayList<>();
        for (StagedPart part : outputs.state().staged().on(device)) {
            parts.add(part.getOpsList().stream().map(op -> Ops.effect(op, plan)).toList());
        }
        parts.removeIf(List::isEmpty);
        List<String> slots = step.stream()
                .filter(effect -> effect.eventual().writes()
                        && plan.role(device, Ops.entry(effect).tuple()) == PointSpec.Role.SLOT)
                .map(Ops::point)
                .toList();
        boolean promises = Lists.any(step, Effect.Later.class::isInstance);
        boolean fills = !parts.isEmpty() && Lists.any(slots, slot -> growth(step, slot) > 0);
        if (!promises && !fills) {
            return false;
        }
        outputs.claims().on(device).forEach(claim -> parts.add(claim.effects()));
        parts.add(bound.stream().filter(effect -> effect.bag().equals(device)).toList());
        parts.add(step);
        List<Entry> held = outputs.state().shardBags().entries(device);
        for (String slot : slots) {
            long tuples = held.stream()
                            .filter(entry -> entry.tuple().get(0).equals(Value.of(slot)))
                            .count()
                    + parts.stream().mapToInt(part -> growth(part, slot)).sum();
            if (tuples > DevicePool.TUPLES_A_POINT) {
                return true;
            }
        }
        int bytes = parts.stream().mapToInt(RoomClause::lockBytes).sum()
                + outputs.state().device(device).holds().stream()
                        .mapToInt(hold -> bytes(hold.getOp()))
                        .sum();
        for (Entry entry : held) {
            boolean isEvent = plan.role(device, entry.tuple()) == PointSpec.Role.EVENT;
            bytes += DevicePool.tupleBytes(entry.tuple().get(1)) + (isEvent ? DevicePool.EVENT_TIME_BYTES : 0);
        }
        return bytes
                > DevicePool.FOR_LOCKS_BYTES
                        * DevicePool.boards(outputs.spec(device).getPointsCount());
    }

    private static int growth(List<Effect> part, String slot) {
        return part.stream()
                .filter(effect ->
                        effect.eventual().writes() && Ops.point(effect).equals(slot))
                .mapToInt(effect -> effect instanceof Effect.Take ? -1 : 1)
                .sum();
    }

    /** No less than the device counts. */
    private static int lockBytes(List<Effect> part) {
        int bytes = part.isEmpty() ? 0 : DevicePool.LOCK_BYTES;
        for (Effect effect : part) {
            Effect eventual = effect.eventual();
            if (!eventual.writes()) {
                bytes += TEST_BYTES;
            } else if (eventual instanceof Effect.Hold hold && hold.releases()) {
                bytes += OP_BYTES;
            } else {
                Value value = Ops.entry(effect).tuple().get(1);
                int left = eventual instanceof Effect.Hold ? DevicePool.holdBytes(value) : DevicePool.tupleBytes(value);
                bytes += OP_BYTES + ValueCodec.sizeOf(value) + (eventual instanceof Effect.Take ? 0 : left);
            }
        }
        return bytes;
    }

    /** Events and slots come and go, so they are not counted. */
    private static int bytesForHolds(BuildingOutputs outputs, String device) {
        int bytes = (DevicePool.FOR_LOCKS_BYTES - KEPT_BYTES)
                * DevicePool.boards(outputs.spec(device).getPointsCount());
        for (Entry entry : outputs.state().shardBags().entries(device)) {
            PointSpec.Role role = outputs.state().plan().role(device, entry.tuple());
            if (role == PointSpec.Role.SENSOR || role == PointSpec.Role.ACTUATOR) {
                bytes -= DevicePool.tupleBytes(entry.tuple().get(1));
            }
        }
        return bytes;
    }

    private static int bytes(Op hold) {
        return DevicePool.holdBytes(PriorityLayers.value(hold));
    }
}
