package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.messages.Units;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.DeviceSpecOrBuilder;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.rules.Names;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.wire.HardwareId;

/**
 * Device addresses and cell keepers, carried from one version of the site to the next. An address is only ever given to one
 * piece of hardware, whatever its name, so a late frame cannot be taken for another device's. A keeper never changes, so no epoch is issued twice.
 */
final class AddressBook {
    /** A lost cluster may have given out addresses after its backup, or a forced catalog after the end of its log. */
    static final int SKIPPED_AFTER_A_LOSS = 1_024;

    private final SortedMap<String, CellEntry.Builder> cells = new TreeMap<>();
    private final Map<String, DeviceSpec> known = new LinkedHashMap<>();
    private final Map<Long, DeviceSpec> knownHardware = new HashMap<>();
    private final Set<Map.Entry<String, Integer>> fitted = new HashSet<>();
    private final Map<Set<WiredSpecs.Place>, DeviceSpec> leftOutputs = new HashMap<>();
    /** The first new name for each, since several devices may read the same registers. */
    private final Map<Set<WiredSpecs.Place>, String> newNames = new HashMap<>();

    private final Map<String, Unit> named = new HashMap<>();
    private final Set<Map.Entry<String, Integer>> inUse = new HashSet<>();
    private final Set<Long> departed = new HashSet<>();
    /** The counts of replacements of the devices that have a listed hardware id, as a renamed one has. */
    private final SortedSet<Integer> listedCounts = new TreeSet<>();

    AddressBook(List<CellEntry> entries, Collection<BuildingPlan> earlier, List<Unit> units) {
        units.forEach(unit -> named.put(unit.getDevice(), unit));
        entries.forEach(entry -> cells.put(entry.getCell(), entry.toBuilder()));
        earlier.forEach(plan -> plan.getDevicesList().forEach(spec -> known.put(spec.getName(), spec)));
        known.values().forEach(spec -> knownHardware.put(Units.hardwareId(spec), spec));
        known.values().forEach(spec -> inUse.add(Map.entry(spec.getCell(), spec.getAddress())));
        for (CellEntry.Builder cell : cells.values()) {
            if (cell.getBuildingsCount() == 0 && cell.getLeftCount() > 0) {
                // Nobody noted where those that have left belonged.
                earlier.forEach(plan -> cell.addBuildings(plan.getBuilding()));
            }
        }
        known.values().stream()
                .filter(spec -> spec.getHardwareId() != 0)
                .forEach(spec -> listedCounts.add(spec.getReplacements()));
        takeInDeparted(units);
        cells.values().forEach(cell -> departed.addAll(cell.getLeftMap().keySet()));
        known.values().forEach(this::noteBuilding);
    }

    /** Those of a backup. Wherever this cluster has given out the address or placed the unit itself, its own word stands. */
    private void takeInDeparted(List<Unit> units) {
        Set<Map.Entry<String, Integer>> given = new HashSet<>(inUse);
        cells.forEach((name, cell) -> cell.getLeftMap().values().forEach(left -> given.add(Map.entry(name, left))));
        for (Unit unit : units) {
            DeviceSpec placed = knownHardware.get(unit.getDepartedId());
            if (unit.getDepartedId() == 0 || (placed != null && placed.getCell().equals(unit.getCell()))) {
                continue;
            }
            CellEntry.Builder cell = cells.computeIfAbsent(unit.getCell(), name -> {
                CellEntry.Builder opened = CellEntry.newBuilder().setCell(name).setKeeper(unit.getKeeper());
                return unit.getKeeper().isEmpty() ? opened : opened.addBuildings(unit.getKeeper());
            });
            if (!cell.containsLeft(unit.getDepartedId()) && given.add(Map.entry(unit.getCell(), unit.getAddress()))) {
                cell.putLeft(unit.getDepartedId(), unit.getAddress())
                        .setLastAddress(Math.max(cell.getLastAddress(), unit.getAddress() + SKIPPED_AFTER_A_LOSS));
            }
        }
    }

    /** Opens the cell's entry if it has none. The first keeper is the building with the most devices in the cell. */
    String keeper(String cell, SortedMap<String, Integer> devicesByBuilding) {
        String largest = devicesByBuilding.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
        CellEntry.Builder entry =
                cells.computeIfAbsent(cell, c -> CellEntry.newBuilder().setCell(c));
        return entry.getKeeper().isEmpty() ? entry.setKeeper(largest).getKeeper() : entry.getKeeper();
    }

    boolean hasNewUnit(DeviceSpec device) {
        return named.getOrDefault(device.getName(), Unit.getDefaultInstance()).getReplacements()
                > device.getReplacements();
    }

    /** Gives a device that has its name and cell the number of its unit, and its address. Another hardware id is a new unit. */
    void fit(DeviceSpec.Builder device) {
        int replacements = Math.max(
                replacementsSoFar(device),
                named.getOrDefault(device.getName(), Unit.getDefaultInstance()).getReplacements());
        device.setReplacements(replacements);
        DeviceSpec before = known.get(device.getName());
        DeviceSpec same = earlier(device);
        if (same != null && !same.getName().equals(device.getName())) {
            device.setReplacements(device.getHardwareId() == 0 ? replacements : same.getReplacements());
        } else if (before != null
                && before.getReplacements() == replacements
                && !bringsBackAUnit(device)
                && Units.hardwareId(before) != Units.hardwareId(device)) {
            device.setReplacements(replacements + 1);
        }
        device.setAddress(address(device));
        fitted.add(Map.entry(device.getCell(), device.getAddress()));
    }

