package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.record.DeviceLine;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.verification.history.DeviceHistory;

/**
 * Puts a device's readings in the order in which its shard logs them. That is the order of their numbers, though a lock may put off
 * the publishing of one.
 */
final class LoggedReadings {
    private LoggedReadings() {}

    /**
     * A reading that a wipe took before it was published may have been logged all the same. Its {@code sample} line then stands right after
     * its point's last reading, and leaves that point unknown.
     */
    static List<DeviceLine> of(DeviceHistory device, List<String> points) {
        List<DeviceLine> ordered = new ArrayList<>();
        List<DeviceLine> life = new ArrayList<>();
        Map<String, DeviceLine> unpublished = new HashMap<>();
        for (DeviceLine line : device.lines()) {
            String point = DeviceHistory.point(line.tuple());
            if (line.event() == DeviceLine.Event.RESTORE) {
                ordered.addAll(inOrder(life, points.size() > 1 ? unpublished : Map.of()));
                life.clear();
                unpublished.clear();
            } else if (line.event() == DeviceLine.Event.SAMPLE && points.contains(point)) {
                unpublished.put(point, line);
            } else if (line.event() == DeviceLine.Event.PUBLISH && points.contains(point)) {
                life.add(line);
                unpublished.computeIfPresent(point, (any, sample) -> sample.row() == line.row() ? null : sample);
            }
        }
        ordered.addAll(inOrder(life, points.size() > 1 ? unpublished : Map.of()));
        return ordered;
    }

    private static List<DeviceLine> inOrder(List<DeviceLine> published, Map<String, DeviceLine> unpublished) {
        List<DeviceLine> lines = new ArrayList<>(published);
        lines.sort(comparingLong(line -> DeviceTupleIds.sampleNumber(line.id())));
        unpublished.forEach((point, sample) -> {
            int at = lines.size();
            while (at > 0 && !DeviceHistory.point(lines.get(at - 1).tuple()).equals(point)) {
                at--;
            }
            if (at > 0) {
                lines.add(at, sample);
            }
        });
        return lines;
    }
}
