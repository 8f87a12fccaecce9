package org.rouse.site;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;

/** The actuators that a site opens to writes from BACnet. Anybody on that network can claim any address, so none may be a safety rule's. */
final class OpenPoints {
    static final String COLUMN = "bacnet_open_s";
    private static final Duration LONGEST_HOLD = Duration.ofDays(7);

    private final SiteFindings mistakes;
    private final Map<List<String>, Long> linesByPoint = new LinkedHashMap<>();

    OpenPoints(SiteFindings mistakes) {
        this.mistakes = mistakes;
    }

    /** How long a write holds the point. It is zero for one that is not open. */
    Duration read(String device, Point point, Row row) {
        if (!row.has(COLUMN)) {
            return Duration.ZERO;
        }
        return mistakes.cell(
                SiteFiles.POINTS,
                row,
                () -> {
                    if (point.role() != Point.Role.ACTUATOR || point.type() == Point.Type.STRING) {
                        throw row.bad(
                                COLUMN, "opens a point that is no actuator of numbers or booleans; empty the cell");
                    }
                    linesByPoint.put(List.of(device, point.name()), row.line());
                    return row.seconds(COLUMN, LONGEST_HOLD);
                },
                Duration.ZERO);
    }

    /** Each as its device and its name. */
    List<List<String>> all() {
        return List.copyOf(linesByPoint.keySet());
    }

    void check(SiteDevice device) {
        for (Point point : linesByPoint.isEmpty() ? List.<Point>of() : device.points()) {
            Long line = linesByPoint.get(List.of(device.name(), point.name()));
            if (line != null && point.initial() == null && !device.relinquishes(point)) {
                mistakes.add(
                        SiteFiles.POINTS,
                        line,
                        "a write from BACnet is a hold, so give this point an initial value to fall back to");
            }
        }
    }

    void check(Line line, String rule, Priority priority) {
        if (priority == Priority.SAFETY && line instanceof Line.Put put) {
            Long opened = linesByPoint.get(List.of(put.bag(), String.valueOf(RuleCheck.pointNamedBy(put))));
            if (opened != null) {
                mistakes.add(
                        SiteFiles.POINTS,
                        opened,
                        COLUMN,
                        () -> "the safety rule " + rule
                                + " commands this point, so it cannot be opened to BACnet; empty its " + COLUMN);
            }
        }
    }
}