    /** Whether a device that has lost its listed id would be the unit that served before that, and has been shut out since. */
    boolean bringsBackAUnit(DeviceSpecOrBuilder device) {
        DeviceSpec before = known.get(device.getName());
        return before != null
                && before.getHardwareId() != 0
                && device.getHardwareId() == 0
                && earlier(device) == null
                && departed.contains(Units.hardwareId(device));
    }

    @Nullable
    DeviceSpec inForce(String device) {
        return known.get(device);
    }

    /** A name without a hardware id means the last unit that was named after it, and none that a later one of those has replaced. */
    private int replacementsSoFar(DeviceSpecOrBuilder device) {
        DeviceSpec before = known.get(device.getName());
        int ofTheName = before == null ? 0 : before.getReplacements();
        if (device.getHardwareId() != 0 || (before != null && before.getHardwareId() == 0)) {
            return ofTheName;
        }
        int last = -1;
        for (int count : listedCounts) {
            last = knownHardware.containsKey(HardwareId.of(device.getName(), count + 1)) ? count : last;
        }
        if (last < 0 && !hasServed(device.getName(), 0)) {
            return ofTheName;
        }
        last = Math.max(last, 0);
        for (int count = last + 1; count <= last + UnitReplacement.MOST_SKIPPED + 1; count++) {
            last = hasServed(device.getName(), count) ? count : last;
        }
        return last;
    }

    private boolean hasServed(String name, int replacements) {
        long id = HardwareId.of(name, replacements + 1);
        return knownHardware.containsKey(id) || departed.contains(id);
    }

    /** The same hardware in the last version, under whatever name. */
    @Nullable
    DeviceSpec earlier(DeviceSpecOrBuilder device) {
        DeviceSpec same = knownHardware.get(Units.hardwareId(device));
        if (same != null || leftOutputs.isEmpty() || known.containsKey(device.getName())) {
            return same;
        }
        Set<WiredSpecs.Place> places = WiredSpecs.places(device);
        return newNames.computeIfAbsent(places, first -> device.getName()).equals(device.getName())
                ? leftOutputs.get(places)
                : null;
    }

    /** Wired equipment with outputs is known by its places, so a new name for those of a device that leaves the site is a rename. */
    void offerOutputsOfLeavers(Site site) {
        known.values().stream()
                .filter(spec -> site.device(spec.getName()) == null)
                .filter(spec ->
                        spec.getPointsList().stream().anyMatch(point -> point.getRole() == PointSpec.Role.ACTUATOR))
                .forEach(spec -> leftOutputs.put(WiredSpecs.places(spec), spec));
        leftOutputs.remove(Set.of());
        if (!leftOutputs.isEmpty()) {
            Set<Long> claimed = site.devices().stream().map(this::idOf).collect(Collectors.toSet());
            leftOutputs.values().removeIf(spec -> claimed.contains(Units.hardwareId(spec)));
        }
    }

    private long idOf(SiteDevice device) {
        Long listed = device.hardwareId();
        return listed != null
                ? listed
                : HardwareId.of(
                        device.name(), replacementsSoFar(DeviceSpec.newBuilder().setName(device.name())) + 1);
    }

    /** Once every device of a site has been fitted, keeps the addresses of the others for their return. */
    void keepTheRest() {
        known.values().stream()
                .filter(device -> !fitted.contains(Map.entry(device.getCell(), device.getAddress())))
                .forEach(this::keep);
    }

    void keep(DeviceSpec gone) {
        CellEntry.Builder cell = cells.get(gone.getCell());
        if (cell != null) {
            cell.putLeft(Units.hardwareId(gone), gone.getAddress());
        }
    }

    /** A new unit gets a new address, or the old one would go on obeying. A backup's unit keeps the one in its flash. */
    private int address(DeviceSpec.Builder device) {
        DeviceSpec before = earlier(device);
        device.clearReturning().clearFormerBuildings();
        if (before != null && before.getCell().equals(device.getCell())) {
            if (Names.building(before.getName()).equals(Names.building(device.getName()))) {
                device.setReturning(before.getReturning()).addAllFormerBuildings(before.getFormerBuildingsList());
            } else {
                markReturning(device);
            }
            return before.getAddress();
        }
        CellEntry.Builder cell = cells.get(device.getCell());
        if (cell == null) {
            throw new IllegalStateException("the cell " + device.getCell() + " has no keeper yet");
        }
        int left = cell.getLeftOrDefault(Units.hardwareId(device), 0);
        if (left != 0) {
            cell.removeLeft(Units.hardwareId(device));
            markReturning(device);
            return left;
        }
        Unit unit = named.getOrDefault(device.getName(), Unit.getDefaultInstance());
        if (unit.getCell().equals(device.getCell())
                && unit.getReplacements() == device.getReplacements()
                && inUse.add(Map.entry(device.getCell(), unit.getAddress()))) {
            cell.setLastAddress(Math.max(cell.getLastAddress(), unit.getAddress() + SKIPPED_AFTER_A_LOSS));
            return unit.getAddress();
        }
        cell.setLastAddress(cell.getLastAddress() + 1);
        inUse.add(Map.entry(device.getCell(), cell.getLastAddress()));
        return cell.getLastAddress();
    }

    private void markReturning(DeviceSpec.Builder device) {
        device.setReturning(true);
        requireNonNull(cells.get(device.getCell())).getBuildingsList().stream()
                .filter(building -> !building.equals(Names.building(device.getName())))
                .forEach(device::addFormerBuildings);
    }

    private void noteBuilding(DeviceSpec device) {
        CellEntry.Builder cell = cells.get(device.getCell());
        if (cell != null && !cell.getBuildingsList().contains(Names.building(device.getName()))) {
            cell.addBuildings(Names.building(device.getName()));
        }
    }

    List<CellEntry> entries() {
        return cells.values().stream().map(CellEntry.Builder::build).toList();
    }
}
