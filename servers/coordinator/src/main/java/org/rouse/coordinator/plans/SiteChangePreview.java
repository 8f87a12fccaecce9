package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Units;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.site.Site;

/** What the catalog would make of a change of the site, worked out as it would, but away from the cluster. */
public final class SiteChangePreview {
    private final List<PlanChange> changes;
    private final StrandedWork strandedWork;
    private final RuleSuccessors successors;
    private final RuleMoves moves;
    private final Map<String, String> renames = new HashMap<>();
    private final Set<String> names = new HashSet<>();
    private final List<String> renamed = new ArrayList<>();
    private final List<String> otherPoints = new ArrayList<>();
    private final List<String> otherSettings = new ArrayList<>();

    /** For a catalog that cannot say what it has compiled. {@code units} are those of the devices in force that have been replaced. */
    public SiteChangePreview(Site before, Site after, List<Unit> units) {
        this(compiled(before, units), after);
    }

    /** {@code running} has every building's plan, and the address book. */
    public SiteChangePreview(SiteChange running, Site after) {
        List<StoredPlan> plans = running.getPlansList();
        long version = plans.stream().mapToLong(StoredPlan::getVersion).max().orElse(0) + 1;
        changes = PlanChange.between(
                plans,
                PlanCompiler.compile(after, version, plans, running.getCellsList(), List.of())
                        .changedPlans());
        strandedWork = new StrandedWork(changes, EditWaivers.NONE);
        successors = new RuleSuccessors(changes);
        moves = new RuleMoves(plans, changes, successors);
        Map<Long, DeviceSpec> earlier = new HashMap<>();
        List<PlanChange> refits =
                changes.stream().filter(change -> !change.keepsEveryDevice()).toList();
        devices(refits, PlanChange::before).forEach(device -> earlier.put(Units.hardwareId(device), device));
        changes.forEach(change -> renames.putAll(change.deviceSuccessors().renames()));
        earlier.values().forEach(device -> names.add(device.getName()));
        Map<String, DeviceSpec> byNewName = new HashMap<>();
        earlier.values().stream()
                .filter(device -> renames.containsKey(device.getName()))
                .forEach(device -> byNewName.put(renames.get(device.getName()), device));
        for (DeviceSpec device : devices(refits, PlanChange::after)) {
            DeviceSpec was = earlier.getOrDefault(Units.hardwareId(device), byNewName.get(device.getName()));
            if (was != null) {
                compare(was, device);
            }
        }
    }

    private static SiteChange compiled(Site site, List<Unit> units) {
        CompiledSite first = PlanCompiler.compile(site, 1, List.of(), List.of(), units);
        return SiteChange.newBuilder()
                .addAllPlans(first.changedPlans())
                .addAllCells(first.book())
                .build();
    }

    public RuleSuccessors ruleSuccessors() {
        return successors;
    }

    public List<PlanChange> changes() {
        return changes;
    }

    public StrandedWork strandedWork() {
        return strandedWork;
    }

    /** The new names of the devices that keep their state, by the old. */
    public Map<String, String> renames() {
        return renames;
    }

    /** The rules of the new site that would be disabled, given the names that are disabled in each building now. */
    public Set<String> disabledRules(Map<String, List<String>> orders) {
        return moves.disabledBy(orders);
    }

    /** A sentence for each of those orders that would have to end first. */
    public List<String> strandedOrders(Map<String, List<String>> orders) {
        return orders.entrySet().stream()
                .flatMap(building -> building.getValue().stream()
                        .flatMap(order -> moves.obstacles(building.getKey(), order).stream()))
                .toList();
    }

    /** As "OLD to NEW". */
    /** The new names of the store bags and settings that go with their rooms, from cluster version 5 on. */
    public Map<String, String> renamedBags() {
        return successors.renamedBags();
    }

    public List<String> renamed() {
        return renamed;
    }

    public List<String> otherPoints() {
        return otherPoints;
    }

    public List<String> otherSettings() {
        return otherSettings;
    }

    private void compare(DeviceSpec was, DeviceSpec device) {
        if (!was.getName().equals(device.getName())) {
            renamed.add(was.getName() + " to " + device.getName() + ", which " + fate(was, device));
        }
        if (WiredSpecs.isWired(device)) {
            // Its gateway takes up new points and settings by itself.
            return;
        }
        if (ConfigurationCheck.pointsDigest(was) != ConfigurationCheck.pointsDigest(device)) {
            otherPoints.add(device.getName());
        } else if (was.getSettings() != device.getSettings()) {
            otherSettings.add(device.getName());
        }
    }

    private String fate(DeviceSpec was, DeviceSpec device) {
        if (renames.containsKey(was.getName())) {
            return "keeps its state";
        }
        return names.contains(device.getName()) && !renames.containsKey(device.getName())
                ? "replaces that device's unit, and is given that device's state"
                : "starts from its initial values in its new building";
    }

    private static List<DeviceSpec> devices(List<PlanChange> plans, Function<PlanChange, BuildingPlan> side) {
        return plans.stream()
                .flatMap(plan -> side.apply(plan).getDevicesList().stream())
                .toList();
    }
}
