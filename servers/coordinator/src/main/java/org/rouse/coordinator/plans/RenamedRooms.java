package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.StoreBagSpec;

/**
 * The zones of a building whose devices all go to one other zone, and the store bags and settings that go with them. Only hardware shows that two
 * names are one place, so a bag that is renamed by itself counts as removed.
 *
 * @param zones the new names, by the old
 * @param bags likewise, of those that go and whose heirs are new and declared alike
 */
record RenamedRooms(Map<String, String> zones, Map<String, String> bags) {
    static RenamedRooms in(PlanChange change) {
        Map<String, String> zones = zones(change);
        Map<String, String> bags = new TreeMap<>();
        if (!zones.isEmpty()) {
            Map<String, StoreBagSpec> before = bagsOf(change.before());
            Map<String, StoreBagSpec> after = bagsOf(change.after());
            before.forEach((name, bag) -> {
                String heir = renamed(name, zones);
                if (!after.containsKey(name)
                        && !before.containsKey(heir)
                        && bag.toBuilder().setName(heir).build().equals(after.get(heir))) {
                    bags.put(name, heir);
                }
            });
        }
        return new RenamedRooms(zones, bags);
    }

    private static Map<String, String> zones(PlanChange change) {
        Map<String, String> zones = new HashMap<>();
        if (change.deviceSuccessors().renames().isEmpty()) {
            return zones;
        }
        Map<String, String> sources = new HashMap<>();
        Set<String> split = new HashSet<>();
        Set<String> merged = new HashSet<>();
        for (DeviceSpec device : change.before().getDevicesList()) {
            DeviceSpec heir = change.deviceSuccessors().heirOf(device.getName());
            if (heir == null) {
                continue;
            }
            for (String from = parent(device.getName()), to = parent(heir.getName());
                    !from.isEmpty();
                    from = parent(from), to = parent(to)) {
                if (!zones.merge(from, to, (first, later) -> first).equals(to)) {
                    split.add(from);
                }
                if (!sources.merge(to, from, (first, later) -> first).equals(from)) {
                    merged.add(to);
                }
            }
        }
        zones.entrySet()
                .removeIf(zone -> zone.getKey().equals(zone.getValue())
                        || split.contains(zone.getKey())
                        || merged.contains(zone.getValue()));
        return zones;
    }

    private static String renamed(String bag, Map<String, String> zones) {
        for (String zone = parent(bag); !zone.isEmpty(); zone = parent(zone)) {
            if (zones.containsKey(zone)) {
                return zones.get(zone) + bag.substring(zone.length());
            }
        }
        return bag;
    }

    private static Map<String, StoreBagSpec> bagsOf(BuildingPlan plan) {
        return plan.getBagsList().stream().collect(Collectors.toMap(StoreBagSpec::getName, bag -> bag));
    }

    static String parent(String name) {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }
}
