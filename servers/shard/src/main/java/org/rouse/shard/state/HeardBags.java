package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.PointSpec;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.HeardInPause;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Shows other buildings the readings that a pause keeps out of the bags, so that their rules see each match begin and end. A copy only
 * sets rules off: their firings still ask this shard, which refuses them until it resumes.
 *
 * <p>From a device's first reading in a pause until it has joined again, a copy differs from its bag. So each fact that changes either
 * ends by feeding the whole. A copy also says whether its device is out of service.
 */
public final class HeardBags {
    private final ShardState state;
    /** Empty between facts. */
    private final Set<String> unfed = new TreeSet<>();

    HeardBags(ShardState state) {
        this.state = state;
    }

    /** All that a bag shows to a shard that follows it. */
    public BagChange.Builder whole(String bag) {
        List<Entry> entries = new ArrayList<>(state.shardBags.entries(bag));
        for (HeardInPause.Sensor sensor : sensors(bag)) {
            Value point = Value.of(sensor.getPoint());
            if (state.plan.role(bag, new Tuple(List.of(point))) == PointSpec.Role.SENSOR) {
                entries.removeIf(entry -> entry.tuple().get(0).equals(point));
                if (sensor.hasReading()) {
                    entries.add(Protos.entry(sensor.getReading()));
                }
            }
        }
        if (state.factVersion >= SensorTrust.CLUSTER_VERSION && SensorTrust.isOutOfService(state, bag)) {
            entries.add(SensorTrust.OUT_OF_SERVICE);
        }
        BagChange.Builder whole = BagChange.newBuilder()
                .setBag(bag)
                .addAllAdded(entries.stream().map(Protos::data).toList());
        return state.lags.of(bag).getDuesCount() == 0 ? whole : whole.setLags(state.lags.of(bag));
    }

    void hear(HeardInPause heard) {
        List<HeardInPause.Sensor> before = sensors(heard.getDevice());
        state.device(heard.getDevice()).heardInPause = heard.toBuilder()
                .clearForLimits()
                .clearTakenSteadyUs()
                .clearLastingEvent()
                .clearEventDate()
                .build();
        if (heard.hasTakenSteadyUs()) {
            state.shardBags.feed().dateFact(heard.getTakenSteadyUs());
        }
        if (heard.hasLastingEvent()) {
            Entry event = Protos.entry(heard.getLastingEvent());
            if (heard.hasEventDate()) {
                DeviceFacts.addEvent(state, heard.getDevice(), event, heard.getEventDate());
            } else {
                state.shardBags.add(heard.getDevice(), event);
            }
        }
        if (!before.equals(sensors(heard.getDevice()))) {
            unfed.add(heard.getDevice());
        }
    }

    /** What the last pause heard of the device no longer counts. */
    void forget(String device) {
        changed(device);
        state.device(device).beforeResume = null;
    }

    void changed(String bag) {
        if (state.shardBags.exported.contains(bag) && !sensors(bag).isEmpty()) {
            unfed.add(bag);
        }
    }

    /** What a copy should show has changed, though the bag has not. */
    void differs(String bag) {
        unfed.add(bag);
    }

    void endFact() {
        if (unfed.isEmpty()) {
            return;
        }
        for (String bag : unfed) {
            if (state.shardBags.exported.contains(bag)) {
                state.feedWhole(bag);
            }
        }
        unfed.clear();
    }

    private List<HeardInPause.Sensor> sensors(String bag) {
        DeviceState device = state.devices.get(bag);
        HeardInPause heard =
                device == null ? null : device.heardInPause != null ? device.heardInPause : device.beforeResume;
        return heard != null && heard.getIsFed() ? heard.getSensorsList() : List.of();
    }
}
