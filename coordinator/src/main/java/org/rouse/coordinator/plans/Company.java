package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Device;
import org.rouse.site.Site;

/** What a gateway should know of the devices that the rules use together. */
final class Company {
    private final Map<String, List<Integer>> groups = new HashMap<>();
    private final Map<String, Integer> widest = new HashMap<>();

    Company(Site site) {
        SortedMap<String, List<SortedSet<String>>> setsByCell = new TreeMap<>();
        for (Rule rule : site.rules()) {
            SortedMap<String, SortedSet<String>> calledByCell = new TreeMap<>();
            SortedSet<String> all = new TreeSet<>();
            for (Line line : rule.lines()) {
                String bag = line.bag();
                Device device = bag == null ? null : site.device(bag);
                if (device != null && all.add(device.name()) && device.onDemand()) {
                    calledByCell.computeIfAbsent(device.cell(), c -> new TreeSet<>()).add(device.name());
                }
            }
            all.forEach(device -> widest.merge(device, all.size(), Math::max));
            calledByCell.forEach((cell, set) -> setsByCell.computeIfAbsent(cell, c -> new ArrayList<>()).add(set));
        }
        setsByCell.values().forEach(sets -> groups.putAll(WakeGroups.choose(sets)));
    }

    List<Integer> wakeGroups(Device device) {
        return groups.getOrDefault(device.name(), List.of());
    }

    /** How many devices its widest rule has, or zero if it is in none. */
    int widestRule(Device device) {
        return widest.getOrDefault(device.name(), 0);
    }
}
