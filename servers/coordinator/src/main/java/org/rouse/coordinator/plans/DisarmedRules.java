package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.EditWaivers;
import org.rouse.messages.Units;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.ConfigurationCheck;

/**
 * The safety rules that a change of the site would disarm. A rule is disarmed if it goes or loses its priority, if it no longer
 * names a device that works, or if one that it names would take no part until somebody has visited it.
 *
 * <p>A device that is lost to its rules already does not count, since the edit may be what mends it. Nor does one that the edit
 * marks out of service, which says as much and has an alarm.
 */
public final class DisarmedRules {
    private final EditWaivers editWaivers;
    private final List<String> ended = new ArrayList<>();
    /** By the device's name in force. */
    private final Map<String, List<Threat>> threats = new TreeMap<>();

    private final Map<String, DeviceSpec> devices = new HashMap<>();
    private final Map<String, DeviceSpec> heirs = new HashMap<>();

    /** {@code awaitsItsUnit} says that the harm is to a unit that is expected back if it is silent now. */
    private record Threat(String rule, String why, boolean awaitsItsUnit) {}

    public DisarmedRules(List<PlanChange> changes, RuleSuccessors successors, EditWaivers editWaivers) {
        this.editWaivers = editWaivers;
        for (PlanChange change : changes) {
            for (DeviceSpec device : change.before().getDevicesList()) {
                devices.put(device.getName(), device);
                DeviceSpec heir = change.deviceSuccessors().heirOf(device.getName());
                if (heir != null) {
                    heirs.put(device.getName(), heir);
                }
            }
        }
        List<Rule> inForce = changes.stream()
                .flatMap(change -> safetyRules(change.before()).stream())
                .toList();
        // A plan lists the safety rules of other buildings too, unless an early release made it.
        Set<String> needed = new HashSet<>();
        inForce.forEach(rule -> needed.addAll(bagsOf(rule)));
        changes.forEach(
                change -> change.before().getSafetyRulesList().forEach(rule -> needed.addAll(rule.getDevicesList())));
        changes.forEach(change -> compareDevices(change, needed));
        Map<String, String> newNames = successors.newNames();
        compareRules(inForce, changes, newNames);
        compareInterlocks(changes, newNames);
    }

    /** A sentence for each rule that is disarmed whatever state the devices are in. */
    public List<String> ended() {
        return ended;
    }

    /** Where the state of some device decides. */
    public NavigableSet<String> buildings() {
        return threats.keySet().stream().map(Names::building).collect(Collectors.toCollection(TreeSet::new));
    }

    /** A sentence for each rule that would lose one of these devices. */
    public List<String> among(Collection<DeviceRow> rows) {
        return rows.stream()
                .flatMap(row -> threats.getOrDefault(row.getName(), List.of()).stream()
                        .filter(threat -> !isLostAlready(row, threat)))
                .map(threat -> sentence(threat.rule, threat.why))
                .toList();
    }

    private static boolean isLostAlready(DeviceRow row, Threat threat) {
        boolean isAway = row.getHealth().equals(Fitness.SILENT.toString())
                || row.getHealth().equals(Fitness.OUT_OF_SERVICE.toString());
        return row.getNeverJoined()
                || row.getHealth().equals(Fitness.MISMATCH.toString())
                || (isAway && !threat.awaitsItsUnit);
    }

    /** A device that only a new rule needs leaves nothing less safe than it is. */
    private void compareDevices(PlanChange change, Set<String> needed) {
        Map<String, List<String>> rulesByDevice = new HashMap<>();
        for (SafetyRule rule : change.after().getSafetyRulesList()) {
            rule.getDevicesList().forEach(device -> rulesByDevice
                    .computeIfAbsent(device, any -> new ArrayList<>())
                    .add(rule.getName()));
        }
        for (DeviceSpec before : change.before().getDevicesList()) {
            DeviceSpec after = heirs.get(before.getName());
            String needs = after == null || !needed.contains(before.getName()) ? null : visit(before, after);
            if (after != null && needs != null) {
                boolean isSameUnit = Units.hardwareId(before) == Units.hardwareId(after);
                for (String rule : rulesByDevice.getOrDefault(after.getName(), List.of())) {
                    threaten(
                            before,
                            new Threat(rule, after.getName() + " would take no part until " + needs, isSameUnit));
                }
            }
        }
    }

    /** What has to be done at the device before it works again, if anything. A gateway takes up its wired equipment by itself. */
    private static @Nullable String visit(DeviceSpec before, DeviceSpec after) {
        if (WiredSpecs.isWired(after)) {
            return null;
        }
        if (WiredSpecs.isWired(before) || Units.hardwareId(before) != Units.hardwareId(after)) {
            return "its new unit has joined";
        }
        if (!before.getCell().equals(after.getCell())) {
            return "it is given the keys of " + after.getCell();
        }
        return ConfigurationCheck.pointsDigest(before) == ConfigurationCheck.pointsDigest(after)
                ? null
                : "it is installed with its new points";
    }

