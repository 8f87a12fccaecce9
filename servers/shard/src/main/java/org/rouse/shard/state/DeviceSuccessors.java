package org.rouse.shard.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.CellAddress;
import org.rouse.messages.Units;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;

/**
 * Which device of a building's new plan carries on each of its old one's: takes its bag, its holds and its pending parts.
 * {@code rouse plan}, the catalog and the shard all go by this.
 *
 * <p>A unit under another name has been renamed, unless it takes the name of a device that is not renamed itself. Then it is
 * that device's new unit, as any other hardware would be.
 */
public final class DeviceSuccessors {
    private final Map<String, DeviceSpec> before = new LinkedHashMap<>();
    private final Map<String, DeviceSpec> after = new LinkedHashMap<>();
    private final Map<String, String> renames = new LinkedHashMap<>();

    public DeviceSuccessors(BuildingPlan old, BuildingPlan next) {
        Map<Long, String> byHardware = new HashMap<>();
        Map<CellAddress, String> bySeat = new HashMap<>();
        for (DeviceSpec device : old.getDevicesList()) {
            before.put(device.getName(), device);
            bySeat.put(CellAddress.of(device), device.getName());
        }
        Map<String, String> unitCameFrom = new HashMap<>();
        for (DeviceSpec device : next.getDevicesList()) {
            after.put(device.getName(), device);
            String oldName = bySeat.get(CellAddress.of(device));
            if (oldName == null && !before.isEmpty()) {
                // An id costs a hash, and most edits need none.
                if (byHardware.isEmpty()) {
                    before.forEach((name, unit) -> byHardware.put(Units.hardwareId(unit), name));
                }
                oldName = byHardware.get(Units.hardwareId(device));
            }
            if (oldName != null && !oldName.equals(device.getName())) {
                renames.put(oldName, device.getName().intern());
                unitCameFrom.put(device.getName(), oldName);
            }
        }
        List<String> refitted = renames.values().stream()
                .filter(name -> before.containsKey(name) && !renames.containsKey(name))
                .toList();
        for (String name : refitted) {
            // The device that gave its unit away is not renamed either, and so on back.
            for (String giver = unitCameFrom.get(name); giver != null; giver = unitCameFrom.get(giver)) {
                renames.remove(giver);
            }
        }
    }

    /** The new names, by the old. */
    public Map<String, String> renames() {
        return Collections.unmodifiableMap(renames);
    }

    /** Null if the building no longer has the device. */
    public @Nullable DeviceSpec heirOf(String oldName) {
        return after.get(renames.getOrDefault(oldName, oldName));
    }

    /** Whether the device is renamed and another takes its name. The same rows would result if their units had been exchanged. */
    public boolean leavesItsNameToAnother(String oldName) {
        return renames.containsKey(oldName) && after.containsKey(oldName);
    }

    /** The old names of the devices that are removed or renamed, or get another unit or cell. */
    public Set<String> unseated() {
        Set<String> names = new LinkedHashSet<>(renames.keySet());
        before.forEach((name, device) -> {
            DeviceSpec heir = heirOf(name);
            if (heir == null || !CellAddress.of(heir).equals(CellAddress.of(device))) {
                names.add(name);
            }
        });
        return names;
    }
}
