package org.rouse.coordinator.plans;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HoldClaim;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;

/** The holds that a change of the site would lose, or leave with no rule to end them. A timed hold ends by itself. */
public final class Strandings {
    private final Map<String, Change> changes = new HashMap<>();

    /** {@code after} is null if the device's building no longer has it. */
    private record Change(DeviceSpec before, @Nullable DeviceSpec after) {}

    public Strandings(List<StoredPlan> earlierPlans, List<StoredPlan> changedPlans) {
        Map<String, StoredPlan> earlier = new HashMap<>();
        earlierPlans.forEach(plan -> earlier.put(plan.getBuilding(), plan));
        for (StoredPlan plan : changedPlans) {
            StoredPlan old = earlier.get(plan.getBuilding());
            if (old != null) {
                compare(Packing.plan(old).getDevicesList(), Packing.plan(plan).getDevicesList());
            }
        }
    }

    /** Where such holds could be. */
    public NavigableSet<String> buildings() {
        return new TreeSet<>(changes.keySet().stream().map(Names::building).toList());
    }

    /** A sentence for each of these holds that would be stranded, which says how to settle it. */
    public List<String> among(Collection<HoldRow> holds) {
        return holds.stream()
                .filter(hold -> hold.getUntilUs() == 0 && fate(hold) != null)
                .map(hold -> (hold.getOwner().isEmpty() ? "an earlier rule or client" : hold.getOwner()) + " holds "
                        + hold.getPoint() + " of "
                        + hold.getDevice() + ", and " + fate(hold)
                        + "; let it end first, or end it with: rouse txn --priority "
                        + hold.getPriority() + " 'release " + hold.getDevice() + " (\"" + hold.getPoint() + "\")"
                        + (hold.getOwner().isEmpty() ? "" : " as " + hold.getOwner()) + "'")
                .toList();
    }

    private void compare(List<DeviceSpec> befores, List<DeviceSpec> afters) {
        Map<Long, DeviceSpec> byHardware = new HashMap<>();
        Map<String, DeviceSpec> byName = new HashMap<>();
        for (DeviceSpec device : afters) {
            byHardware.put(Units.hardwareId(device), device);
            byName.put(device.getName(), device);
        }
        for (DeviceSpec before : befores) {
            DeviceSpec after = byHardware.getOrDefault(Units.hardwareId(before), byName.get(before.getName()));
            boolean hasOutputs =
                    before.getPointsList().stream().anyMatch(point -> point.getRole() == PointSpec.Role.ACTUATOR);
            if (hasOutputs
                    && (after == null
                            || !after.getPointsList().containsAll(before.getPointsList())
                            || !after.getClaimsList().containsAll(before.getClaimsList()))) {
                changes.put(before.getName(), new Change(before, after));
            }
        }
    }

    private @Nullable String fate(HoldRow hold) {
        Change change = changes.get(hold.getDevice());
        if (change == null) {
            return null;
        }
        DeviceSpec after = change.after;
        if (after == null) {
            return "the device would leave its building's site; to rename it there, give it its hardware_id";
        }
        PointSpec was = actuator(change.before, hold.getPoint());
        PointSpec is = actuator(after, hold.getPoint());
        if (was != null && (is == null || is.getType() != was.getType())) {
            return "that point would go or change its kind";
        }
        Predicate<HoldClaim> itsOwn = claim -> claim.getPoint().equals(hold.getPoint())
                && claim.getPriority().name().equalsIgnoreCase(hold.getPriority())
                && (hold.getOwner().isEmpty() || claim.getOwner().equals(hold.getOwner()));
        boolean lost = !Owners.isClient(hold.getOwner())
                && (loses(change.before, after, itsOwn)
                        || loses(change.before, after, itsOwn.and(HoldClaim::getReleased)));
        return lost ? "no rule would be left to release it" : null;
    }

    private static boolean loses(DeviceSpec before, DeviceSpec after, Predicate<HoldClaim> claim) {
        return before.getClaimsList().stream().anyMatch(claim)
                && after.getClaimsList().stream().noneMatch(claim);
    }

    private static @Nullable PointSpec actuator(DeviceSpec device, String name) {
        return device.getPointsList().stream()
                .filter(point -> point.getName().equals(name) && point.getRole() == PointSpec.Role.ACTUATOR)
                .findFirst()
                .orElse(null);
    }
}
