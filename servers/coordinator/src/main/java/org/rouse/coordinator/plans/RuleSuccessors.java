package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.StoreBag;

/**
 * Which rule of the new plans carries on each of those that run, as {@code DeviceSuccessors} says of devices. The shards, the carrying of
 * orders, the guard of interlocks and {@code rouse plan} all go by this. There are three degrees.
 *
 * <ul>
 *   <li>The <i>same</i> rule differs only in names or in its home. It keeps its match, its timers and its orders.
 *   <li>A <i>like</i> rule has a new name and the same devices, but other store bags or texts. It keeps only its orders.
 *   <li>A <i>possible</i> heir is a new rule that changes one of the same bags, or does the same to other devices. Nothing is carried to it.
 * </ul>
 */
public final class RuleSuccessors {

    private final List<BuildingPlan> plansBefore;
    private final RuleShapes before;
    private final RuleShapes after;
    private final Map<PlannedRule, Rule> parsed = new HashMap<>();
    private final Map<PlannedRule, PlannedRule> same = new LinkedHashMap<>();
    private final Map<PlannedRule, PlannedRule> like = new LinkedHashMap<>();
    private final List<PlannedRule> restarted = new ArrayList<>();
    private final List<PlannedRule> gone;
    private final List<PlannedRule> added;

    /** The names that pass from one device to another. */
    private final Set<String> reused = new HashSet<>();

    /** The renamed devices, and the zones that they were in. */
    private final Set<String> renamedZones = new HashSet<>();

    private final Map<String, String> renamedBags = new TreeMap<>();

    public RuleSuccessors(List<PlanChange> changes) {
        plansBefore = changes.stream().map(PlanChange::before).toList();
        Map<String, String> renames = new HashMap<>();
        for (PlanChange change : changes) {
            renames.putAll(change.deviceSuccessors().renames());
            change.deviceSuccessors().renames().keySet().stream()
                    .filter(change.deviceSuccessors()::leavesItsNameToAnother)
                    .forEach(reused::add);
        }
        for (String device : renames.keySet()) {
            for (int end = device.length(); end > 0; end = device.lastIndexOf('/', end - 1)) {
                renamedZones.add(device.substring(0, end));
            }
        }
        Map<String, String> spoken = new HashMap<>(renames);
        changes.stream().map(RenamedRooms::in).forEach(rooms -> {
            renamedBags.putAll(rooms.bags());
            spoken.putAll(rooms.zones());
        });
        renames.putAll(renamedBags);
        Set<String> places = Stream.concat(spoken.keySet().stream(), spoken.values().stream())
                .collect(Collectors.toSet());
        Set<PlannedRule> old = rules(changes, PlanChange::before);
        Set<PlannedRule> next = rules(changes, PlanChange::after);
        Set<String> oldNames = old.stream().map(PlannedRule::name).collect(Collectors.toSet());
        Set<String> newNames = next.stream().map(PlannedRule::name).collect(Collectors.toSet());
        Set<String> changing = inOnlyOne(templates(oldNames), templates(newNames));
        before = new RuleShapes(changes.stream().map(PlanChange::before).toList(), renames, changing, places);
        after = new RuleShapes(changes.stream().map(PlanChange::after).toList(), Map.of(), changing, places);
        if (renames.isEmpty()) {
            leaveOutWhatKeepsItsPlace(old, next, inOnlyOne(oldNames, newNames));
        }
        pair(old, next, RuleShapes::shape, same);
        Set<String> renamedDevices = new HashSet<>(renames.keySet());
        renamedDevices.removeAll(renamedBags.keySet());
        findRestarted(old, next, renamedDevices);
        old.removeIf(rule -> newNames.contains(rule.name()));
        next.removeIf(rule -> oldNames.contains(rule.name()));
        pair(old, next, RuleShapes::outline, like);
        gone = List.copyOf(old);
        added = List.copyOf(next);
        same.entrySet().removeIf(pair -> pair.getKey().equals(pair.getValue()));
        same.forEach((rule, heir) -> {
            if (!canKeepItsMatch(rule, heir)) {
                like.put(rule, heir);
                restarted.add(rule);
            }
        });
        same.keySet().removeAll(like.keySet());
    }

