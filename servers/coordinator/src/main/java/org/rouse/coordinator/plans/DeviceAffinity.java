package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;

/** What a gateway should know of the devices that the rules use together. */
final class DeviceAffinity {
    /** More devices than one wake call can name. */
    private static final int LARGE_SET = 8;

    private final Map<String, List<Integer>> groups = new HashMap<>();
    private final Map<String, Integer> widest = new HashMap<>();

    DeviceAffinity(Site site) {
        SortedMap<String, List<SortedSet<String>>> setsByCell = new TreeMap<>();
        for (Rule rule : site.rules()) {
            if (rule.watchOnly()) {
                continue;
            }
            SortedMap<String, SortedSet<String>> calledByCell = new TreeMap<>();
            Set<String> all = new HashSet<>();
            for (Line line : rule.lines()) {
                String bag = line.bag();
                SiteDevice device = bag == null ? null : site.device(bag);
                if (device != null && all.add(device.name()) && device.onDemand()) {
                    calledByCell
                            .computeIfAbsent(device.cell(), c -> new TreeSet<>())
                            .add(device.name());
                }
            }
            all.forEach(device -> widest.merge(device, all.size(), Math::max));
            // A large set is called again and again, long after the sensor that set its rule off has voted.
            calledByCell.values().stream().filter(set -> set.size() > LARGE_SET).forEach(set -> rule.when().stream()
                    .map(Line::bag)
                    .filter(Objects::nonNull)
                    .forEach(bag -> set.remove(bag)));
            calledByCell.forEach((cell, set) ->
                    setsByCell.computeIfAbsent(cell, c -> new ArrayList<>()).add(set));
        }
        setsByCell.values().forEach(sets -> groups.putAll(WakeGroups.choose(sets)));
    }

    List<Integer> wakeGroups(SiteDevice device) {
        return groups.getOrDefault(device.name(), List.of());
    }

    /** How many devices its widest rule has, or zero if it is in none. */
    int widestRule(SiteDevice device) {
        return widest.getOrDefault(device.name(), 0);
    }
}
