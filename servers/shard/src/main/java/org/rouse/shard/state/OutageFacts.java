package org.rouse.shard.state;

import org.rouse.shard.proto.TookOver;
import org.rouse.tuples.Age;

/**
 * Tells every timer of a time that the steady clock has missed, as when all coordinators were down.
 *
 * <p>Nothing proves its length, so what moves plant by itself takes that as unknown, and a disable does not count it. What only calls
 * people goes by the date, unless that has gone back. Events age by it too, since their devices time them as well.
 */
final class OutageFacts {
    private OutageFacts() {}

    static void follow(ShardState state, TookOver tookOver) {
        DeviceFacts.noteOutage(state, tookOver);
        if (tookOver.getMayHaveLostUs() > 0) {
            DeviceFacts.ageEvents(state, Age.exactly(tookOver.getMayHaveLostUs()));
            state.shardBags.eventDates().age(Age.atMost(tookOver.getMayHaveLostUs()));
        }
        if (!tookOver.getAfterOutage()) {
            return;
        }
        StageTimings.noteOutage(state);
        if (state.factVersion >= 7) {
            state.devices.values().stream()
                    .filter(device -> device.holds().stream().anyMatch(ActuatorHolds::isTimed))
                    .forEach(device -> device.changeOutputs(LoggedOutput::afterOutage));
        }
        Age missed = tookOver.hasOutageByDateUs() ? Age.exactly(tookOver.getOutageByDateUs()) : Age.UNKNOWN;
        state.shardBags.eventDates().age(Age.atLeast(missed.leastUs()));
        state.rules.changeAll(
                rule -> rule.noteOutage(state.factVersion >= 5 ? missed.leastUs() : 0, state.factVersion));
        if (state.factVersion >= 5) {
            DeviceFacts.ageEvents(state, missed);
            SafetyCommands.noteOutage(state, missed);
            state.excursions.noteOutage(missed);
            state.shelvedAlarms.noteOutage(missed);
            state.outages.add(tookOver);
        }
    }
}
