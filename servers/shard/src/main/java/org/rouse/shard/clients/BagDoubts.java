package org.rouse.shard.clients;

import java.util.Collection;
import java.util.Objects;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.recording.PointValues;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.ShardState;

/** The reasons why what the leader has of a bag may not be what is so now. They name nothing, so that any scope may show them. */
final class BagDoubts {
    private BagDoubts() {}

    /** Empty if nothing is known against it. */
    static String of(String bag, LeaderContext context) {
        ShardState state = context.state();
        DeviceSpec device = context.plan().devices().get(bag);
        if (device != null) {
            return ofDevice(device, context);
        }
        if (!Names.belongsToNoBuilding(bag) && !Names.building(bag).equals(context.building())) {
            return "this is a copy from another building, and only that knows how fresh it is";
        }
        if (context.plan().derivations().get(bag) instanceof Aggregate aggregate
                && hidesAnOutage(aggregate.devices(), state)) {
            return "it still counts a device that no gateway serves";
        }
        return Names.isHealth(bag) && hidesAnOutage(context.plan().devices().keySet(), state)
                ? "it has yet to show that no gateway serves some of its devices"
                : "";
    }

    private static String ofDevice(DeviceSpec device, LeaderContext context) {
        DeviceState known = context.state().device(device.getName());
        if (PointValues.unobserved(context.state(), device).isEmpty()) {
            return known.pendingCount() > 0 ? "the device has yet to confirm a command" : "";
        }
        String cause;
        if (context.state().notes().outage(device.getCell()) != null) {
            cause = "no gateway serves its cell";
        } else if (context.isPaused()) {
            cause = "its building is paused";
        } else if (known.mustJoin()) {
            cause = "the device has yet to join";
        } else {
            cause = "its health is " + HealthFacts.word(context.state(), device);
        }
        return known.loggedSample() == 0
                ? cause
                : cause + ", and it last reported " + Explainer.seconds(context.steadyUs() - known.sampledUs())
                        + " ago";
    }

    /** The bag {@code health}, and so each aggregate, waits before it gives a cell up. */
    private static boolean hidesAnOutage(Collection<String> devices, ShardState state) {
        return devices.stream()
                .map(state.plan().devices()::get)
                .filter(Objects::nonNull)
                .filter(device -> state.notes().outage(device.getCell()) != null)
                .anyMatch(device -> {
                    var shown = HealthFacts.shown(state, device.getName());
                    return shown != null && shown != HealthFacts.toAPerson(state, device, shown);
                });
    }
}
