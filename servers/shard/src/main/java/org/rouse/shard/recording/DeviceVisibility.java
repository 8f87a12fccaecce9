package org.rouse.shard.recording;

import org.jspecify.annotations.Nullable;
import org.rouse.rules.Fitness;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.SensorTrust;
import org.rouse.shard.state.ShardState;

/** How much of a device Rouse can vouch for. The names are stored. */
public enum DeviceVisibility {
    NOTHING,
    /** Its outputs may not stand where they were commanded. */
    READINGS,
    ALL;

    static DeviceVisibility of(@Nullable Fitness health) {
        return health == null
                ? NOTHING
                : switch (health) {
                    case OK, LOW_BATTERY -> ALL;
                    case OVERRIDE, FAULT -> READINGS;
                    case SILENT, UNREACHABLE, OUT_OF_SERVICE, MISMATCH -> NOTHING;
                };
    }

    /** Until a device has joined again after a pause, the state has its values from before, or from a backup. */
    static DeviceVisibility of(ShardState state, String device) {
        return state.epoch().pause() != null || state.device(device).mustJoin() || isDisbelieved(state, device)
                ? NOTHING
                : of(HealthFacts.shown(state, device));
    }

    /** Unlike a device that only lacks the reading of some point, which shows {@code fault} too. */
    static boolean isDisbelieved(ShardState state, String device) {
        return state.factVersion() >= SensorTrust.CLUSTER_VERSION && SensorTrust.isImpaired(state.device(device));
    }

    public boolean shows(TrendSample.Role role) {
        return role == TrendSample.Role.HEALTH || this == ALL || (this == READINGS && role != TrendSample.Role.OUTPUT);
    }
}
