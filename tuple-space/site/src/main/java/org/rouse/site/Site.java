package org.rouse.site;

import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Interlock;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.SiteMap;
import org.rouse.tuples.Tuple;

/** A site that has been checked, with its templates and globs expanded. Lists keep the order of the files. */
public final class Site {
    private final List<SiteGateway> gateways;
    private final List<SiteDevice> devices;
    private final List<List<String>> openToBacnet;
    private final List<StoreBag> bags;
    private final List<Rule> rules;
    private final List<Interlock> interlocks;
    private final Set<String> needingVersion4;
    private final boolean speaksOfPointsLabels;
    private final Map<String, Set<String>> letInputs;
    private final DeclaredNumbers alarmNumbers;
    private final ZoneId timeZone;
    private final Retention retention;
    private final List<AlarmLimit> alarmLimits;
    private final List<AlarmPolicy> alarmPolicies;
    private final SiteMap siteMap;
    private final Map<String, Residence> residences;
    private final List<Mistake> warnings;
    private final Map<String, SiteDevice> devicesByName = new HashMap<>();
    private final SortedSet<String> buildings;

    Site(
            List<SiteGateway> gateways,
            List<SiteDevice> devices,
            List<List<String>> openToBacnet,
            List<StoreBag> bags,
            List<Rule> rules,
            List<Interlock> interlocks,
            Set<String> needingVersion4,
            boolean speaksOfPointsLabels,
            Map<String, Set<String>> letInputs,
            DeclaredNumbers alarmNumbers,
            ZoneId timeZone,
            Retention retention,
            List<AlarmLimit> alarmLimits,
            List<AlarmPolicy> alarmPolicies,
            Map<String, Residence> residences,
            List<Mistake> warnings) {
        this.gateways = List.copyOf(gateways);
        this.devices = List.copyOf(devices);
        this.openToBacnet = openToBacnet;
        this.bags = List.copyOf(bags);
        this.rules = List.copyOf(rules);
        this.interlocks = List.copyOf(interlocks);
        this.needingVersion4 = Set.copyOf(needingVersion4);
        this.speaksOfPointsLabels = speaksOfPointsLabels;
        this.letInputs = Map.copyOf(letInputs);
        this.alarmNumbers = alarmNumbers;
        this.timeZone = timeZone;
        this.retention = retention;
        this.alarmLimits = alarmLimits;
        this.alarmPolicies = alarmPolicies;
        siteMap = new StatedSites(residences, bags.stream().map(StoreBag::name).collect(Collectors.toSet()));
        this.residences = Collections.unmodifiableMap(residences);
        this.warnings = List.copyOf(warnings);
        for (SiteDevice device : devices) {
            devicesByName.put(device.name(), device);
        }
        buildings = buildingsOf(devices, bags);
    }

    static SortedSet<String> buildingsOf(List<SiteDevice> devices, List<StoreBag> bags) {
        SortedSet<String> buildings = new TreeSet<>();
        devices.forEach(device -> buildings.add(device.building()));
        bags.forEach(bag -> buildings.add(Names.building(bag.name())));
        return buildings;
    }

    /**
     * A site of only these devices and store bags, and these rules, interlocks and limit alarms, which must name no others.
     *
     * @param names each after its sort, as in {@code rule purge}, {@code interlock NAME} or {@code limit NAME}
     * @param contents the tuples that some of the store bags start with
     */
    public Site only(Set<String> bagNames, Set<String> names, Map<String, List<Tuple>> contents) {
        return new Site(
                gateways,
                devices.stream()
                        .filter(device -> bagNames.contains(device.name()))
                        .toList(),
                List.of(),
                bags.stream()
                        .filter(bag -> bagNames.contains(bag.name()))
                        .map(bag -> new StoreBag(
                                bag.name(), contents.getOrDefault(bag.name(), bag.holds()), bag.derivation()))
                        .toList(),
                rules.stream()
                        .filter(rule -> names.contains("rule " + rule.name()))
                        .toList(),
                interlocks.stream()
                        .filter(interlock -> names.contains("interlock " + interlock.name()))
                        .toList(),
                needingVersion4,
                speaksOfPointsLabels,
                letInputs,
                alarmNumbers,
                timeZone,
                retention,
                alarmLimits.stream()
                        .filter(limit -> names.contains("limit " + limit.name()))
                        .toList(),
                List.of(),
                Map.of(),
                List.of());
    }

    /** The same tables, with what another reading has made of the rules' files. */
    public Site withRules(List<StoreBag> otherBags, List<Rule> otherRules, List<Interlock> otherInterlocks) {
        return new Site(
                gateways,
                devices,
                openToBacnet,
                otherBags,
                otherRules,
                otherInterlocks,
                needingVersion4,
                speaksOfPointsLabels,
                letInputs,
                alarmNumbers,
                timeZone,
                retention,
                alarmLimits,
                alarmPolicies,
                residences,
                warnings);
    }

    /** Whether its files of rules do, which release 0.4.1 could not read. */
    public boolean speaksOfPointsLabels() {
        return speaksOfPointsLabels;
    }

    public List<SiteGateway> gateways() {
        return gateways;
    }

    /** The points that take writes from BACnet, each as its device and its name. */
    public List<List<String>> openToBacnet() {
        return openToBacnet;
    }

    public List<SiteDevice> devices() {
        return devices;
    }

    public @Nullable SiteDevice device(String name) {
        return devicesByName.get(name);
    }

    /** Those that a rule's lines name, each once. */
    public List<SiteDevice> devicesOf(Rule rule) {
        return rule.lines().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .map(this::device)
                .filter(Objects::nonNull)
                .toList();
    }

    public List<StoreBag> bags() {
        return bags;
    }

    public List<Rule> rules() {
        return rules;
    }

    /** Those that are neither loops nor only watch. */
    public List<Rule> rulesThatFireOnMatches() {
        return rules.stream().filter(Rule::firesOnMatches).toList();
    }

    /** Whether a coordinator of an earlier cluster version could not read the rule as it is written. */
    public boolean needsVersion4(Rule rule) {
        return !needingVersion4.isEmpty() && needingVersion4.contains(rule.name());
    }

    public boolean needsVersion4(StoreBag bag) {
        return !needingVersion4.isEmpty() && needingVersion4.contains(bag.name());
    }

    /** The variables that the rule's actions use only through a {@code let}, which its lines no longer show. */
    public Set<String> letInputs(Rule rule) {
        return letInputs.getOrDefault(rule.name(), Set.of());
    }

    public DeclaredNumbers alarmNumbers() {
        return alarmNumbers;
    }

    public List<Interlock> interlocks() {
        return interlocks;
    }

    /** The buildings that have a device or a store bag. */
    public SortedSet<String> buildings() {
        return Collections.unmodifiableSortedSet(buildings);
    }

    /** By building, for those that are not kept as {@link Residence#USUAL}. */
    public Map<String, Residence> residences() {
        return residences;
    }

    public Residence residence(String building) {
        return residences.getOrDefault(building, Residence.USUAL);
    }

    public SiteMap siteMap() {
        return siteMap;
    }

    public List<AlarmLimit> alarmLimits() {
        return alarmLimits;
    }

    /** For each of an alarm's severity, route and escalation, the first that fits and says anything counts. */
    public List<AlarmPolicy> alarmPolicies() {
        return alarmPolicies;
    }

    public Retention retention() {
        return retention;
    }

    public ZoneId timeZone() {
        return timeZone;
    }

    public List<Mistake> warnings() {
        return warnings;
    }
}
