package org.rouse.shard.state;

import java.util.Set;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.Sampled;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * How far a device's readings count for rules and trends. Both kinds of doubt concern the whole device, unlike a point that has no reading.
 *
 * <ul>
 *   <li>One that says it is faulty or overridden counts as silent. Its readings stay, its words vouch for none of them, and the time is a gap.
 *   <li>One that is out of service shows rules no reading, in any building. Its bag and the copies of that keep them.
 * </ul>
 */
public final class SensorTrust {
    public static final int CLUSTER_VERSION = 7;

    /** A copy of the device's bag has this meanwhile. No line on a device can fit a tuple of one field. */
    static final Entry OUT_OF_SERVICE =
            new Entry(Long.MAX_VALUE, Tuple.of(Value.of(Fitness.OUT_OF_SERVICE.toString())));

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

    /** By an operator's order. A line that names a device which only the site has out of service still uses it. */
    public static boolean isOutOfService(ShardState state, String bag) {
        if (HealthFacts.shown(state, bag) != Fitness.OUT_OF_SERVICE) {
            return false;
        }
        DeviceSpec spec = state.plan.devices().get(bag);
        return spec != null && !spec.getOutOfService();
    }

    public static boolean isCopyOutOfService(ShardState state, String bag) {
        IndexedBag copy = state.plan.imports(bag) ? state.shardBags.bag(bag) : null;
        return copy != null && copy.get(OUT_OF_SERVICE.id()) != null;
    }

    /** The device has gone out of service, or come back. No timer counts that time, but the device watched, so it ends no match. */
    static void serviceChanged(ShardState state, String name) {
        DeviceSpec device = state.plan.devices().get(name);
        if (state.factVersion < CLUSTER_VERSION || device == null) {
            return;
        }
        if (device.getPointsList().stream().anyMatch(point -> point.getRole() == PointSpec.Role.SENSOR)) {
            state.heard.differs(name);
            state.shardBags.touch(name);
            if (!isOutOfService(state, name)) {
                state.shardBags.noteGap(name, ShardBags.UNFOLLOWED, state.factVersion);
            }
        }
    }
}
