package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import org.rouse.messages.proto.PointSpec;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/** What a sensor's logged reading is worth after a pause or a restore. */
public final class ResumedSensors {
    private ResumedSensors() {}

    static void restored(ShardState state, String device) {
        DeviceState known = state.device(device);
        known.restored = state.factVersion >= 5
                && known.incarnation > 0
                && Lists.any(
                        requireNonNull(state.plan.devices().get(device)).getPointsList(),
                        point -> point.getRole() == PointSpec.Role.SENSOR);
    }

    /** The room may have changed and changed back since the backup, as if the device had been without power. */
    static void heard(ShardState state, String device) {
        DeviceState known = state.device(device);
        if (known.restored) {
            known.restored = false;
            state.shardBags.noteGap(device, ShardBags.ALL_POINTS, state.factVersion);
        }
    }

    /** Whether the device has not been heard since a restore. */
    public static boolean isRestored(ShardState state, String device) {
        return state.device(device).restored;
    }

    /** Whether the reading was taken before the device last had to join, so that a newer one is on its way. */
    public static boolean isOutdated(ShardState state, String device, String point) {
        Entry reading = state.shardBags.pointEntry(device, point);
        return reading != null
                && DeviceTupleIds.isSampled(reading.id())
                && DeviceTupleIds.incarnation(reading.id()) != state.device(device).incarnation;
    }

    /** The same, except for a unit that has been replaced, whose successor may not be installed for hours. */
    public static boolean isAwaited(ShardState state, String device, String point) {
        DeviceState known = state.device(device);
        return (!known.mustJoin || known.beforeResume != null) && isOutdated(state, device, point);
    }
}
