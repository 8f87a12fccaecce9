package org.rouse.mqttdevices;

import java.util.HashMap;
import java.util.Map;
import org.rouse.tuples.Value;

/**
 * Decides when a command that has yet to show goes out again. A bridge queues commands for a sleeping device, which may take one at each
 * wake, so repeats must come slower than reports, or they would pile up before the next command.
 *
 * <p>It goes again at once if it is known to have reached no bridge, or the way to the bridge has broken since. Otherwise it goes after one
 * report, then after two more, and then after every four.
 */
final class PublishedCommands {
    private static final int MOST_REPORTS_BETWEEN = 4;

    private final Map<Integer, Sent> byPoint = new HashMap<>();

    /** One connection of the gateway to its broker, and one run of the bridge behind that. */
    record Way(long connection, long announcements) {}

    /** It is due again once there have been so many reports. */
    private record Sent(Value value, Way way, long dueAtReport, int reportsBetween) {}

    boolean isAwaited(int point, Value value) {
        Sent sent = byPoint.get(point);
        return sent != null && sent.value.equals(value);
    }

    /** Says whether the command is to go out now, and notes that it has. */
    boolean send(int point, Value value, Way way, long reports) {
        Sent sent = byPoint.get(point);
        boolean isRepeat = sent != null && sent.value.equals(value) && sent.way.equals(way);
        if (sent != null && isRepeat && reports < sent.dueAtReport) {
            return false;
        }
        int between = sent != null && isRepeat ? Math.min(2 * sent.reportsBetween, MOST_REPORTS_BETWEEN) : 1;
        byPoint.put(point, new Sent(value, way, reports + between, between));
        return true;
    }

    /** The command has reached no bridge. */
    void lost(int point, Value value) {
        byPoint.computeIfPresent(
                point, (same, sent) -> sent.value.equals(value) ? new Sent(value, sent.way, 0, 1) : sent);
    }

    /** A report that shows the command ends it, so that the same value is a new command after that. */
    void reported(int point, MappedField field, Value reading) {
        byPoint.computeIfPresent(point, (same, sent) -> field.shows(reading, sent.value) ? null : sent);
    }
}
