package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Units;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Names;

/**
 * The rules that a change of the site takes out of reach of an order that disables them. An order is kept by name in the shard
 * that ran the rule, so it misses a rule that gets another home, one that is renamed or whose zone is, and a template's first in a building.
 */
public final class RuleMoves {
    /** A rule by name, and the building that runs it. */
    public record Placed(String rule, String home) {}

    private final Map<String, String> homesBefore = new LinkedHashMap<>();
    private final Map<String, String> homesAfter = new LinkedHashMap<>();
    private final Set<String> buildingsBefore = new HashSet<>();
    private final Set<String> losers = new HashSet<>();
    /** The rules of the new site that carry on one of the old, under another name or in another home. */
    private final Map<Placed, Set<Placed>> heirs = new HashMap<>();
    /** By template, the rules that are new and carry on no other. */
    private final Map<String, List<Placed>> newcomers = new HashMap<>();
    /** By template, the rules that are in the new site and were not in the old, in that home. */
    private final Map<String, List<Placed>> arrivals = new HashMap<>();

    public RuleMoves(List<StoredPlan> earlierPlans, List<PlanChange> changes) {
        Map<String, BuildingPlan> plans = new TreeMap<>();
        Map<String, BuildingPlan> unpacked = new HashMap<>();
        changes.forEach(change -> unpacked.put(change.after().getBuilding(), change.before()));
        earlierPlans.forEach(stored -> plans.put(
                stored.getBuilding(),
                unpacked.computeIfAbsent(stored.getBuilding(), unchanged -> Compression.plan(stored))));
        List<BuildingPlan> before = List.copyOf(plans.values());
        buildingsBefore.addAll(plans.keySet());
        // A unit can only have moved within or between the buildings whose devices differ.
        List<DeviceSpec> devicesBefore = new ArrayList<>();
        List<DeviceSpec> devicesAfter = new ArrayList<>();
        for (PlanChange change : changes) {
            plans.put(change.after().getBuilding(), change.after());
            if (!change.keepsEveryDevice()) {
                devicesBefore.addAll(change.before().getDevicesList());
                devicesAfter.addAll(change.after().getDevicesList());
            }
        }
        before.forEach(plan -> noteHomes(plan, homesBefore));
        plans.values().forEach(plan -> noteHomes(plan, homesAfter));

        Map<String, Set<String>> zones = renamedZones(devicesBefore, devicesAfter);
        Map<String, Set<String>> zonesOfActuators = renamedZones(
                devicesBefore, devicesAfter.stream().filter(RuleMoves::acts).toList());
        Set<String> lasting = zones.isEmpty() ? Set.of() : lastingZones(devicesBefore, devicesAfter);
        Set<String> takenOver = zones.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        homesBefore.forEach((rule, home) -> {
            if (!homesAfter.getOrDefault(rule, home).equals(home)) {
                inherit(rule, rule);
            }
            boolean givesUpItsName = !homesAfter.containsKey(rule) || takenOver.contains(zone(rule));
            // A zone that keeps some of its devices keeps its order, which also follows any plant that leaves it.
            boolean stays = homesAfter.containsKey(rule) && lasting.contains(zone(rule));
            Set<String> successors = (stays ? zonesOfActuators : zones).getOrDefault(zone(rule), Set.of());
            for (String zone : givesUpItsName ? successors : Set.<String>of()) {
                String heir = template(rule) + ":" + zone;
                if (homesAfter.containsKey(heir) && (!homesBefore.containsKey(heir) || zones.containsKey(zone))) {
                    inherit(rule, heir);
                    if (stays) {
                        inherit(rule, rule);
                    }
                }
            }
        });
        followNewNames(before, plans.values());
        heirs.keySet().forEach(rule -> losers.add(rule.home));
        homesBefore.forEach((rule, home) -> {
            if (!home.equals(homesAfter.get(rule))) {
                losers.add(home);
            }
        });
        Set<Placed> inheriting = heirs.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
        homesAfter.forEach((rule, home) -> {
            Placed placed = new Placed(rule, home);
            if (!home.equals(homesBefore.get(rule))) {
                arrivals.computeIfAbsent(template(rule), any -> new ArrayList<>())
                        .add(placed);
                if (!inheriting.contains(placed)) {
                    newcomers
                            .computeIfAbsent(template(rule), any -> new ArrayList<>())
                            .add(placed);
                }
            }
        });
    }

    /** A rule that goes is carried on by a new one that differs only in its name, or in its template's. */
    private void followNewNames(Collection<BuildingPlan> before, Collection<BuildingPlan> after) {
        Map<String, List<String>> added = byZoneAndLines(after, homesBefore.keySet());
        byZoneAndLines(before, homesAfter.keySet())
                .forEach((lines, rules) -> rules.forEach(
                        rule -> added.getOrDefault(lines, List.of()).forEach(heir -> inherit(rule, heir))));
    }

    private static Map<String, List<String>> byZoneAndLines(Collection<BuildingPlan> plans, Set<String> leftOut) {
        return plans.stream()
                .flatMap(plan -> plan.getRulesList().stream())
                .filter(text -> !leftOut.contains(name(text)))
                .collect(Collectors.groupingBy(
                        text -> zone(name(text)) + text.substring(text.indexOf('\n')),
                        TreeMap::new,
                        Collectors.mapping(RuleMoves::name, Collectors.toList())));
    }

    /** Where there may be an order that matters. */
    public NavigableSet<String> buildings() {
        NavigableSet<String> buildings = new TreeSet<>();
        heirs.keySet().forEach(rule -> buildings.add(rule.home));
        homesBefore.forEach((rule, home) -> {
            if (arrivals.containsKey(template(rule))) {
                buildings.add(home);
            }
        });
        return buildings;
    }

