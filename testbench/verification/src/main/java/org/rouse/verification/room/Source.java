package org.rouse.verification.room;

import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.site.Point;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/**
 * What a line of {@code when} looks at: one point of a device, or a whole store bag.
 *
 * @param point null for a store bag, and for a line that names no point of its device
 */
record Source(String bag, @Nullable Point point) {
    static Source of(Line.Seek line, History history) {
        DeviceHistory device = history.device(line.bag());
        Point point = device != null && line.fields().get(0).condition().only() instanceof Value.Text name
                ? device.spec().point(name.text())
                : null;
        return new Source(line.bag(), point);
    }

    boolean is(Point.Role role) {
        return point != null && point.role() == role;
    }
}