    /** Among the rules that have no heir, those on renamed devices for which a new rule does the same to the same hardware. */
    private void findRestarted(Set<PlannedRule> old, Set<PlannedRule> next, Set<String> renamed) {
        if (renamed.isEmpty()) {
            return;
        }
        Set<String> footprints =
                next.stream().map(rule -> after.footprint(parsed(rule))).collect(Collectors.toSet());
        old.stream()
                .filter(rule -> before.devicesOf(parsed(rule)).anyMatch(renamed::contains))
                .filter(rule -> footprints.contains(before.footprint(parsed(rule))))
                .forEach(restarted::add);
    }

    /** The rules that lose their matches only because devices are renamed. */
    public List<PlannedRule> restarted() {
        return Collections.unmodifiableList(restarted);
    }

    /** Two buildings do not install an edit at one moment, so for a while a name that another building gives away means the wrong device. */
    private boolean canKeepItsMatch(PlannedRule rule, PlannedRule heir) {
        return Stream.concat(parsed(rule).when().stream(), parsed(heir).when().stream())
                .map(Line::bag)
                .noneMatch(bag -> bag != null
                        && reused.contains(bag)
                        && !Names.building(bag).equals(rule.home()));
    }

    /** Without this, a new threshold in one template would have all its rules parsed twice more. */
    private static void leaveOutWhatKeepsItsPlace(
            Set<PlannedRule> old, Set<PlannedRule> next, Set<String> comingOrGoing) {
        Set<PlannedRule> differing = inOnlyOne(old, next);
        old.retainAll(differing);
        next.retainAll(differing);
        Set<Integer> unmatched = inOnlyOne(
                old.stream().map(RuleSuccessors::roughHash).collect(Collectors.toSet()),
                next.stream().map(RuleSuccessors::roughHash).collect(Collectors.toSet()));
        Predicate<PlannedRule> isOnlyEdited =
                rule -> !comingOrGoing.contains(rule.name()) && unmatched.contains(roughHash(rule));
        old.removeIf(isOnlyEdited);
        next.removeIf(isOnlyEdited);
    }

    /** While no device is renamed, two rules with one shape have the same. */
    private static int roughHash(PlannedRule rule) {
        return rule.text()
                .lines()
                .skip(1)
                .filter(line -> line.contains("(") && !line.contains("/_"))
                .mapToInt(line -> line.substring(line.indexOf('('), Math.max(line.indexOf('('), line.lastIndexOf(')')))
                        .hashCode())
                .sum();
    }

    /** Takes the pairs out of both sets. Among rules of one form, the name decides, then the template, then the zone. */
    private void pair(
            Set<PlannedRule> old,
            Set<PlannedRule> next,
            BiFunction<RuleShapes, Rule, String> form,
            Map<PlannedRule, PlannedRule> pairs) {
        if (old.isEmpty() || next.isEmpty()) {
            return;
        }
        Map<String, List<PlannedRule>> heirsByForm = grouped(next.stream(), rule -> form.apply(after, parsed(rule)));
        grouped(old.stream(), rule -> form.apply(before, parsed(rule))).forEach((shared, rules) -> {
            for (UnaryOperator<String> part : List.<UnaryOperator<String>>of(
                    name -> name, PlannedRule::template, PlannedRule::zone, name -> "")) {
                Map<String, List<PlannedRule>> heirsByPart = grouped(
                        heirsByForm.getOrDefault(shared, List.of()).stream().filter(next::contains),
                        rule -> part.apply(rule.name()));
                grouped(rules.stream().filter(old::contains), rule -> part.apply(rule.name()))
                        .forEach((key, rivals) -> {
                            List<PlannedRule> heirs = heirsByPart.getOrDefault(key, List.of());
                            if (rivals.size() == 1 && heirs.size() == 1 && mayBeOnePlace(rivals.get(0), heirs.get(0))) {
                                pairs.put(rivals.get(0), heirs.get(0));
                                old.remove(rivals.get(0));
                                next.remove(heirs.get(0));
                            }
                        });
            }
        });
    }

    /** A template's rules for two zones may read alike, if their lines name nothing in them. */
    private boolean mayBeOnePlace(PlannedRule rule, PlannedRule heir) {
        String zone = PlannedRule.zone(rule.name());
        String newZone = PlannedRule.zone(heir.name());
        return zone.equals(newZone) || zone.isEmpty() || newZone.isEmpty() || renamedZones.contains(zone);
    }

    /** The rules that keep their matches under another text or in another home, with their heirs. */
    public Map<PlannedRule, PlannedRule> same() {
        return Collections.unmodifiableMap(same);
    }

