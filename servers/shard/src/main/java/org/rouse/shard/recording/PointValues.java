package org.rouse.shard.recording;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TrendPage;
import org.rouse.messages.proto.ValueData;
import org.rouse.shard.inspect.HoldRows;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Value;

/** Where a building's points stand, by its state. */
public final class PointValues {
    public static final String HEALTH = "health";

    /** An output's value from this time of the steady clock on. */
    record Stand(long fromUs, @Nullable ValueData value) {}

    private PointValues() {}

    /** Every reading and output that is observed now. */
    public static TrendPage now(ShardState state, long steadyUs) {
        TrendPage.Builder page = TrendPage.newBuilder();
        for (DeviceSpec device : state.plan().source().getDevicesList()) {
            DeviceVisibility sight = sight(state, device);
            for (PointSpec point : device.getPointsList()) {
                TrendSample.Role role = TrendSample.Role.of(point);
                if (role == null || role == TrendSample.Role.EVENT || !sight.shows(role)) {
                    continue;
                }
                ValueData value = role == TrendSample.Role.SENSOR
                        ? inBag(state, device.getName(), point.getName())
                        : inForce(state, device.getName(), point.getName(), steadyUs)
                                .get(0)
                                .value;
                if (value != null) {
                    page.addSeriesBuilder()
                            .setDevice(device.getName())
                            .setPoint(point.getName())
                            .setRole(Protos.word(role))
                            .addRowsBuilder()
                            .setValue(value);
                }
            }
        }
        return page.build();
    }

    /** Whether the device's health lets Rouse vouch for the point. */
    public static boolean isObserved(ShardState state, DeviceSpec device, PointSpec point) {
        TrendSample.Role role = TrendSample.Role.of(point);
        return sight(state, device).shows(role == null ? TrendSample.Role.SENSOR : role);
    }

    /** The names of the device's points that are not. */
    public static List<String> unobserved(ShardState state, DeviceSpec device) {
        return device.getPointsList().stream()
                .filter(point -> !isObserved(state, device, point))
                .map(PointSpec::getName)
                .toList();
    }

    private static DeviceVisibility sight(ShardState state, DeviceSpec device) {
        return state.notes().outage(device.getCell()) != null
                ? DeviceVisibility.NOTHING
                : DeviceVisibility.of(state, device.getName());
    }

    static @Nullable ValueData inBag(ShardState state, String device, String point) {
        Value value = state.shardBags().pointValue(device, point);
        return value == null ? null : Protos.data(value);
    }

    /** An output's value now, and after each of its timed holds if nothing else happens. */
    static List<Stand> inForce(ShardState state, String device, String point, long steadyUs) {
        List<Stand> stands = new ArrayList<>();
        long fromUs = steadyUs;
        for (Holding hold : state.device(device).output(point).holds().stream()
                .sorted(HoldRows.MOST_URGENT_FIRST)
                .toList()) {
            long endsUs =
                    hold.getInterrupted() || hold.getUndated() ? Long.MAX_VALUE : ActuatorHolds.endsUs(hold, steadyUs);
            if (endsUs > fromUs) {
                stands.add(new Stand(fromUs, hold.getOp().getEntry().getTuple().getFields(1)));
                fromUs = endsUs;
            }
        }
        if (fromUs != Long.MAX_VALUE) {
            stands.add(new Stand(fromUs, inBag(state, device, point)));
        }
        return stands;
    }
}
