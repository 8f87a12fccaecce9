package org.rouse.verification.checks;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/** The times for which a shard logged only a summary of a sensor, by what its hardware recorded. */
final class SkippedSpans {
    private final History history;
    private final Map<String, List<Span>> byDevice = new HashMap<>();

    /** From the first reading that was skipped until the one that replaced them. */
    private record Span(long fromUs, long untilUs) {}

    SkippedSpans(History history) {
        this.history = history;
        history.record().extras(RecordLine.Skipped.class).forEach(this::add);
    }

    /** Those of its readings that were published, oldest first. One that a lock held back until a wipe is missing. */
    static List<DeviceLine> readingsOf(RecordLine.Skipped summary, DeviceHistory device) {
        List<DeviceLine> readings = new ArrayList<>();
        long idsApart = DeviceTupleIds.sampled(1, 2) - DeviceTupleIds.sampled(1, 1);
        for (long back = summary.count(); back > 0; back--) {
            DeviceLine reading = device.published(summary.id() - back * idsApart);
            if (reading != null) {
                readings.add(reading);
            }
        }
        return readings;
    }

    boolean touch(String device, long fromUs, long untilUs) {
        return byDevice.getOrDefault(device, List.of()).stream()
                .anyMatch(span -> span.fromUs <= untilUs && span.untilUs >= fromUs);
    }

    /** Whether the attempt says "may have missed" of a sensor, after a summary of it that spans some of these times. */
    boolean isOwnedUpToBy(Attempt attempt, long fromUs, long untilUs) {
        return attempt.doubt().mayHaveMissed()
                && attempt.doubt().unheard().stream()
                        .flatMap(device -> byDevice.getOrDefault(device, List.of()).stream())
                        .anyMatch(span -> span.fromUs <= untilUs
                                && span.untilUs > fromUs
                                && span.untilUs <= attempt.decidedUs() + history.slackUs());
    }

    private void add(RecordLine.Skipped summary) {
        DeviceHistory device = history.device(summary.device());
        List<DeviceLine> readings = device == null ? List.of() : readingsOf(summary, device);
        if (device != null && !readings.isEmpty()) {
            DeviceLine newest = requireNonNullElse(device.published(summary.id()), readings.get(readings.size() - 1));
            byDevice.computeIfAbsent(summary.device(), any -> new ArrayList<>())
                    .add(new Span(history.takenUs(readings.get(0)), history.takenUs(newest)));
        }
    }
}