    /** A rule's successor is its heir, or has its name. Failing that, it is a rule with a new name and all its bags, which succeeds no other. */
    private void compareRules(List<Rule> inForce, List<PlanChange> changes, Map<String, String> heirNames) {
        Set<String> staying = inForce.stream()
                .map(Rule::name)
                .filter(name -> !heirNames.containsKey(name))
                .collect(Collectors.toSet());
        Map<String, String> renamed = new HashMap<>(heirNames);
        renamed.values().removeAll(staying);
        Map<String, Set<String>> bagsByRule = new LinkedHashMap<>();
        changes.forEach(
                change -> safetyRules(change.after()).forEach(rule -> bagsByRule.put(rule.name(), bagsOf(rule))));
        Set<String> newNames = new HashSet<>(bagsByRule.keySet());
        inForce.forEach(rule -> newNames.remove(renamed.getOrDefault(rule.name(), rule.name())));
        Map<String, List<String>> rulesByBag = new HashMap<>();
        bagsByRule.forEach((rule, bags) -> bags.forEach(
                bag -> rulesByBag.computeIfAbsent(bag, any -> new ArrayList<>()).add(rule)));
        for (Rule rule : inForce) {
            List<String> bags = bagsOf(rule).stream().map(this::nameAfter).toList();
            Supplier<Stream<String>> alike = () -> bags.stream()
                    .map(bag -> rulesByBag.getOrDefault(bag, List.of()))
                    .min(Comparator.comparingInt(List::size))
                    .orElse(List.of())
                    .stream()
                    .filter(other ->
                            Objects.requireNonNull(bagsByRule.get(other)).containsAll(bags));
            Set<String> kept = bagsByRule.get(renamed.getOrDefault(rule.name(), rule.name()));
            if (kept != null) {
                compareBags(rule, kept, alike);
            } else {
                alike.get().filter(newNames::contains).findFirst().ifPresentOrElse(newNames::remove, () -> end(rule));
            }
        }
    }

    private void compareInterlocks(List<PlanChange> changes, Map<String, String> newRuleNames) {
        List<PlanChange> guarded = changes.stream()
                .filter(change -> change.before().getInterlocksCount() > 0)
                .toList();
        Set<Long> units = changes.stream()
                .filter(change -> !guarded.isEmpty() && !change.keepsEveryDevice())
                .flatMap(change -> change.after().getDevicesList().stream())
                .filter(device -> !device.getOutOfService())
                .map(Units::hardwareId)
                .collect(Collectors.toSet());
        guarded.stream()
                .flatMap(change -> new WeakenedInterlocks(change, units, newRuleNames).names().stream())
                .filter(name -> !editWaivers.mayDisarm(name))
                .forEach(name -> ended.add("the new site lacks the interlock " + name
                        + ", or allows some of what it forbids; if that is meant, give --disarm " + name));
    }

    /** Where names shift along a row of units, a template's rule for another name takes the unit over. */
    private void compareBags(Rule rule, Set<String> kept, Supplier<Stream<String>> alike) {
        for (String bag : bagsOf(rule)) {
            DeviceSpec device = devices.get(bag);
            if (device != null
                    && !kept.contains(nameAfter(bag))
                    && !goesOutOfService(bag)
                    && (nameAfter(bag).equals(bag) || alike.get().findAny().isEmpty())) {
                threaten(device, new Threat(rule.name(), "it would no longer name " + bag, heirs.containsKey(bag)));
            }
        }
    }

    /** The rule that a {@code for device} made goes with its device's service. */
    private void end(Rule rule) {
        String madeFor = rule.name().substring(rule.name().indexOf(':') + 1);
        if (!goesOutOfService(madeFor) && !editWaivers.mayDisarm(rule.name())) {
            ended.add(sentence(rule.name(), "the new site lacks it, or gives it a lower priority or watch only"));
        }
    }

    private String nameAfter(String bag) {
        DeviceSpec heir = heirs.get(bag);
        return heir == null ? bag : heir.getName();
    }

    private boolean goesOutOfService(String bag) {
        DeviceSpec heir = heirs.get(bag);
        return heir != null && heir.getOutOfService();
    }

    private void threaten(DeviceSpec device, Threat threat) {
        if (!device.getOutOfService() && !editWaivers.mayDisarm(threat.rule)) {
            threats.computeIfAbsent(device.getName(), any -> new ArrayList<>()).add(threat);
        }
    }

    private static List<Rule> safetyRules(BuildingPlan plan) {
        Map<String, List<String>> members = new HashMap<>();
        plan.getBagsList().stream()
                .filter(bag -> bag.getDerivation().hasAggregate())
                .forEach(bag -> members.put(
                        bag.getName(), bag.getDerivation().getAggregate().getDevicesList()));
        // The search for the word only saves parsing.
        return plan.getRulesList().stream()
                .filter(text -> text.contains("safety"))
                .map(RuleText::parseRule)
                .filter(rule -> rule.priority() == Priority.SAFETY && !rule.watchOnly())
                .map(rule -> members.isEmpty() ? rule : namingMembers(rule, members))
                .toList();
    }

    /** A rule depends on the devices of its aggregates as on those of a glob. */
    private static Rule namingMembers(Rule rule, Map<String, List<String>> members) {
        List<Line> lines = rule.lines().stream()
                .flatMap(line -> {
                    List<String> devices = members.get(line.bag());
                    return devices == null ? Stream.of(line) : devices.stream().map(line::on);
                })
                .toList();
        return rule.withLines(lines, List.of(), null);
    }

    private static Set<String> bagsOf(Rule rule) {
        return rule.lines().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .filter(bag -> !Names.belongsToNoBuilding(bag))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static String sentence(String rule, String why) {
        return "the safety rule " + rule + " would be disarmed: " + why + "; if that is meant, give --disarm " + rule;
    }
}
