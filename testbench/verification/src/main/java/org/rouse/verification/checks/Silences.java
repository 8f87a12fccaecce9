package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.site.Point;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.room.JudgedRoom;

/** The times in which a device really kept something from its shard, with no fault to blame: the air lost its frames, or it had no room for a sample. */
final class Silences {
    private record Mark(int row, @Nullable Tuple tuple) {}

    private final JudgedRoom room;
    private final KnownAlarms alarms;
    private final Map<String, List<RecordLine.Silence>> ofTheAir;
    private final Map<String, List<Spans.Span>> passedOver = new HashMap<>();

    Silences(History history, JudgedRoom room) {
        this.room = room;
        alarms = new KnownAlarms(history);
        ofTheAir = history.record().extras(RecordLine.Silence.class).stream()
                .collect(groupingBy(RecordLine.Silence::device));
    }

    boolean touch(DeviceHistory device, long fromUs, long untilUs) {
        return ofTheAir.getOrDefault(device.name(), List.of()).stream()
                        .anyMatch(silence -> silence.fromUs() <= untilUs && silence.untilUs() >= fromUs)
                || passedOver.computeIfAbsent(device.name(), name -> overflows(device)).stream()
                        .anyMatch(span -> span.fromUs() <= untilUs && span.toUs() >= fromUs);
    }

    /** Each lasts from a sample that was never published until the shard showed the point's next. A device that loses one must raise the alarm. */
    private List<Spans.Span> overflows(DeviceHistory device) {
        List<Spans.Span> spans = new ArrayList<>();
        if (alarms.raisings("overflow", device.name()) == 0) {
            return spans;
        }
        for (Point point : device.spec().points()) {
            List<DeviceLine> publishes = device.publishes(point.name());
            Set<Mark> published = publishes.stream().map(Silences::mark).collect(toSet());
            DeviceLine reading = null;
            for (DeviceLine sample : device.samples(point.name())) {
                if (published.contains(mark(sample))) {
                    reading = sample;
                } else if (reading == null || !isNoChange(point, reading, sample)) {
                    int next = DeviceHistory.countUpTo(publishes, sample.atUs());
                    long untilUs = publishes.stream()
                            .skip(next)
                            .mapToLong(room::shownUs)
                            .min()
                            .orElse(Spans.FOREVER_US);
                    spans.add(
                            new Spans.Span(sample.atUs(), point.role() == Point.Role.SENSOR ? untilUs : sample.atUs()));
                }
            }
        }
        return spans;
    }

    private static boolean isNoChange(Point point, DeviceLine reading, DeviceLine sample) {
        return point.role() == Point.Role.SENSOR
                && (point.deadband() == null
                        ? requireNonNull(reading.tuple()).equals(sample.tuple())
                        : Deadbands.areClose(reading, sample, point.deadband()));
    }

    private static Mark mark(DeviceLine line) {
        return new Mark(line.row(), line.tuple());
    }
}