    /** Whether one of the building's rules goes, moves or is renamed. */
    public boolean losesARule(String building) {
        return losers.contains(building);
    }

    /** The building's rules whose heirs an order that is given to every shard, under the old name, would not reach. */
    public List<String> outOfReach(String building) {
        return heirs.entrySet().stream()
                .filter(rule -> rule.getKey().home.equals(building)
                        && rule.getValue().stream()
                                .anyMatch(heir ->
                                        !heir.rule.equals(rule.getKey().rule) || !buildingsBefore.contains(heir.home)))
                .map(rule -> rule.getKey().rule)
                .sorted()
                .toList();
    }

    /** The rules of the new site that an order in this building has to be given to afresh. */
    public List<Placed> escaping(String building, String order) {
        List<Placed> rules = new ArrayList<>(heirs.getOrDefault(new Placed(order, building), Set.of()));
        arrivals.getOrDefault(order, List.of()).stream()
                .filter(rule -> !rule.home.equals(building) && !rules.contains(rule))
                .forEach(rules::add);
        heirs.forEach((rule, itsHeirs) -> {
            if (rule.home.equals(building) && template(rule.rule).equals(order)) {
                itsHeirs.stream()
                        .filter(heir -> !template(heir.rule).equals(order) && !rules.contains(heir))
                        .forEach(rules::add);
            }
        });
        return rules;
    }

    /** A sentence for each reason why an order in this building cannot be carried over. */
    public List<String> obstacles(String building, String order) {
        List<String> obstacles = new ArrayList<>();
        escaping(building, order).stream()
                .filter(rule -> !buildingsBefore.contains(rule.home))
                .findFirst()
                .ifPresent(rule -> obstacles.add(order + " is disabled, and " + rule.rule
                        + " would run in the new building " + rule.home
                        + "; first add that building with nothing but a bag, or enable the rule"));
        List<Placed> added = newcomers.getOrDefault(template(order), List.of());
        if (building.equals(homesBefore.get(order))
                && !homesAfter.containsKey(order)
                && !heirs.containsKey(new Placed(order, building))
                && !added.isEmpty()) {
            obstacles.add(order + " is disabled, and would be removed while "
                    + added.get(0).rule
                    + " is added, which may be the same place; give its devices their hardware_id if they are renamed,"
                    + " or remove and add in two steps, or enable the rule");
        }
        return obstacles;
    }

    /** Which rules of the new site the orders, by building, keep from firing. */
    Set<String> disabledBy(Map<String, List<String>> orders) {
        Set<String> rules = new HashSet<>();
        orders.forEach((building, names) -> names.forEach(order -> {
            escaping(building, order).forEach(rule -> rules.add(rule.rule));
            homesAfter.forEach((rule, home) -> {
                if (home.equals(building) && Names.standsFor(order, rule)) {
                    rules.add(rule);
                }
            });
        }));
        return rules;
    }

    private void inherit(String rule, String heir) {
        heirs.computeIfAbsent(new Placed(rule, homesBefore.getOrDefault(rule, "")), any -> new LinkedHashSet<>())
                .add(new Placed(heir, homesAfter.getOrDefault(heir, "")));
    }

    /** A unit that goes from a/lab/fan to b/lab/fan says so of that name, of a/lab and of a. */
    private static Map<String, Set<String>> renamedZones(List<DeviceSpec> before, List<DeviceSpec> after) {
        Map<Long, DeviceSpec> units = byUnit(before);
        Map<String, Set<String>> zones = new HashMap<>();
        after.forEach(device -> {
            String from = units.getOrDefault(Units.hardwareId(device), device).getName();
            for (String to = device.getName(); !from.equals(to) && !from.isEmpty() && !to.isEmpty(); to = parent(to)) {
                zones.computeIfAbsent(from, any -> new TreeSet<>()).add(to);
                from = parent(from);
            }
        });
        return zones;
    }

    /** The zones in which a unit stays, or is replaced under its name. */
    private static Set<String> lastingZones(List<DeviceSpec> before, List<DeviceSpec> after) {
        Map<Long, DeviceSpec> units = byUnit(after);
        Set<String> names = after.stream().map(DeviceSpec::getName).collect(Collectors.toSet());
        Set<String> zones = new HashSet<>();
        for (DeviceSpec device : before) {
            String now = units.getOrDefault(Units.hardwareId(device), device).getName();
            for (String zone = device.getName(); names.contains(now) && !zone.isEmpty(); zone = parent(zone)) {
                if ((now + "/").startsWith(zone + "/")) {
                    zones.add(zone);
                }
            }
        }
        return zones;
    }

    private static Map<Long, DeviceSpec> byUnit(List<DeviceSpec> devices) {
        return devices.stream()
                .collect(Collectors.toMap(Units::hardwareId, Function.identity(), (first, second) -> first));
    }

    private static boolean acts(DeviceSpec device) {
        return device.getPointsList().stream().anyMatch(point -> point.getRole() == PointSpec.Role.ACTUATOR);
    }

    private static void noteHomes(BuildingPlan plan, Map<String, String> homes) {
        plan.getRulesList().forEach(text -> homes.put(name(text), plan.getBuilding()));
    }

    private static String name(String text) {
        return text.substring("rule ".length(), text.indexOf('\n'));
    }

    private static String parent(String name) {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }

    private static String template(String rule) {
        return rule.contains(":") ? rule.substring(0, rule.indexOf(':')) : rule;
    }

    private static String zone(String rule) {
        return rule.contains(":") ? rule.substring(rule.indexOf(':') + 1) : "";
    }
}
