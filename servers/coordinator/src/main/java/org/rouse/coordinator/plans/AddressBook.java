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
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.messages.Units;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.DeviceSpecOrBuilder;
import org.rouse.messages.proto.Unit;
import org.rouse.rules.Names;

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
    private final Map<String, Unit> named = new HashMap<>();
    private final Set<Map.Entry<String, Integer>> inUse = new HashSet<>();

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
        known.values().forEach(this::noteBuilding);
    }

    /** Opens the cell's entry if it has none. The first keeper is the building with the most devices in the cell. */
    String keeper(String cell, SortedMap<String, Integer> devicesByBuilding) {
        String largest = devicesByBuilding.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
        return cells.computeIfAbsent(
                        cell, c -> CellEntry.newBuilder().setCell(c).setKeeper(largest))
                .getKeeper();
    }

    boolean hasNewUnit(DeviceSpec device) {
        return named.getOrDefault(device.getName(), Unit.getDefaultInstance()).getReplacements()
                > device.getReplacements();
    }

    /** Gives a device that has its name and cell the number of its unit, and its address. Another hardware id is a new unit. */
    void fit(DeviceSpec.Builder device) {
        int replacements = Math.max(
                known.getOrDefault(device.getName(), DeviceSpec.getDefaultInstance())
                        .getReplacements(),
                named.getOrDefault(device.getName(), Unit.getDefaultInstance()).getReplacements());
        device.setReplacements(replacements);
        DeviceSpec before = known.get(device.getName());
        DeviceSpec same = earlier(device);
        if (same != null && !same.getName().equals(device.getName())) {
            device.setReplacements(device.getHardwareId() == 0 ? replacements : same.getReplacements());
        } else if (before != null
                && before.getReplacements() == replacements
                && Units.hardwareId(before) != Units.hardwareId(device)) {
            device.setReplacements(replacements + 1);
        }
        device.setAddress(address(device));
        fitted.add(Map.entry(device.getCell(), device.getAddress()));
    }

    /** The same hardware in the last version, under whatever name. */
    @Nullable
    DeviceSpec earlier(DeviceSpecOrBuilder device) {
        return knownHardware.get(Units.hardwareId(device));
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
