package org.rouse.shard.outputs;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Limits;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.state.Lists;
import org.rouse.wire.DevicePool;

/**
 * Keeps room on a device for the parts that it must never refuse: a {@code safety} one, and those that are owed to it.
 *
 * <p>A device's vote cannot keep room for what is owed, since its lock ends at the commit. So a commit pays for all its stages at once,
 * and a follow-up for nothing. A device that is past a limit may still lose holds and tuples.
 */
final class RoomClause {
    /** The room kept for the commands of a {@code safety} part: 16 small numbers, or five strings of the greatest length. */
    private static final int KEPT_BYTES = 768;

    private RoomClause() {}

    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        Map<String, List<Effect>> steps = Commands.byBag(kind.isFollowUp() ? List.of() : commands.step());
        for (Map.Entry<String, List<Effect>> step : steps.entrySet()) {
            String device = step.getKey();
            boolean promises = Lists.any(step.getValue(), Effect.Later.class::isInstance);
            if (!promises && !Lists.any(step.getValue(), DeviceRoom::mayTakeRoom)) {
                continue;
            }
            DeviceRoom room = new DeviceRoom(outputs, device, commands.isSafety());
            room.add(Lists.only(commands.bound(), effect -> effect.bag().equals(device)), commands.urgency());
            DeviceRoom.Taken before = room.taken();
            room.add(step.getValue(), commands.urgency());
            String why = shortage(before, room.taken(), room.boards(), commands.isSafety(), promises);
            why = why != null ? why : fullSlot(room, step.getValue());
            if (why != null) {
                return outputs.claims().on(device).isEmpty()
                        ? new Judgment.Refuse(Judgment.Plain.ROOM, device, why)
                        : new Judgment.Wait(Judgment.Plain.ROOM, device, why);
            }
        }
        return null;
    }

    private static @Nullable String shortage(
            DeviceRoom.Taken before, DeviceRoom.Taken after, int boards, boolean isSafety, boolean promises) {
        boolean grows = after.bytes() > before.bytes();
        boolean isPastLesserRoom =
                after.bytes() + after.spareBytes() > (DevicePool.FOR_LOCKS_BYTES - KEPT_BYTES) * boards;
        if (!isSafety && after.releases() > Math.max(before.releases(), Limits.LESSER_HOLDS)) {
            return "one more hold below safety would leave the device no room for a safety command;"
                    + " release some, or let several holders share one name after as";
        } else if (!isSafety && grows && isPastLesserRoom) {
            return "the device's memory is so full that this would leave it no room for a safety command;"
                    + " take tuples out of its slots, or release some holds";
        }
        return (promises || (grows && before.partBytes() > 0))
                        && after.bytes() + after.partBytes() > DevicePool.FOR_LOCKS_BYTES * boards
                ? "the device is full, counting what stands after then"
                : null;
    }

    private static @Nullable String fullSlot(DeviceRoom room, List<Effect> step) {
        for (Effect effect : step) {
            if (effect.eventual() instanceof Effect.Put put
                    && !put.replaces()
                    && room.tuplesIn(put.entry().tuple().get(0)) > DevicePool.TUPLES_A_POINT) {
                return "the slot is full at " + DevicePool.TUPLES_A_POINT + " tuples, counting what stands after then";
            }
        }
        return null;
    }
}
