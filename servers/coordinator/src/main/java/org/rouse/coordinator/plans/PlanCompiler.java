package org.rouse.coordinator.plans;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.Units;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FarReading;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.rules.AbleLines;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.PairedHolds;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.TiedLines;
import org.rouse.shard.state.Derivations;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.site.HeartbeatPolicy;
import org.rouse.site.Mistake;
import org.rouse.site.Point;
import org.rouse.site.RuleHomes;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteGateway;
import org.rouse.site.SiteMistakes;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Value;
import org.rouse.wire.HardwareId;

/** Splits a checked site into one plan for each building. It takes seconds for a large site, so keep it off loops. */
public final class PlanCompiler {
    private final Site site;
    private final boolean wasInForce;
    /** A backup brings its units, and the commands of their outputs. */
    private final boolean isRestored;

    private final SortedMap<String, BuildingPlan> earlier = new TreeMap<>();
    private final SortedMap<String, BuildingPlan.Builder> plans = new TreeMap<>();
    private final AddressBook book;

    private PlanCompiler(
            Site site,
            boolean wasInForce,
            List<StoredPlan> earlierPlans,
            List<CellEntry> earlierBook,
            List<Unit> units) {
        this.wasInForce = wasInForce;
        this.site = site;
        isRestored = wasInForce && !units.isEmpty();
        earlierPlans.forEach(stored -> earlier.put(stored.getBuilding(), Compression.plan(stored)));
        book = new AddressBook(earlierBook, earlier.values(), units);
    }

    public static CompiledSite compile(
            Site site, long version, List<StoredPlan> earlierPlans, List<CellEntry> earlierBook, List<Unit> units) {
        return compile(site, false, Release.NEWEST_VERSION, version, earlierPlans, earlierBook, units);
    }

    /** {@code wasInForce} says that these files are an earlier version's, as in a rollback or a restore. */
    public static CompiledSite compile(
            Site site,
            boolean wasInForce,
            int clusterVersion,
            long version,
            List<StoredPlan> earlierPlans,
            List<CellEntry> earlierBook,
            List<Unit> units) {
        PlanCompiler compiler = new PlanCompiler(site, wasInForce, earlierPlans, earlierBook, units);
        List<GatewayDirectory.Cell> cells = compiler.addCells();
        compiler.addDevices();
        compiler.book.keepTheRest();
        compiler.addBags();
        compiler.addRules(clusterVersion);
        if (clusterVersion >= 6) {
            BacnetSpecs.addOpenPoints(site, compiler::plan);
        }
        AlarmSpecs.add(site, compiler::plan);
        site.interlocks().forEach(interlock -> compiler.plan(interlock.building())
                .addInterlocks(InterlockIndex.spec(interlock)));
        return new CompiledSite(compiler.changedPlans(version), compiler.book.entries(), cells);
    }

    private BuildingPlan.Builder plan(String building) {
        return plans.computeIfAbsent(building, b -> Retentions.stated(BuildingPlan.newBuilder(), site.retention())
                .setBuilding(b)
                .setTimeZone(site.timeZone().getId()));
    }

    private List<GatewayDirectory.Cell> addCells() {
        Map<String, SortedMap<String, Integer>> devicesByCell = new HashMap<>();
        for (SiteDevice device : site.devices()) {
            devicesByCell
                    .computeIfAbsent(device.cell(), c -> new TreeMap<>())
                    .merge(device.building(), 1, Integer::sum);
        }
        List<GatewayDirectory.Cell> cells = new ArrayList<>();
        for (SiteGateway gateway : site.gateways()) {
            SortedMap<String, Integer> counts = devicesByCell.get(gateway.name());
            if (counts == null) {
                continue;
            }
            CellSpec spec = CellSpec.newBuilder()
                    .setGateway(gateway.name())
                    .setBackup(Objects.requireNonNullElse(gateway.backup(), ""))
                    .setKeeper(book.keeper(gateway.name(), counts))
                    .build();
            SortedSet<String> buildings = new TreeSet<>(counts.keySet());
            buildings.add(spec.getKeeper());
            buildings.forEach(building -> plan(building).addCells(spec));
            cells.add(GatewayDirectory.Cell.newBuilder()
                    .setSpec(spec)
                    .addAllBuildings(buildings)
                    .build());
        }
        return cells;
    }

