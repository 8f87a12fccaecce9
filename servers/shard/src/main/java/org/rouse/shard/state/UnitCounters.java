package org.rouse.shard.state;

import org.rouse.shard.proto.Counters;
import org.rouse.shard.proto.HandedOver;

/**
 * Incarnations and part numbers belong to a unit's key, and a shard keeps them by name. So a name that gets a unit which may have
 * been served before goes on from above all that its shard, and any other that has had the unit, ever gave out.
 */
public final class UnitCounters {
    private UnitCounters() {}

    /** Over every unit that the shard has had. */
    public static Counters highest(ShardState state) {
        int incarnation = state.highest.getIncarnation();
        long nextNumber = state.highest.getNextNumber();
        for (DeviceState device : state.devices.values()) {
            incarnation = Math.max(incarnation, device.incarnation);
            nextNumber = Math.max(nextNumber, device.nextNumber);
        }
        return Counters.newBuilder()
                .setIncarnation(incarnation)
                .setNextNumber(nextNumber)
                .build();
    }

    public static Counters higher(Counters one, Counters other) {
        return Counters.newBuilder()
                .setIncarnation(Math.max(one.getIncarnation(), other.getIncarnation()))
                .setNextNumber(Math.max(one.getNextNumber(), other.getNextNumber()))
                .build();
    }

    /** A unit that had left before the backup may come back, and may have been served again by the lost cluster. */
    static void restore(ShardState state, int highestIncarnation) {
        state.highest = higher(
                state.highest,
                Counters.newBuilder()
                        .setIncarnation(Math.max(highestIncarnation, state.epoch.leastIncarnation()))
                        .setNextNumber(state.epoch.leastPartNumber())
                        .build());
    }

    static void handedOver(ShardState state, HandedOver handover) {
        for (String name : handover.getDevicesList()) {
            state.device(name).awaitsHandover = false;
            pass(state, name, handover.getCounters());
        }
    }

    /** The device counts for nothing until it has joined again, above these. */
    static void pass(ShardState state, String name, Counters used) {
        DeviceState device = state.device(name);
        device.nextNumber = Math.max(device.nextNumber, used.getNextNumber());
        state.heard.forget(name);
        RecoveryFacts.fence(state, name, used.getIncarnation() + 1);
    }
}
