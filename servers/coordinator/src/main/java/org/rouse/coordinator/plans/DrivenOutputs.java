package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Names;
import org.rouse.site.Mistake;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteMistakes;

/** The registers and objects that the site in force drives. A point that takes one over starts afresh, so its initial value would move running plant. */
final class DrivenOutputs {
    private final Map<WiredSpecs.Place, String> drivers = new HashMap<>();
    /** By name, the Modbus equipment in force that no device checked so far is known to be. */
    private final Map<String, DeviceSpec> leavers = new TreeMap<>();

    private final List<DeviceSpec> newcomers = new ArrayList<>();

    DrivenOutputs(Collection<BuildingPlan> inForce) {
        inForce.stream()
                .flatMap(plan -> plan.getDevicesList().stream())
                .filter(DeviceSpec::hasModbus)
                .forEach(device -> leavers.put(device.getName(), device));
        inForce.stream()
                .flatMap(plan -> plan.getDevicesList().stream())
                .filter(WiredSpecs::isWired)
                .forEach(device -> outputs(device)
                        .forEach((point, place) -> drivers.put(place, point + " of " + device.getName())));
    }

    /** {@code earlier} is the same hardware in the site in force, whose commands the device keeps if it stays in its building. */
    void checkNoneIsReset(DeviceSpec device, @Nullable DeviceSpec earlier) {
        boolean keepsAName = leavers.remove(earlier == null ? device.getName() : earlier.getName()) != null;
        if (earlier == null && !keepsAName && device.hasModbus()) {
            newcomers.add(device);
        }
        Map<String, WiredSpecs.Place> outputs = outputs(device);
        if (earlier != null && Names.building(earlier.getName()).equals(Names.building(device.getName()))) {
            outputs.keySet().removeAll(outputs(earlier).keySet());
        }
        for (PointSpec point : device.getPointsList()) {
            String driver = point.hasInitial() ? drivers.get(outputs.get(point.getName())) : null;
            // A new unit under the same name is a replacement, which has nothing running yet.
            if (driver != null && !driver.equals(point.getName() + " of " + device.getName())) {
                throw new SiteMistakes(
                        List.of(
                                new Mistake(
                                        SiteFiles.POINTS,
                                        0,
                                        point.getName() + " of " + device.getName() + " takes over the output " + driver
                                                + " without its command, and would write its initial value there; leave initial empty, and the equipment runs on as it is")));
            }
        }
    }

    /** After all devices are checked. One that arrives as another with any of its output registers leaves may be that one at a new address. */
    void checkNoHeirIsInDoubt() {
        for (DeviceSpec device : newcomers) {
            boolean writesAtItsJoin = device.getPointsList().stream()
                    .anyMatch(point -> point.getRole() == PointSpec.Role.ACTUATOR && point.hasInitial());
            for (DeviceSpec leaver : leavers.values()) {
                if (writesAtItsJoin && !Collections.disjoint(registers(leaver), registers(device))) {
                    String text = device.getName() + " may be " + leaver.getName()
                            + " under a new name and address, and would be written its initial values; if it is, change the name"
                            + " and the address in separate edits, and if not, remove " + leaver.getName() + " first";
                    throw new SiteMistakes(List.of(new Mistake(SiteFiles.DEVICES, 0, text)));
                }
            }
        }
    }

    private static Set<WiredSpecs.Place> registers(DeviceSpec device) {
        return outputs(device).values().stream()
                .map(place -> new WiredSpecs.Place("", place.type(), place.number()))
                .collect(Collectors.toSet());
    }

    private static Map<String, WiredSpecs.Place> outputs(DeviceSpec device) {
        Map<String, WiredSpecs.Place> places = WiredSpecs.placesByPoint(device);
        device.getPointsList().stream()
                .filter(point -> point.getRole() != PointSpec.Role.ACTUATOR)
                .forEach(point -> places.remove(point.getName()));
        return places;
    }
}