    private void addDevices() {
        DeviceAffinity deviceAffinity = new DeviceAffinity(site);
        Map<String, Duration> heartbeats = HeartbeatPolicy.of(site);
        HoldClaims claims = new HoldClaims(site);
        Map<Long, String> namesByHardwareId = new HashMap<>();
        book.offerOutputsOfLeavers(site);
        DrivenOutputs driven = new DrivenOutputs(earlier.values());
        for (SiteDevice device : site.devices()) {
            DeviceSpec.Builder spec = DeviceSpec.newBuilder()
                    .setName(device.name())
                    .setCell(device.cell())
                    .setWakePeriodMs(Math.toIntExact(device.wakePeriod().toMillis()))
                    .setOnDemand(device.onDemand())
                    .setAllowanceUa(device.allowanceUa())
                    .addAllGroups(deviceAffinity.wakeGroups(device))
                    .setWidestRule(deviceAffinity.widestRule(device))
                    .putAllLabels(device.labels())
                    .setSettings(settings(device))
                    .addAllClaims(claims.on(device.name()))
                    .setHardwareId(Objects.requireNonNullElse(device.hardwareId(), 0L))
                    .setHeartbeatMs((int) heartbeats
                            .getOrDefault(device.name(), Duration.ZERO)
                            .toMillis())
                    .setOutOfService(device.outOfService());
            ModbusSpecs.addIfWired(device, spec);
            BacnetSpecs.addIfWired(device, spec);
            MqttSpecs.addIfWired(device, spec);
            book.fit(spec);
            checkUnitIsMeant(spec);
            claimHardware(spec, namesByHardwareId);
            inEarlierOrder(device.points(), book.earlier(spec)).forEach(point -> spec.addPoints(spec(point)));
            if (!isRestored && device.wiring() != null) {
                driven.checkNoneIsReset(spec.build(), book.earlier(spec));
            }
            plan(device.building()).addDevices(spec);
        }
        driven.checkNoHeirIsInDoubt();
    }

    /** A unit that was shut out may have been stolen, so an id that is merely left out does not let it back in. */
    private void checkUnitIsMeant(DeviceSpec.Builder device) {
        if (!wasInForce && book.bringsBackAUnit(device)) {
            long present = Units.hardwareId(Objects.requireNonNull(book.inForce(device.getName())));
            throw new SiteMistakes(List.of(new Mistake(
                    SiteFiles.DEVICES,
                    0,
                    device.getName() + " has lost its hardware_id; write " + HardwareId.text(present)
                            + " to keep its present unit, or " + HardwareId.text(Units.hardwareId(device))
                            + " to let the earlier one back in")));
        }
    }

    /** Only here is it known which id follows from a name, since that depends on the unit. */
    private static void claimHardware(DeviceSpec.Builder device, Map<Long, String> namesByHardwareId) {
        String other = namesByHardwareId.put(Units.hardwareId(device), device.getName());
        if (other != null) {
            throw new SiteMistakes(List.of(new Mistake(
                    SiteFiles.DEVICES,
                    0,
                    other + " and " + device.getName()
                            + " would be the same hardware; give each a hardware_id of its own")));
        }
    }

    /** So sorting the rows of points.csv changes no plan. New points go last. */
    private static List<Point> inEarlierOrder(List<Point> points, @Nullable DeviceSpec earlier) {
        if (points.size() > Nameplate.BOARD_POINTS) {
            return points.stream().sorted(Comparator.comparing(Point::name)).toList();
        }
        if (earlier == null || points.size() == 1) {
            return points;
        }
        List<String> names =
                earlier.getPointsList().stream().map(PointSpec::getName).toList();
        return points.stream()
                .sorted(Comparator.comparingInt(
                        point -> names.contains(point.name()) ? names.indexOf(point.name()) : names.size()))
                .toList();
    }

    private static int settings(SiteDevice device) {
        List<String> deadbands = device.points().stream()
                .map(point -> Nameplate.deadband(point.name(), point.deadband()))
                .toList();
        return Nameplate.settings(device.wakePeriod().toMillis(), device.onDemand(), device.allowanceUa(), deadbands);
    }

    private static PointSpec spec(Point point) {
        PointSpec.Builder spec = PointSpec.newBuilder()
                .setName(point.name())
                .setRole(PointSpec.Role.valueOf(point.role().name()))
                .setType(PointSpec.Type.valueOf(point.type().name()))
                .setMomentary(point.momentary());
        if (point.min() != null) {
            spec.setMin(Protos.data(new Value.Decimal(point.min())));
        }
        if (point.max() != null) {
            spec.setMax(Protos.data(new Value.Decimal(point.max())));
        }
        if (point.initial() != null && point.role() != Point.Role.SENSOR) {
            spec.setInitial(Protos.data(point.initial()));
        }
        if (point.expiry() != null) {
            spec.setExpiresMs(Math.max(1, point.expiry().toMillis()));
        }
        return spec.build();
    }

    private void addBags() {
        for (StoreBag bag : site.bags()) {
            plan(Names.building(bag.name())).addBags(spec(bag));
            if (site.needsVersion4(bag)) {
                plan(Names.building(bag.name())).setHasSequences(true);
            }
        }
    }

    static StoreBagSpec spec(StoreBag bag) {
        StoreBagSpec.Builder spec = StoreBagSpec.newBuilder()
                .setName(bag.name())
                .addAllHolds(bag.holds().stream().map(Protos::data).toList());
        return (bag.derivation() == null ? spec : spec.setDerivation(Derivations.spec(bag.derivation()))).build();
    }

