package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Fitness;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;

/** Tells which readings of a sensor may have been the newest in its shard's log. */
final class LoggedReadings {
    private final History history;
    private final JudgedRoom room;

    LoggedReadings(History history) {
        this.history = history;
        room = new JudgedRoom(history);
    }

    /** At some moment between the two times. There are none if its health cannot have been good then. */
    Set<Value> of(DeviceHistory device, String point, long fromUs, long toUs) {
        Set<Value> values = new HashSet<>();
        if (Stream.of(Fitness.OK, Fitness.LOW_BATTERY)
                .anyMatch(good -> TrueHealth.mayShow(history.outages(), device, good, fromUs, toUs))) {
            List<DeviceLine> lines = device.publishes(point);
            long knownUs = -Spans.FOREVER_US;
            for (int index = DeviceHistory.countUpTo(lines, toUs + history.slackUs()) - 1; index >= 0; index--) {
                values.add(requireNonNull(lines.get(index).tuple()).get(1));
                if (room.shownUs(lines.get(index)) < fromUs - history.slackUs()) {
                    knownUs = history.takenUs(lines.get(index));
                    break;
                }
            }
            // A sensor that is locked reports a reading before it enters its own bag.
            Times.between(device.samples(point), DeviceLine::atUs, knownUs, toUs + history.slackUs()).stream()
                    .filter(sample -> !device.isBroken(sample))
                    .forEach(sample -> values.add(requireNonNull(sample.tuple()).get(1)));
        }
        return values;
    }
}
