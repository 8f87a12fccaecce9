package org.rouse.shard.state;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.shard.proto.Fitted;
import org.rouse.shard.proto.Fitting;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Value;
import org.rouse.wire.GatewayLink;

/**
 * Compares what a device was installed with and what the site says of it. A point is known by its name, so the order in
 * which either has them means nothing. A device that comes to fit again must join again, since the shard has passed over
 * its samples meanwhile, and may have changed its bag.
 */
public final class ConfigurationCheck {
    private ConfigurationCheck() {}

    static void fit(ShardState state, Fitted fitted) {
        DeviceState device = state.device(fitted.getDevice());
        DeviceSpec spec = state.plan.devices().get(fitted.getDevice());
        if (spec != null) {
            Fitting before = device.fitting;
            device.fitting = compare(spec, fitted.getNameplate(), fitted.getSteadyUs());
            if (fitted.getJoined() && device.fits() && !before.getPlacesList().equals(device.fitting.getPlacesList())) {
                RecoveryFacts.fence(state, spec.getName(), 0);
            }
        }
    }

    static void followPlan(ShardState state, DeviceSpec spec) {
        DeviceState device = state.device(spec.getName());
        if (device.fitting.hasNameplate()) {
            boolean fitted = device.fits();
            device.fitting = compare(spec, device.fitting.getNameplate(), device.fitting.getSinceSteadyUs());
            if (!fitted && device.fits()) {
                RecoveryFacts.fence(state, spec.getName(), 0);
            }
        }
    }

    /** Whether the device has said that its firmware is of this revision, or a later one. */
    public static boolean hasRevision(ShardState state, DeviceSpec spec, int least) {
        Fitting fitting = state.device(spec.getName()).fitting;
        return fitting.hasNameplate()
                && !fitting.getOtherPoints()
                && Nameplate.of(Protos.value(fitting.getNameplate())).hasRevision(least, spec.getPointsCount());
    }

    /** The version of the radio protocol that the device's firmware speaks, or zero if it has not said or is not served. */
    public static int radioVersion(ShardState state, DeviceSpec spec) {
        if (!hasRevision(state, spec, Nameplate.SPEAKS_PROTOCOL_4)) {
            return 0;
        }
        return hasRevision(state, spec, Nameplate.SPEAKS_PROTOCOL_5)
                ? GatewayLink.VERSION
                : GatewayLink.PREVIOUS_VERSION;
    }

    /** What the nameplate of a device with these points says of them. */
    public static int pointsDigest(DeviceSpec spec) {
        return Nameplate.of(
                        spec.getPointsList().stream()
                                .map(ConfigurationCheck::rating)
                                .toList(),
                        0)
                .points();
    }

    private static Fitting compare(DeviceSpec spec, ValueData told, long sinceUs) {
        Nameplate nameplate = Nameplate.of(Protos.value(told));

        Fitting.Builder fitting = Fitting.newBuilder()
                .setNameplate(told)
                .setOtherPoints(nameplate.points() != pointsDigest(spec))
                .setOtherSettings(spec.getSettings() != 0 && spec.getSettings() != nameplate.settings());
        fitting.setSinceSteadyUs(fitting.getOtherSettings() ? sinceUs : 0);
        int[] places = nameplate.placesIn(
                spec.getPointsList().stream().map(PointSpec::getName).toList());
        if (!fitting.getOtherPoints()
                && !Arrays.equals(places, IntStream.range(0, places.length).toArray())) {
            Arrays.stream(places).forEach(fitting::addPlaces);
        }
        return fitting.build();
    }

    private static Nameplate.Rating rating(PointSpec point) {
        return new Nameplate.Rating(
                point.getName(),
                point.getRole().name(),
                point.getType().name(),
                point.hasMin() ? number(point.getMin()) : null,
                point.hasMax() ? number(point.getMax()) : null,
                point.getExpiresMs());
    }

    private static @Nullable BigDecimal number(ValueData value) {
        return Protos.value(value) instanceof Value.Decimal decimal ? decimal.number() : null;
    }
}
