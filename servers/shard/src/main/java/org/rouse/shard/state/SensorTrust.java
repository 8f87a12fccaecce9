package org.rouse.shard.state;

import java.util.Set;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.Sampled;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/**
 * How far a device's readings count for rules and trends. Both kinds of doubt concern the whole device, unlike a point that has no reading.
 *
 * <ul>
 *   <li>One that says it is faulty or overridden counts as silent. Its readings stay, its words vouch for none of them, and the time is a gap.
 *   <li>One that is out of service shows rules no reading, in any building. Its own bag keeps them, for the person who is mending it.
 * </ul>
 */
public final class SensorTrust {
    public static final int CLUSTER_VERSION = 7;

    private static final Set<Sample.Kind> CONDITIONS =
            Set.of(Sample.Kind.FIT, Sample.Kind.LOW_BATTERY, Sample.Kind.UNFIT, Sample.Kind.OVERRIDDEN);

    private SensorTrust() {}

    public static boolean isImpaired(DeviceState device) {
        return !device.condition().isTrusted();
    }

    /** Whether the sample, which has yet to be applied, ends such a time. A brief one of wired equipment is no gap, nor is a silence as brief. */
    static boolean endsAGap(ShardState state, Sampled sampled) {
        String name = sampled.getDevice();
        DeviceState device = state.device(name);
        DeviceSpec spec = state.plan.devices().get(name);
        Sample.Kind kind = sampled.getSample().getKind();
        if (!isImpaired(device)
                || !CONDITIONS.contains(kind)
                || kind == device.condition
                || spec == null
                || state.factVersion < CLUSTER_VERSION) {
            return false;
        }
        long sinceUs = HealthFacts.shown(state, name) == device.condition() ? device.diagnosedUs : device.sampledUs;
        return !WiredSpecs.isWired(spec) || sampled.getTakenSteadyUs() - sinceUs > WiredSpecs.LONGEST_UNREAD_US;
    }

    public static boolean isOutOfService(ShardState state, String bag) {
        return HealthFacts.shown(state, bag) == Fitness.OUT_OF_SERVICE;
    }

    public static boolean isAReading(ShardState state, String bag, Entry entry) {
        return DeviceTupleIds.isSampled(entry.id()) && state.plan.role(bag, entry.tuple()) == PointSpec.Role.SENSOR;
    }

    /** The device has gone out of service, or come back. Its return is a gap of each sensor, so that no {@code none} counts that time. */
    static void serviceChanged(ShardState state, String name) {
        DeviceSpec device = state.plan.devices().get(name);
        if (state.factVersion < CLUSTER_VERSION || device == null) {
            return;
        }
        for (PointSpec point : device.getPointsList()) {
            if (point.getRole() == PointSpec.Role.SENSOR) {
                state.heard.differs(name);
                state.shardBags.touch(name);
                if (!isOutOfService(state, name)) {
                    state.shardBags.noteGap(name, point.getName(), state.factVersion);
                }
            }
        }
    }
}
