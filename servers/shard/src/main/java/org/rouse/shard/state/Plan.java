package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FarReading;
import org.rouse.messages.proto.FarTakers;
import org.rouse.messages.proto.LetInputs;
import org.rouse.messages.proto.LimitSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.WeeklySchedule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A building's share of the site, parsed. Followers parse it too, so that a new leader need not. */
public final class Plan implements AlarmNumbers.Sources {
    private final BuildingPlan source;
    private final BagNumbers numbers;
    private final BagMap<DeviceSpec> devices = new BagMap<>();
    private final Map<String, List<String>> namesByCell = new HashMap<>();
    private final Map<Long, Rule> rules = new LinkedHashMap<>();
    private final Map<String, List<String>> letInputs;
    private final Map<String, AlarmNumbers.Declared> declaredNumbers = new HashMap<>();
    private final Map<List<String>, FarReading> farReadings = new HashMap<>();
    private final Set<String> stores;
    private final Map<String, Derivation> farSchedules = new HashMap<>();
    private final Set<String> farStores;
    private final Map<String, FarTakers> farTakers = new HashMap<>();
    private final Set<String> exported;
    private final Set<String> watchedAcrossBuildings;
    private final Set<String> farAlternatives = new HashSet<>();
    private final String health;
    private final InterlockIndex interlocks;
    private final Map<String, Derivation> derivations = new LinkedHashMap<>();
    private final Map<String, List<LimitSpec>> limits;
    private final Map<String, Set<String>> imported = new TreeMap<>();

    private volatile byte @Nullable [] bytes;

    Plan(BuildingPlan source) {
        this(source, Map.of(), Map.of());
    }

    /** The rules and devices that it shares with the earlier plan are not made again. */
    Plan(BuildingPlan source, Plan earlier) {
        this(source, earlier.rules, earlier.devices);
    }

    private Plan(BuildingPlan source, Map<Long, Rule> known, Map<String, DeviceSpec> knownDevices) {
        // Names are interned, as in rules, so that a look-up compares references and reads no text from memory.
        BuildingPlan.Builder interned = source.toBuilder().clearDevices();
        Map<List<PointSpec>, DeviceSpec> models = new HashMap<>();
        for (DeviceSpec given : source.getDevicesList()) {
            // Devices of one model share their list of points, which then stays in the processor's cache.
            DeviceSpec same = knownDevices.get(given.getName());
            DeviceSpec device = same != null && same.equals(given)
                    ? same
                    : models
                            .computeIfAbsent(given.getPointsList(), points -> DeviceSpec.newBuilder()
                                    .addAllPoints(points)
                                    .build())
                            .toBuilder()
                            .mergeFrom(given.toBuilder().clearPoints().build())
                            .setName(given.getName().intern())
                            .setCell(given.getCell().intern())
                            .build();
            interned.addDevices(device);
            devices.put(device.getName(), device);
            namesByCell
                    .computeIfAbsent(device.getCell(), cell -> new ArrayList<>())
                    .add(device.getName());
        }
        this.source = interned.build();
        health = Names.health(source.getBuilding());
        interlocks = new InterlockIndex(source);
        source.getBagsList().stream()
                .filter(StoreBagSpec::hasDerivation)
                .forEach(bag -> derivations.put(bag.getName().intern(), Derivations.read(bag.getDerivation())));
        source.getFarSchedulesList()
                .forEach(bag -> farSchedules.put(bag.getName(), Derivations.read(bag.getDerivation())));
        farStores = Set.copyOf(source.getFarStoreBagsList());
        source.getFarTakersList().forEach(takers -> farTakers.put(takers.getDevice(), takers));
        letInputs = source.getLetInputsList().stream()
                .collect(Collectors.toMap(LetInputs::getRule, LetInputs::getVariablesList));
        source.getAlarmNumbersList()
                .forEach(spec -> declaredNumbers.put(
                        spec.getRule(),
                        new AlarmNumbers.Declared(
                                Set.copyOf(spec.getMeasuredList()), Set.copyOf(spec.getNamedList()))));
        source.getFarReadingsList().forEach(far -> farReadings.put(List.of(far.getBag(), far.getPoint()), far));
        limits = source.getLimitsList().stream().collect(Collectors.groupingBy(LimitSpec::getDevice));
        BagMap<Boolean> storeBags = new BagMap<>();
        source.getBagsList().forEach(bag -> storeBags.put(bag.getName().intern(), true));
        List.of(Names.CLOCK, Names.ALARMS, health).forEach(bag -> storeBags.put(bag, true));
        stores = storeBags.keySet();
        numbers = new BagNumbers(
                Stream.concat(stores.stream(), devices.keySet().stream()).toList());
        storeBags.renumber(numbers);
        devices.renumber(numbers);
        exported = new LinkedHashSet<>(source.getFollowedBagsList());
        watchedAcrossBuildings = new HashSet<>(exported);
        SharedFields shared = new SharedFields();
        for (String text : source.getRulesList()) {
            long hash = Hashes.of(text);
            Rule rule = known.containsKey(hash)
                    ? known.get(hash)
                    : shared.in(RuleText.parseRule(text).runnable());
            rules.put(hash, rule);
            for (Line line : rule.when()) {
                String bag = line.bag();
                if (bag != null && !owns(bag)) {
                    imported.computeIfAbsent(Names.building(bag), building -> new TreeSet<>())
                            .add(bag);
                    rule.when().stream()
                            .map(Line::bag)
                            .filter(own -> own != null && owns(own) && !own.equals(Names.ALARMS))
                            .forEach(watchedAcrossBuildings::add);
                    if (Alternatives.occurIn(rule.when())) {
                        farAlternatives.add(bag);
                    }
                }
            }
        }
    }