    Map<String, String> renamedBags() {
        return Collections.unmodifiableMap(renamedBags);
    }

    /** The new names of the rules that are the same or alike, by the old. */
    public Map<String, String> newNames() {
        Map<String, String> names = new LinkedHashMap<>();
        List.of(same, like).forEach(pairs -> pairs.forEach((rule, heir) -> names.put(rule.name(), heir.name())));
        names.entrySet().removeIf(pair -> pair.getKey().equals(pair.getValue()));
        return names;
    }

    /** For each rule that goes with no heir, by name, the groups of new rules that may be one. Many rules may share a group. */
    Map<String, List<List<String>>> possibleHeirs() {
        Map<String, List<String>> byTrait = new HashMap<>();
        for (PlannedRule rule : gone.isEmpty() ? List.<PlannedRule>of() : added) {
            traits(rule, after).forEach(trait -> byTrait.computeIfAbsent(trait, any -> new ArrayList<>())
                    .add(rule.name()));
        }
        Map<String, List<List<String>>> heirs = new LinkedHashMap<>();
        for (PlannedRule rule : added.isEmpty() ? List.<PlannedRule>of() : gone) {
            heirs.put(
                    rule.name(),
                    traits(rule, before)
                            .map(trait -> byTrait.getOrDefault(trait, List.of()))
                            .toList());
        }
        return heirs;
    }

    private Stream<String> traits(PlannedRule rule, RuleShapes side) {
        return Stream.concat(
                Stream.of(PlannedRule.template(rule.name()) + ":", side.skeleton(parsed(rule))),
                side.written(parsed(rule)));
    }

    /** By building, what its shard is to move to new names. That leaves out the rules that change their homes. */
    public Map<String, Inheritance.Builder> inheritances(int clusterVersion) {
        Map<String, Inheritance.Builder> byBuilding = new TreeMap<>();
        Function<String, Inheritance.Builder> of =
                building -> byBuilding.computeIfAbsent(building, any -> Inheritance.newBuilder());
        Map<String, String> formerBags = new TreeMap<>();
        renamedBags.forEach((former, bag) -> formerBags.put(bag, former));
        same.forEach((rule, heir) -> {
            if (rule.home().equals(heir.home())) {
                of.apply(rule.home()).addRulesBuilder().setFrom(rule.id()).setTo(heir.id());
            }
            Map<String, String> aggregates = before.aggregatesOf(parsed(rule));
            after.aggregatesOf(parsed(heir))
                    .forEach((meaning, bag) -> formerBags.put(bag, aggregates.getOrDefault(meaning, bag)));
            if (parsed(rule).isLoop()) {
                formerBags.put(StoreBag.ofLoop(parsed(heir)), StoreBag.ofLoop(parsed(rule)));
            }
        });
        formerBags.forEach((bag, former) -> {
            if (!bag.equals(former) && Names.building(bag).equals(Names.building(former))) {
                of.apply(Names.building(bag)).addBagsBuilder().setFrom(former).setTo(bag);
            }
        });
        Map<String, String> newNames = clusterVersion >= 6 ? newNames() : Map.of();
        for (BuildingPlan plan : plansBefore) {
            plan.getSafetyRulesList().stream()
                    .map(SafetyRule::getName)
                    .filter(newNames::containsKey)
                    .forEach(rule -> of.apply(plan.getBuilding())
                            .addSafetyRulesBuilder()
                            .setFrom(rule)
                            .setTo(newNames.get(rule)));
        }
        return byBuilding;
    }

    private Rule parsed(PlannedRule rule) {
        return parsed.computeIfAbsent(rule, PlannedRule::parsed);
    }

    private static Set<PlannedRule> rules(List<PlanChange> changes, Function<PlanChange, BuildingPlan> side) {
        return changes.stream()
                .map(side)
                .flatMap(PlannedRule::allOf)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static Set<String> templates(Set<String> names) {
        return names.stream().map(PlannedRule::template).collect(Collectors.toSet());
    }

    private static <T> Set<T> inOnlyOne(Set<T> one, Set<T> other) {
        return Stream.concat(one.stream(), other.stream())
                .filter(each -> one.contains(each) != other.contains(each))
                .collect(Collectors.toSet());
    }

    private static Map<String, List<PlannedRule>> grouped(
            Stream<PlannedRule> rules, Function<PlannedRule, String> key) {
        return rules.collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    }
}
