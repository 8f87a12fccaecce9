package org.rouse.coordinator.plans;

import static org.rouse.coordinator.plans.PlannedRule.template;
import static org.rouse.coordinator.plans.PlannedRule.zone;
import static org.rouse.coordinator.plans.RenamedRooms.parent;

import java.util.ArrayList;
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
import java.util.stream.Stream;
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
    /** For each rule that goes with no heir, a new one that carries on no other and may be that. */
    private final Map<Placed, String> doubts = new LinkedHashMap<>();

    /** The templates that have taken over another's rules and no others, by its name. */
    private final Map<String, Set<String>> templateHeirs = new HashMap<>();

    /** The templates that have none of their rules left. */
    private final Set<String> emptiedTemplates = new HashSet<>();
    /** By template, the rules that are in the new site and were not in the old, in that home. */
    private final Map<String, List<Placed>> arrivals = new HashMap<>();

    public RuleMoves(List<StoredPlan> earlierPlans, List<PlanChange> changes, RuleSuccessors successors) {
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
            Set<String> newZones = (stays ? zonesOfActuators : zones).getOrDefault(zone(rule), Set.of());
            for (String zone : givesUpItsName ? newZones : Set.<String>of()) {
                String heir = template(rule) + ":" + zone;
                if (homesAfter.containsKey(heir) && (!homesBefore.containsKey(heir) || zones.containsKey(zone))) {
                    inherit(rule, heir);
                    if (stays) {
                        inherit(rule, rule);
                    }
                }
            }
        });
        followNewNames(successors.newNames());
        followTemplates();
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
            }
        });
        successors.possibleHeirs().forEach((rule, candidates) -> {
            if (!heirs.containsKey(placedBefore(rule))) {
                candidates.stream()
                        .flatMap(List::stream)
                        .filter(candidate -> !inheriting.contains(placedAfter(candidate)))
                        .findFirst()
                        .ifPresent(candidate -> doubts.put(placedBefore(rule), candidate));
            }
        });
    }

    /** A rule that has its old name and carries on no other may be the edited rule, and its heir a copy. So the order holds for both. */
    private void followNewNames(Map<String, String> newNames) {
        Set<String> taken = Set.copyOf(newNames.values());
        newNames.forEach((rule, heir) -> {
            inherit(rule, heir);
            if (homesAfter.containsKey(rule)
                    && !taken.contains(rule)
                    && zone(rule).equals(zone(heir))) {
                inherit(rule, rule);
            }
        });
    }

    private void followTemplates() {
        Map<String, Set<String>> sources = new TreeMap<>();
        homesBefore.keySet().forEach(rule -> heirs.getOrDefault(placedBefore(rule), Set.of(placedAfter(rule))).stream()
                .filter(heir -> homesAfter.containsKey(heir.rule))
                .forEach(heir -> sources.computeIfAbsent(template(heir.rule), any -> new HashSet<>())
                        .add(template(rule))));
        Set<String> templates = homesBefore.keySet().stream()
                .filter(rule -> !zone(rule).isEmpty())
                .map(PlannedRule::template)
                .collect(Collectors.toSet());
        sources.forEach((heir, from) -> {
            String source = from.iterator().next();
            if (from.size() == 1 && !source.equals(heir) && templates.contains(source)) {
                templateHeirs.computeIfAbsent(source, any -> new TreeSet<>()).add(heir);
                if (!sources.getOrDefault(source, Set.of()).contains(source)) {
                    emptiedTemplates.add(source);
                }
            }
        });
    }

    /** Where there may be an order that matters. */
    public NavigableSet<String> buildings() {
        NavigableSet<String> buildings = new TreeSet<>();
        heirs.keySet().forEach(rule -> buildings.add(rule.home));
        doubts.keySet().forEach(rule -> buildings.add(rule.home));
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

    /** The building's rules and templates whose heirs an order that is given to every shard, under the old name, would not reach. */
    public List<String> outOfReach(String building) {
        return heirs.entrySet().stream()
                .filter(rule -> rule.getKey().home.equals(building)
                        && rule.getValue().stream()
                                .anyMatch(heir ->
                                        !heir.rule.equals(rule.getKey().rule) || !buildingsBefore.contains(heir.home)))
                .map(rule -> rule.getKey().rule)
                .flatMap(rule ->
                        emptiedTemplates.contains(template(rule)) ? Stream.of(rule, template(rule)) : Stream.of(rule))
                .distinct()
                .sorted()
                .toList();
    }

    /** The rules and templates of the new site that an order in this building has to be given to afresh. */
    public List<Placed> escaping(String building, String order) {
        List<Placed> rules = new ArrayList<>(heirs.getOrDefault(new Placed(order, building), Set.of()));
        arrivals.getOrDefault(order, List.of()).stream()
                .filter(rule -> !rule.home.equals(building) && !rules.contains(rule))
                .forEach(rules::add);
        Set<String> templates = templateHeirs.getOrDefault(order, Set.of());
        heirs.forEach((rule, itsHeirs) -> {
            if (rule.home.equals(building) && template(rule.rule).equals(order)) {
                itsHeirs.stream()
                        .filter(heir -> !template(heir.rule).equals(order)
                                && !templates.contains(template(heir.rule))
                                && !rules.contains(heir))
                        .forEach(rules::add);
            }
        });
        if (!templates.isEmpty()) {
            homesAfter.entrySet().stream()
                    .map(rule -> new Placed(template(rule.getKey()), rule.getValue()))
                    .filter(template -> templates.contains(template.rule))
                    .distinct()
                    .forEach(rules::add);
        }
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
        Set<String> covered = new HashSet<>(templateHeirs.getOrDefault(order, Set.of()));
        covered.add(order);
        doubts.entrySet().stream()
                .filter(doubt -> doubt.getKey().home.equals(building)
                        && Names.standsFor(order, doubt.getKey().rule)
                        && !covered.contains(template(doubt.getValue())))
                .findFirst()
                .ifPresent(
                        doubt -> obstacles.add(
                                doubt.getKey().rule + " is disabled, and would be removed while " + doubt.getValue()
                                        + " is added, which may be the same place or rule; give its devices their hardware_id if they are renamed,"
                                        + " or rename it in an edit of its own, or remove and add in two steps, or enable the rule"));
        return obstacles;
    }

    /** Which rules of the new site the orders, by building, keep from firing. */
    Set<String> disabledBy(Map<String, List<String>> orders) {
        Set<String> rules = new HashSet<>();
        orders.forEach((building, names) -> names.forEach(order -> {
            List<String> ended = outOfReach(building);
            Set<String> carried =
                    escaping(building, order).stream().map(Placed::rule).collect(Collectors.toSet());
            homesAfter.forEach((rule, home) -> {
                if ((home.equals(building) && Names.standsFor(order, rule) && !ended.contains(order))
                        || carried.contains(rule)
                        || carried.contains(template(rule))) {
                    rules.add(rule);
                }
            });
        }));
        return rules;
    }

    private void inherit(String rule, String heir) {
        heirs.computeIfAbsent(placedBefore(rule), any -> new LinkedHashSet<>()).add(placedAfter(heir));
    }

    private Placed placedBefore(String rule) {
        return new Placed(rule, homesBefore.getOrDefault(rule, ""));
    }

    private Placed placedAfter(String rule) {
        return new Placed(rule, homesAfter.getOrDefault(rule, ""));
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
        PlannedRule.allOf(plan).forEach(rule -> homes.put(rule.name(), rule.home()));
    }
}
