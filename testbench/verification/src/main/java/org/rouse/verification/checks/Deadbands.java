package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.List;
import org.rouse.record.DeviceLine;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/** A sensor with a deadband publishes no change within it, and every lasting change beyond it. */
final class Deadbands {
    private Deadbands() {}

    static void check(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            for (Point point : device.spec().points()) {
                if (point.deadband() != null) {
                    check(history, device, point.name(), point.deadband(), findings);
                }
            }
        }
    }

    /** Whether the device ignored this sample for lying close to a reading that fits the pattern. */
    static boolean hides(DeviceHistory device, DeviceLine sample, Pattern pattern) {
        Point point = device.spec().point(DeviceHistory.point(sample.tuple()));
        if (point == null || point.deadband() == null) {
            return false;
        }
        List<DeviceLine> publishes = device.publishes(point.name());
        // It is compared with the reading taken before it, which may still have been held back or on its way to flash.
        int taken = DeviceHistory.countUpTo(publishes, sample.atUs());
        while (taken < publishes.size()
                && publishes.get(taken).row() > 0
                && publishes.get(taken).row() <= sample.row()
                && !restoredBetween(device, sample, publishes.get(taken))) {
            taken++;
        }
        DeviceLine reading = taken == 0 ? null : publishes.get(taken - 1);
        return reading != null
                && pattern.fits(requireNonNull(reading.tuple()))
                && areClose(reading, sample, point.deadband());
    }

    private static void check(
            History history, DeviceHistory device, String point, BigDecimal deadband, Findings findings) {
        List<DeviceLine> publishes = device.publishes(point);
        for (int next = 1; next < publishes.size(); next++) {
            DeviceLine before = publishes.get(next - 1);
            DeviceLine after = publishes.get(next);
            if (!restoredBetween(device, before, after)
                    && !device.broken().touches(history.takenUs(before), after.atUs())
                    && areClose(before, after, deadband)
                    && !leftBetween(device, before, after, deadband)) {
                findings.add(device.name() + " published a change within its deadband", before, after);
            }
        }
        List<DeviceLine> samples = device.samples(point);
        if (!samples.isEmpty()
                && !device.isBroken(samples.get(samples.size() - 1))
                && !publishes.isEmpty()
                && !history.hadFaults()) {
            DeviceLine sample = samples.get(samples.size() - 1);
            DeviceLine shown = publishes.get(publishes.size() - 1);
            if (sample.atUs() < history.endUs() - TimeBounds.LOCK_US && !areClose(shown, sample, deadband)) {
                findings.add(device.name() + " never published a change beyond its deadband", shown, sample);
            }
        }
    }

    /** A reading beyond the deadband lay between the two. It was numbered and reported, but had no room behind a lock. */
    private static boolean leftBetween(DeviceHistory device, DeviceLine before, DeviceLine after, BigDecimal deadband) {
        List<DeviceLine> between = device.samples(DeviceHistory.point(after.tuple())).stream()
                .filter(sample -> sample.row() > before.row() && sample.row() < after.row())
                .dropWhile(sample -> areClose(before, sample, deadband))
                .toList();
        return device.unpublishedBetween(before.id(), after.id()) > 0
                && between.stream()
                        .anyMatch(sample -> !areClose(sample, after, deadband) && isLockedAt(device, sample.atUs()));
    }

    private static boolean isLockedAt(DeviceHistory device, long atUs) {
        return device.locks().stream()
                .anyMatch(lock -> lock.taken().atUs() <= atUs && atUs <= lock.endUs(Long.MAX_VALUE));
    }

    /** A device that has lost its flash publishes the room's reading afresh. */
    private static boolean restoredBetween(DeviceHistory device, DeviceLine before, DeviceLine after) {
        return DeviceHistory.countUpTo(device.restores(), after.atUs())
                > DeviceHistory.countUpTo(device.restores(), before.atUs());
    }

    static boolean areClose(DeviceLine one, DeviceLine other, BigDecimal deadband) {
        return requireNonNull(one.tuple())
                .get(1)
                .isWithin(deadband, requireNonNull(other.tuple()).get(1));
    }
}
