package org.rouse.site;

import java.util.HashMap;
import java.util.Map;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;

/** Finds the actuators that rules of different priorities {@code put}. There the last commit wins, however urgent the other, unless that has latched. */
final class ContestedPoints {
    private final Inventory inventory;
    private final SiteFindings warnings;
    private final Map<Output, Writer> firstWriters = new HashMap<>();

    private record Output(String device, String point) {}

    private record Writer(String rule, Priority priority) {
        @Override
        public String toString() {
            return rule + " (" + priority.word() + ")";
        }
    }

    ContestedPoints(Inventory inventory, SiteFindings warnings) {
        this.inventory = inventory;
        this.warnings = warnings;
    }

    void line(Line line, String rule, Priority priority, String file, int number) {
        if (!(line instanceof Line.Put put) || put.write() != Line.Write.PUT) {
            return;
        }
        SiteDevice device = inventory.device(put.bag());
        String name = RuleCheck.pointNamedBy(put);
        Point point = device == null || name == null ? null : device.point(name);
        if (point == null
                || point.role() != Point.Role.ACTUATOR
                || (priority == Priority.SAFETY && !point.momentary())) {
            return;
        }
        Writer writer = new Writer(rule, priority);
        Writer first = firstWriters.putIfAbsent(new Output(put.bag(), point.name()), writer);
        if (first != null && first.priority != priority) {
            warnings.add(
                    file,
                    number,
                    "contested",
                    () -> point.name() + " of " + put.bag() + " is put by " + first + " and by " + writer
                            + ", and the later commit wins; use hold and release in the more urgent rule");
        }
    }
}
