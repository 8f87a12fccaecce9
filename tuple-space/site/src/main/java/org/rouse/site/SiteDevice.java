package org.rouse.site;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;

/**
 * A row of devices.csv, with its points in the order of points.csv. {@code cell} is its gateway's name. Without a {@code
 * hardwareId} the device's id follows from its name. One without {@code wiring} is on the radio.
 */
public record SiteDevice(
        String name,
        String cell,
        Duration wakePeriod,
        boolean onDemand,
        double allowanceUa,
        List<Point> points,
        SortedMap<String, String> labels,
        boolean outOfService,
        @Nullable Duration heartbeat,
        @Nullable Long hardwareId,
        @Nullable WiredLink wiring) {
    public static final double DEFAULT_ALLOWANCE_UA = 6;
    public static final double MAINS_ALLOWANCE_UA = Limits.MAINS_ALLOWANCE_UA;

    public SiteDevice {
        points = List.copyOf(points);
    }

    public SiteDevice(
            String name,
            String cell,
            Duration wakePeriod,
            boolean onDemand,
            double allowanceUa,
            List<Point> points,
            SortedMap<String, String> labels) {
        this(name, cell, wakePeriod, onDemand, allowanceUa, points, labels, false, null, null, null);
    }

    SiteDevice with(Point another) {
        List<Point> more = new ArrayList<>(points);
        more.add(another);
        return with(more, wiring);
    }

    SiteDevice with(List<Point> all, @Nullable WiredLink link) {
        return new SiteDevice(
                name, cell, wakePeriod, onDemand, allowanceUa, all, labels, outOfService, heartbeat, hardwareId, link);
    }

    /** Whether the output goes back to its controller's own value when Rouse commands nothing. */
    boolean relinquishes(Point point) {
        return wiring instanceof BacnetLink link
                && Optional.ofNullable(link.objects().get(point.name()))
                        .map(BacnetLink.Mapped::commandable)
                        .orElse(true);
    }

    public boolean cannotVote() {
        return wiring instanceof MqttLink;
    }

    public String building() {
        return Names.building(name);
    }

    public @Nullable Point point(String pointName) {
        for (Point point : points) {
            if (point.name().equals(pointName)) {
                return point;
            }
        }
        return null;
    }
}
