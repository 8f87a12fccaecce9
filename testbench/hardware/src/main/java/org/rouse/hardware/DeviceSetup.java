package org.rouse.hardware;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.site.SiteDevice;
import org.rouse.wire.CellSecret;
import org.rouse.wire.HardwareId;

/** One device and its surroundings. {@code firstSamples} is what its sensors show before any stimulus. */
public record DeviceSetup(Provisioning provisioning, Link link, List<Reading> firstSamples) {
    /** A scenario's devices by cell, in the site's order. A cell without devices has an empty list. */
    public static Map<String, List<DeviceSetup>> byCell(Scenario scenario, Function<String, CellSecret> secrets) {
        Map<String, List<DeviceSetup>> cells = new LinkedHashMap<>();
        scenario.site().gateways().forEach(gateway -> cells.put(gateway.name(), new ArrayList<>()));
        for (SiteDevice device : scenario.site().devices()) {
            cells.computeIfAbsent(device.cell(), cell -> new ArrayList<>())
                    .add(of(device, scenario.link(device.name()), secrets.apply(device.cell())));
        }
        return cells;
    }

    /** Does an installer's job. */
    public static DeviceSetup of(SiteDevice device, Link link, CellSecret secret) {
        return of(device, 1, link, secret);
    }

    /** The same for a later unit, which replaces the device's first. */
    public static DeviceSetup of(SiteDevice device, int unit, Link link, CellSecret secret) {
        List<DevicePoint> points = new ArrayList<>();
        List<Reading> firstSamples = new ArrayList<>();
        for (org.rouse.site.Point point : device.points()) {
            DevicePoint.Role role = DevicePoint.Role.valueOf(point.role().name());
            if (role == DevicePoint.Role.SENSOR && point.initial() != null) {
                firstSamples.add(new Reading(points.size(), point.initial(), 0));
            }
            points.add(new DevicePoint(
                    point.name(),
                    role,
                    DevicePoint.Type.valueOf(point.type().name()),
                    point.min(),
                    point.max(),
                    role == DevicePoint.Role.SENSOR ? null : point.initial(),
                    point.expiry() == null ? 0 : Math.max(1, point.expiry().toMillis()),
                    point.deadband(),
                    false,
                    point.momentary()));
        }
        long hardwareId = device.hardwareId() != null ? device.hardwareId() : HardwareId.of(device.name(), unit);
        Provisioning provisioning = new Provisioning(
                device.name(),
                hardwareId,
                points,
                device.wakePeriod().toNanos() / 1000,
                device.onDemand(),
                device.allowanceUa(),
                secret.keysOf(hardwareId));
        return new DeviceSetup(provisioning, link, firstSamples);
    }
}
