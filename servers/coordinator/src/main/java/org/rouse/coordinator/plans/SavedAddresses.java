package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Units;
import org.rouse.messages.proto.Unit;

/** Tells before a restore begins whether a shard would refuse its last step, by when the store bags are overwritten. */
public final class SavedAddresses {
    private SavedAddresses() {}

    /** The first unit of a backup that would not have its saved address, in words. The units of a replacement have none. */
    public static List<String> objections(List<Unit> units, List<StoredPlan> earlier, List<StoredPlan> changed) {
        Map<String, Unit> saved = new HashMap<>();
        units.stream().filter(unit -> unit.getAddress() != 0).forEach(unit -> saved.put(unit.getDevice(), unit));
        if (saved.isEmpty()) {
            return List.of();
        }
        Map<String, StoredPlan> plans = new TreeMap<>();
        Stream.concat(earlier.stream(), changed.stream()).forEach(plan -> plans.put(plan.getBuilding(), plan));
        return plans.values().stream()
                .flatMap(plan -> Compression.plan(plan).getDevicesList().stream())
                .flatMap(device -> Stream.ofNullable(saved.get(device.getName()))
                        .flatMap(unit -> Stream.ofNullable(Units.objection(device, unit))))
                .limit(1)
                .toList();
    }
}
