package org.rouse.coordinator.plans;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32;

/**
 * Chooses one cell's wake groups, so that one address in a wake call rouses the devices that a rule needs together.
 *
 * <p>The largest sets go first, because they save the most addresses. A device that is woken in vain votes in vain, so
 * each set has a group of its own while its devices have room. Otherwise it joins a group if each set in it is still at
 * least three quarters of the whole.
 */
final class WakeGroups {
    static final int MOST_A_DEVICE = 4;
    private static final int HIGHEST_ID = 0xFFFF;

    private final List<Group> groups = new ArrayList<>();
    private final Map<String, List<Group>> groupsByDevice = new HashMap<>();

    private WakeGroups() {}

    /** Takes the devices that each rule has in the cell, and gives the group ids of each device that has any. */
    static Map<String, List<Integer>> choose(List<SortedSet<String>> sets) {
        WakeGroups cell = new WakeGroups();
        sets.stream()
                .filter(set -> set.size() > 1)
                .sorted(Comparator.<SortedSet<String>>comparingInt(set -> -set.size())
                        .thenComparing(set -> set.iterator().next()))
                .forEach(cell::cover);
        return cell.numbered();
    }

    private void cover(SortedSet<String> set) {
        boolean hasOwn = groupsByDevice.getOrDefault(set.first(), List.of()).stream()
                .anyMatch(group -> group.members.equals(set));
        if (hasOwn || (!set.stream().allMatch(this::hasRoom) && merge(set))) {
            return;
        }
        SortedSet<String> free = new TreeSet<>(set);
        free.removeIf(device -> !hasRoom(device));
        if (free.size() > 1 && groups.size() < HIGHEST_ID && (free.equals(set) || !merge(free))) {
            Group group = new Group();
            groups.add(group);
            add(free, group);
        }
    }

    private boolean merge(SortedSet<String> set) {
        for (String device : set) {
            for (Group group : groupsByDevice.getOrDefault(device, List.of())) {
                if (fits(set, group)) {
                    add(set, group);
                    return true;
                }
            }
        }
        return false;
    }

    private boolean fits(SortedSet<String> set, Group group) {
        int smallest = Math.min(set.size(), group.smallestSet);
        if (smallest * 4 < group.members.size() * 3) {
            return false;
        }
        List<String> newcomers =
                set.stream().filter(device -> !group.members.contains(device)).toList();
        return smallest * 4 >= (group.members.size() + newcomers.size()) * 3
                && newcomers.stream().allMatch(this::hasRoom);
    }

    private boolean hasRoom(String device) {
        return groupsByDevice.getOrDefault(device, List.of()).size() < MOST_A_DEVICE;
    }

    private void add(SortedSet<String> set, Group group) {
        group.smallestSet = Math.min(group.smallestSet, set.size());
        for (String device : set) {
            if (group.members.add(device)) {
                groupsByDevice.computeIfAbsent(device, d -> new ArrayList<>()).add(group);
            }
        }
    }

    // An id comes from the members' names, so that editing one rule does not make every device learn new groups.
    private Map<String, List<Integer>> numbered() {
        Map<String, List<Integer>> ids = new HashMap<>();
        Set<Integer> taken = new HashSet<>();
        for (Group group : groups) {
            CRC32 names = new CRC32();
            names.update(String.join("\n", group.members).getBytes(StandardCharsets.UTF_8));
            int id = (int) (names.getValue() % HIGHEST_ID) + 1;
            while (!taken.add(id)) {
                id = id % HIGHEST_ID + 1;
            }
            for (String device : group.members) {
                ids.computeIfAbsent(device, d -> new ArrayList<>()).add(id);
            }
        }
        ids.values().forEach(list -> list.sort(null));
        return ids;
    }

    private static final class Group {
        final SortedSet<String> members = new TreeSet<>();
        int smallestSet = Integer.MAX_VALUE;
    }
}
