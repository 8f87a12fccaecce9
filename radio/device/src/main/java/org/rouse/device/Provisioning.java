package org.rouse.device;

import java.util.List;
import org.rouse.wire.DeviceKeys;

/**
 * What an installer burns into a device. It is not in the flash that firmware writes, so it survives a wipe.
 *
 * @param points in the order of their indexes on the radio
 */
public record Provisioning(
        String name,
        long hardwareId,
        List<Point> points,
        long wakePeriodUs,
        boolean onDemand,
        double allowanceUa,
        DeviceKeys keys) {
    public Provisioning {
        points = List.copyOf(points);
    }
}