    public BuildingPlan source() {
        return source;
    }

    /** The source, encoded once for all snapshots. Any thread may ask. */
    public byte[] bytes() {
        byte[] encoded = bytes != null ? bytes : source.toByteArray();
        bytes = encoded;
        return encoded;
    }

    /** Of the bags that it {@link #owns}. */
    public BagNumbers numbers() {
        return numbers;
    }

    public Map<String, DeviceSpec> devices() {
        return devices;
    }

    @Nullable
    DeviceSpec device(int number) {
        return devices.at(number);
    }

    public List<String> namesIn(String cell) {
        return namesByCell.getOrDefault(cell, List.of());
    }

    /** By the hash of their text, which is their identity. */
    public Map<Long, Rule> rules() {
        return rules;
    }

    /** The name of this building's share of the bag {@code health}. */
    public String health() {
        return health;
    }

    /** Whether a rule of another building may take this event. If the plan does not say, any that follows or owns the device may. */
    public boolean mayBeTakenElsewhere(String device, Tuple event) {
        FarTakers takers = farTakers.get(device);
        return takers == null
                ? imports(device) || exported.contains(device)
                : Lists.any(takers.getGetsList(), get -> Protos.pattern(get.getPatternList())
                        .fits(event));
    }

    public List<String> letInputs(Rule rule) {
        return letInputs.getOrDefault(rule.name(), List.of());
    }

    public AlarmNumbers alarmNumbers(Rule rule, int clusterVersion) {
        return clusterVersion < AlarmKey.NAMES_VERSION
                ? AlarmNumbers.beforeDeclarations(rule, this)
                : new AlarmNumbers(rule, this, declaredNumbers.getOrDefault(rule.name(), AlarmNumbers.Declared.NONE));
    }

    @Override
    public boolean isWorkedOut(String bag) {
        return derivations.containsKey(bag) || farReading(bag, "") != null;
    }

    @Override
    public boolean isSensorOrActuator(String bag, String point) {
        PointSpec.Role role = role(bag, Tuple.of(Value.of(point)));
        return role == PointSpec.Role.SENSOR || role == PointSpec.Role.ACTUATOR || farReading(bag, point) != null;
    }

    /** The point of an aggregate is empty. */
    public @Nullable FarReading farReading(String bag, String point) {
        return farReadings.get(List.of(bag, point));
    }

    public List<LimitSpec> limitsOn(String device) {
        return limits.getOrDefault(device, List.of());
    }

    public InterlockIndex interlocks() {
        return interlocks;
    }

    /** Of the store bags that the shard keeps up to date itself. */
    public Map<String, Derivation> derivations() {
        return derivations;
    }

    public Set<String> stores() {
        return stores;
    }

    /** The store bags of other buildings that its rules which take tuples name. */
    public Set<String> farStores() {
        return farStores;
    }

    /** This shard's bags that other shards follow. */
    public Set<String> exported() {
        return exported;
    }

    /** Whether a rule of another shard watches this bag of its own, or one of its own does that also watches another's. */
    boolean isWatchedAcrossBuildings(String bag) {
        return watchedAcrossBuildings.contains(bag);
    }

    /** Whether it is another building's, and a rule with alternatives watches it. */
    public boolean isFarAlternative(String bag) {
        return farAlternatives.contains(bag);
    }

    /** The bags that this shard follows, by building. */
    public Map<String, Set<String>> imported() {
        return imported;
    }

    public boolean owns(String bag) {
        return numbers.of(bag) != BagNumbers.ABSENT;
    }

    /** "; did you mean NAME?" for a name that is not a bag. Only so many are compared, since it runs on the shard's loop. */
    public String suggestion(String misspelt) {
        return Names.suggestion(
                misspelt,
                Stream.concat(stores.stream(), devices.keySet().stream())
                        .limit(5_000)
                        .toList());
    }

    public boolean imports(String bag) {
        return imported.getOrDefault(Names.building(bag), Set.of()).contains(bag);
    }

    /** Null unless the bag is a schedule of this building, or of another that a timed rule reads. */
    public @Nullable WeeklySchedule schedule(String bag) {
        return (owns(bag) ? derivations : farSchedules).get(bag) instanceof WeeklySchedule schedule ? schedule : null;
    }

    /** Whether the point is an actuator's whose command stays until the next one. A pulse leaves nothing to undo. */
    public boolean lasts(String bag, Value point) {
        DeviceSpec device = devices().get(bag);
        int index = device == null ? -1 : pointIndex(device, point);
        return device != null
                && index >= 0
                && device.getPoints(index).getRole() == PointSpec.Role.ACTUATOR
                && !device.getPoints(index).getMomentary();
    }

    /** The index of the device's point that this first field of a tuple names, or -1. */
    public static int pointIndex(DeviceSpec device, Value name) {
        for (int index = 0; name instanceof Value.Text text && index < device.getPointsCount(); index++) {
            if (device.getPoints(index).getName().equals(text.text())) {
                return index;
            }
        }
        return -1;
    }

    /** The role of the point that a tuple belongs to, or null if it is not a tuple of one of this shard's devices. */
    public PointSpec.@Nullable Role role(String bag, Tuple tuple) {
        return role(devices.get(bag), tuple);
    }

    public static PointSpec.@Nullable Role role(@Nullable DeviceSpec device, Tuple tuple) {
        int index = device == null || tuple.size() == 0 ? -1 : pointIndex(device, tuple.get(0));
        return device == null || index < 0 ? null : device.getPoints(index).getRole();
    }
}
