package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.CellAddress;
import org.rouse.messages.Protos;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.shard.proto.Fitting;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Moves one device to a new version of the site. Wherever that leaves the device's memory at odds with the shard's, the
 * device must join again, and so takes the shard's.
 */
final class DeviceInstallation {
    private final ShardState state;
    private final @Nullable DeviceSpec before;
    private final DeviceSpec spec;
    private final String name;

    private DeviceInstallation(ShardState state, @Nullable DeviceSpec before, DeviceSpec spec) {
        this.state = state;
        this.before = before;
        this.spec = spec;
        this.name = spec.getName();
    }

    static void install(ShardState state, Plan old, DeviceSpec spec) {
        DeviceSpec before = old.devices().get(spec.getName());
        if (!spec.equals(before)) {
            new DeviceInstallation(state, before, spec).install();
            if (before != null && state.factVersion >= 6) {
                OrphanHolds.follow(state, old, before, spec);
            }
        }
    }

    private void install() {
        DeviceState device = state.devices.computeIfAbsent(name, any -> DeviceState.unheard());
        if (before == null ? spec.getReturning() : isElsewhere(before)) {
            if (state.factVersion >= 3) {
                UnitCounters.pass(state, name, state.highest);
                // A lock that this unit has under one of their numbers is for something else.
                JoinSnapshots.takeInPending(device);
            } else {
                RecoveryFacts.fence(state, name, 0);
            }
            device.fitting = Fitting.getDefaultInstance();
        }
        if (before == null || !CellAddress.of(before).equals(CellAddress.of(spec))) {
            device.awaitsHandover = spec.getFormerBuildingsCount() > 0;
        }
        if (before != null && state.factVersion >= 3 && !keepsItsOutputs(before)) {
            JoinSnapshots.leaveOutPending(device);
        }
        if (before == null || Units.hardwareId(before) != Units.hardwareId(spec)) {
            device.leased = device.leased.toBuilder().clearOutputs().build();
        }
        if (before == null && !spec.getReturning()) {
            device.leftStanding = List.of();
        }
        if (before == null) {
            DroppedOutputs.takeBack(state, spec);
        }
        if (before == null || !before.getPointsList().equals(spec.getPointsList())) {
            device.nextNumber = Math.max(device.nextNumber, state.epoch.leastPartNumber());
            state.shardBags.bags.putIfAbsent(name, new IndexedBag());
            device.changeOutputs(output -> stays(Value.of(output.point())) ? output : output.withoutHolds());
            for (Entry entry : state.shardBags.entries(name)) {
                if (!stays(entry.tuple().get(0))) {
                    state.take(name, entry.id());
                }
            }
            for (int index = 0; index < spec.getPointsCount(); index++) {
                giveFirstTuple(index);
            }
        }
        ConfigurationCheck.followPlan(state, spec);
    }

    private boolean isElsewhere(DeviceSpec earlier) {
        return earlier.getReplacements() != spec.getReplacements()
                || (state.factVersion >= 3 && earlier.getAddress() != spec.getAddress())
                || (!isFirstFormat() && !earlier.getCell().equals(spec.getCell()));
    }

    /** Whether a snapshot could still carry whatever has been put on the device. */
    private boolean keepsItsOutputs(DeviceSpec earlier) {
        return earlier.getPointsList().stream()
                .filter(was -> was.getRole() == PointSpec.Role.ACTUATOR || was.getRole() == PointSpec.Role.SLOT)
                .allMatch(was -> {
                    PointSpec is = named(spec, Value.of(was.getName()));
                    return is != null
                            && stays(Value.of(was.getName()))
                            && is.getMomentary() == was.getMomentary()
                            && Ranges.covers(is, was);
                });
    }

    /** Whether the point still holds what it held. */
    private boolean stays(Value point) {
        PointSpec was = named(before, point);
        PointSpec is = named(spec, point);
        return was != null
                && is != null
                && was.getRole() == is.getRole()
                && (isFirstFormat() || was.getType() == is.getType());
    }

    private void giveFirstTuple(int index) {
        PointSpec point = spec.getPoints(index);
        Tuple standing = DroppedOutputs.standing(state.device(name), point);
        if (standing != null && !stays(standing.get(0))) {
            state.shardBags.add(name, new Entry(unusedId(index), standing));
            return;
        }
        boolean isActuator = point.getRole() == PointSpec.Role.ACTUATOR;
        if (!point.hasInitial() || (!isActuator && point.getRole() != PointSpec.Role.SLOT)) {
            return;
        }
        Tuple tuple = Tuple.point(point.getName(), Protos.value(point.getInitial()));
        if (!stays(tuple.get(0))) {
            state.shardBags.add(name, new Entry(unusedId(index), tuple));
        } else if (isActuator
                && !isFirstFormat()
                && state.shardBags.entries(name).stream()
                        .noneMatch(entry -> entry.tuple().get(0).equals(tuple.get(0)))) {
            // The site has only now given it an initial value, and a device takes no hold without one.
            state.shardBags.add(name, new Entry(unusedId(index), tuple));
            RecoveryFacts.fence(state, name, 0);
        }
    }

    /** A log of version 0.1.0 must lead to the state that it led to then. */
    private boolean isFirstFormat() {
        return spec.getSettings() == 0;
    }

    /** Points that an edit has moved may still hold the tuple of this index. */
    private long unusedId(int point) {
        IndexedBag bag = requireNonNull(state.shardBags.bag(name));
        int index = point;
        while (bag.get(DeviceTupleIds.initial(index)) != null) {
            index++;
        }
        // Past 256 points these ids run into those of the first parts, whose numbers are therefore skipped.
        long id = DeviceTupleIds.initial(index);
        DeviceState device = state.device(name);
        device.nextNumber = Math.max(device.nextNumber, DeviceTupleIds.partNumber(id) + 1);
        return id;
    }

    private static @Nullable PointSpec named(@Nullable DeviceSpec device, Value point) {
        int index = device == null ? -1 : Plan.pointIndex(device, point);
        return device == null || index < 0 ? null : device.getPoints(index);
    }
}