    private void addRules(int clusterVersion) {
        if (site.speaksOfPointsLabels()) {
            site.buildings().stream().limit(1).forEach(first -> plan(first).setHasLabelledPoints(true));
        }
        SortedSet<String> followed = new TreeSet<>();
        FarReadings farReadings = new FarReadings(site);
        Set<List<String>> farStoreBags = new HashSet<>();
        Map<String, Set<FarReading>> farByHome = new TreeMap<>();
        RuleHomes homes = new RuleHomes(site);
        if (clusterVersion >= 7) {
            SharedEvents.farTakers(site, homes)
                    .forEach((home, takers) -> plan(home).addAllFarTakers(takers));
        }
        for (Rule rule : site.rules()) {
            String home = homes.of(rule);
            plan(home).addRules(RuleText.print(rule));
            farReadings
                    .schedulesOf(rule, home)
                    .map(PlanCompiler::spec)
                    .filter(spec -> clusterVersion >= 6
                            && !plan(home).getFarSchedulesList().contains(spec))
                    .forEach(plan(home)::addFarSchedules);
            farReadings
                    .storeBagsOf(rule, home)
                    .filter(bag -> clusterVersion >= 6 && farStoreBags.add(List.of(home, bag)))
                    .forEach(plan(home)::addFarStoreBags);
            if (TiedLines.isWaivedIn(rule.lines())) {
                plan(home).setHasUnderHolds(true);
            }
            if (TiedLines.readsUnderHolds(rule.lines())) {
                plan(home).setReadsUnderHolds(true);
            }
            if (AbleLines.areIn(rule.lines())) {
                plan(home).setHasIfAble(true);
            }
            if (PairedHolds.objection(rule) != null) {
                plan(home).setMayEndApart(true);
            }
            if (Proofs.areIn(rule.actions())) {
                plan(home).setHasProofs(true);
            }
            if (rule.acrossSites()) {
                plan(home).setHasAcrossSites(true);
            }
            if (!site.letInputs(rule).isEmpty() && !rule.isLoop()) {
                plan(home)
                        .addLetInputsBuilder()
                        .setRule(rule.name())
                        .addAllVariables(new TreeSet<>(site.letInputs(rule)));
            }
            AlarmSpecs.addNumbers(site, rule, clusterVersion, plan(home));
            farByHome.computeIfAbsent(home, any -> new LinkedHashSet<>()).addAll(farReadings.of(rule, home));
            if (!rule.resets().isEmpty()) {
                plan(home).setHasResets(true);
            }
            if (rule.earlyEvents() != EarlyEvents.UNSAID) {
                plan(home).setNamesEarlyEvents(true);
            }
            if (site.needsVersion4(rule)) {
                plan(home).setHasSequences(true);
            }
            if (rule.priority() == Priority.SAFETY && !rule.watchOnly()) {
                List<String> bags = rule.lines().stream()
                        .map(Line::bag)
                        .filter(Objects::nonNull)
                        .toList();
                byBuilding(rule, bags.stream()).forEach((building, share) -> plan(building)
                        .addSafetyRules(share.addAllPoints(
                                clusterVersion >= 7 && !building.equals(home) ? pointsRead(rule, share) : List.of())));
                byBuilding(rule, bags.stream().flatMap(farReadings::sensorsOf))
                        .forEach((building, share) -> plan(building).addSafetyAggregates(share));
            }
            for (Line line : rule.when()) {
                String bag = line.bag();
                if (bag != null
                        && !bag.equals(Names.CLOCK)
                        && !Names.building(bag).equals(home)) {
                    followed.add(bag);
                }
            }
        }
        farByHome.forEach((home, readings) -> plan(home).addAllFarReadings(readings));
        followed.forEach(bag -> plan(Names.building(bag)).addFollowedBags(bag));
    }

    /** Each building's share of the devices among these bags. */
    /** The points that the rule reads on the share's devices. None if a line takes any point. */
    private List<String> pointsRead(Rule rule, SafetyRule.Builder share) {
        Set<String> points = new TreeSet<>();
        for (Line line : rule.lines()) {
            Line.Seek read = Line.Seek.of(line);
            if (read != null && share.getDevicesList().contains(read.bag())) {
                if (!(read.fields().get(0).condition().only() instanceof Value.Text point)) {
                    return List.of();
                }
                points.add(point.text());
            }
        }
        return List.copyOf(points);
    }

    private Map<String, SafetyRule.Builder> byBuilding(Rule rule, Stream<String> bags) {
        Map<String, SafetyRule.Builder> shares = new TreeMap<>();
        bags.distinct()
                .sorted()
                .flatMap(bag -> Stream.ofNullable(site.device(bag)))
                .forEach(device -> shares.computeIfAbsent(device.building(), any -> SafetyRule.newBuilder()
                                .setName(rule.name())
                                .setDeadlineMs((int) rule.deadline().toMillis()))
                        .addDevices(device.name()));
        return shares;
    }

    private List<StoredPlan> changedPlans(long version) {
        earlier.keySet().forEach(this::plan);
        List<StoredPlan> changed = new ArrayList<>();
        plans.forEach((building, plan) -> {
            BuildingPlan before = earlier.get(building);
            if (before != null && before.hasInheritance()) {
                // Its shard may not have installed that plan yet, and may skip it.
                plan.setInheritance(before.getInheritance());
            }
            if (before == null
                    || !before.equals(plan.setVersion(before.getVersion()).build())) {
                changed.add(Compression.pack(plan.setVersion(version).build()));
            }
        });
        return changed;
    }
}
