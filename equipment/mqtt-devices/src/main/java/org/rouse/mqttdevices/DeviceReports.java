package org.rouse.mqttdevices;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.proxy.ReportQueue;
import org.rouse.tuples.Value;

/**
 * What a device itself has reported, sifted from all that appears on its state topic.
 *
 * <ol>
 *   <li>A retained message is never a report.
 *   <li>A message is one if its stamp is above that of the message before it.
 *   <li>After a gap the message before is unknown, so the stamp must be the present time. A counter will do only for a device that
 *       takes no commands, since nothing of that is echoed. The stamp counts for the next message either way.
 *   <li>A bridge that keeps a device's state puts an echoed value into all its later messages. So such a value may be an echo
 *       until a report has another, or shows that the bridge keeps no state by lacking the field. A counter that falls is no echo.
 *   <li>From a bridge that says that it repeats a cache, a field counts only if it differs from that of the message before.
 *   <li>A message that is no report but may be newer than the last ends each sensor's reading that it contradicts.
 * </ol>
 */
final class DeviceReports {
    private static final int LARGEST_REPORT_BYTES = 65_536;

    private final MqttSpec spec;
    private final List<String> stampSteps;
    private final List<MappedField> fields;
    private final Map<Integer, Dated> reported = new HashMap<>();
    /** The last value of each point in any live message with a stamp. */
    private final Map<Integer, Value> published = new HashMap<>();

    private final Map<Integer, Value> echoed = new HashMap<>();

    /** The fields of the last message, if it was live and could be read. */
    private Map<Integer, Value> justBefore = Map.of();

    private Map<Integer, Value> lastBelieved = Map.of();

    /** Null after a gap. */
    private @Nullable ReportStamp previous;
    /** That of the last report, or of the first message if none has followed. */
    private @Nullable ReportStamp newest;

    private long heardUs;
    private long count;

    private record Dated(Value value, long atUs, boolean mayBeAnEcho) {}

    /** What a message turned out to be. */
    enum Kind {
        REPORT,
        /** The bridge has put a command among the state that it keeps. */
        KEPT_ECHO,
        /** It may be a report, which only the next message's stamp could have shown. */
        FIRST,
        /** A report in which some field may be from the bridge's cache. */
        PARTLY_CACHED,
        UNSTAMPED,
        REPEAT
    }

    DeviceReports(MqttSpec spec, List<MappedField> fields) {
        this.spec = spec;
        this.fields = fields;
        stampSteps = JsonFields.steps(spec.getStamp());
    }

    /** A bad message changes no reading. */
    Kind take(TopicInbox.Message message, long atUs, long nowUs, long wallUs, ZigbeeSettings.Stated bridge)
            throws BadPayloadException {
        boolean neverEchoes = bridge.neverEchoes();
        ReportStamp before = message.followsGap() ? null : previous;
        // A message that cannot be read may have had a stamp.
        previous = null;
        Map<Integer, Value> earlier = message.followsGap() ? Map.of() : justBefore;
        justBefore = Map.of();
        if (message.retained() && reported.isEmpty()) {
            return Kind.REPEAT;
        }
        if (message.payload().size() > LARGEST_REPORT_BYTES) {
            throw new BadPayloadException("it has more than " + LARGEST_REPORT_BYTES + " bytes");
        }
        JsonNode root = JsonFields.parse(message.payload());
        JsonNode stamped = JsonFields.at(root, stampSteps);
        ReportStamp stamp = spec.getStamp().isEmpty() || stamped.isMissingNode() || stamped.isNull()
                ? null
                : ReportStamp.of(stamped, spec.getStamp());
        if (message.retained()) {
            endWhatIsContradicted(stamp, values(root));
            return Kind.REPEAT;
        }
        previous = stamp == null ? before : stamp;
        Map<Integer, Value> values = values(root);
        Kind kind;
        if (spec.getStamp().isEmpty() || (stamp != null && isNew(stamp, before, wallUs))) {
            newest = stamp;
            heardUs = Math.min(atUs, nowUs - (stamp == null ? 0 : stamp.ageUs(wallUs)));
            count++;
            echoed.entrySet().removeIf(echo -> neverEchoes || !echo.getValue().equals(values.get(echo.getKey())));
            kind = bridge.caches() ? believeChanges(earlier, values) : believe(values);
        } else if (stamp == null) {
            kind = Kind.UNSTAMPED;
        } else if (neverEchoes && count > 0 && stamp.equals(newest)) {
            // Two transmissions may fall into one tick of a coarse stamp.
            Map<Integer, Value> changed = new HashMap<>(values);
            changed.entrySet().removeAll(published.entrySet());
            kind = bridge.caches() ? believeChanges(earlier, changed) : believe(changed);
        } else if (before == null && !stamp.equals(newest)) {
            newest = newest == null ? stamp : newest;
            kind = Kind.FIRST;
        } else if (before != null && !stamp.equals(before) && (!stamp.isTime() || stamp.isPresent(wallUs))) {
            // The device has joined again, or the clock has been put right.
            kind = Kind.FIRST;
            endReadingsOtherThan(values);
        } else {
            kind = noteEchoes(values);
            // It may be a second transmission in one tick of the stamp, or the first after a join or a step of the
            // clock.
            endReadingsOtherThan(values);
        }
        if (kind == Kind.FIRST && before == null) {
            endReadingsOtherThan(values);
        }
        justBefore = values;
        if (stamp != null) {
            published.putAll(values);
        }
        return kind;
    }

    /** The fields that counted in the last report. */
    Map<Integer, Value> lastBelieved() {
        return lastBelieved;
    }

    /** The time of the report that has just come, or null if it bore none. */
    ReportQueue.@Nullable Stamp lastStamp(long nowUs, long wallUs) {
        if (newest == null || !newest.isTime()) {
            return null;
        }
        long saysUs = 1_000 * Math.max(0, Math.min(newest.number(), Long.MAX_VALUE / 4_000));
        return new ReportQueue.Stamp(saysUs, nowUs, wallUs - saysUs);
    }

    /** How many reports there have been. */
    long count() {
        return count;
    }

    boolean isHeard(long nowUs) {
        return count > 0 && isYoung(heardUs, nowUs);
    }

    /** Each point has its own age, since a report need not have them all. */
    Optional<Value> reading(int point, long nowUs) {
        return last(point, nowUs).filter(dated -> !dated.mayBeAnEcho).map(Dated::value);
    }

    /** What the last report had in place of a reading. */
    Optional<Value> possibleEcho(int point, long nowUs) {
        return last(point, nowUs).filter(Dated::mayBeAnEcho).map(Dated::value);
    }

    /** Only a later report will count for the point. */
    void forget(int point) {
        reported.remove(point);
    }

    private Optional<Dated> last(int point, long nowUs) {
        return Optional.ofNullable(reported.get(point)).filter(dated -> isYoung(dated.atUs, nowUs));
    }

    private boolean isYoung(long atUs, long nowUs) {
        return nowUs - atUs <= spec.getMaxAgeMs() * 1_000;
    }

    private boolean isNew(ReportStamp stamp, @Nullable ReportStamp before, long wallUs) {
        if (stamp.equals(newest)) {
            return false;
        }
        if (before == null) {
            return stamp.isTime()
                    ? stamp.isPresent(wallUs)
                    : spec.getCommandTopic().isEmpty();
        }
        // A counter starts again when its device joins, and a clock is set back only to the present.
        boolean isOld =
                stamp.isTime() && newest != null && stamp.number() < newest.number() && !stamp.isPresent(wallUs);
        return stamp.number() > before.number() && !isOld;
    }

    private void endWhatIsContradicted(@Nullable ReportStamp stamp, Map<Integer, Value> values) {
        boolean mayBeNewer = (stamp == null || newest == null)
                ? spec.getStamp().isEmpty()
                : stamp.isTime() ? stamp.number() > newest.number() : !stamp.equals(newest);
        if (mayBeNewer) {
            endReadingsOtherThan(values);
        }
    }

    private void endReadingsOtherThan(Map<Integer, Value> values) {
        reported.entrySet()
                .removeIf(each -> !fields.get(each.getKey()).isActuator()
                        && values.containsKey(each.getKey())
                        && !each.getValue().value.equals(values.get(each.getKey())));
    }

    private Kind believe(Map<Integer, Value> values) {
        lastBelieved = values;
        values.forEach((point, value) -> reported.put(point, new Dated(value, heardUs, echoed.containsKey(point))));
        return Kind.REPORT;
    }

    private Kind believeChanges(Map<Integer, Value> earlier, Map<Integer, Value> values) {
        Map<Integer, Value> changed = new HashMap<>(values);
        changed.entrySet()
                .removeIf(each -> each.getValue().equals(earlier.getOrDefault(each.getKey(), each.getValue())));
        // A change that came during a gap has no known age, but it ends the reading before it.
        reported.entrySet()
                .removeIf(each ->
                        !each.getValue().value.equals(values.getOrDefault(each.getKey(), each.getValue().value)));
        Kind kind = believe(changed);
        return changed.equals(values) ? kind : Kind.PARTLY_CACHED;
    }

    private Kind noteEchoes(Map<Integer, Value> values) {
        Kind kind = Kind.REPEAT;
        if (values.keySet().containsAll(published.keySet())) {
            for (Map.Entry<Integer, Value> each : values.entrySet()) {
                if (fields.get(each.getKey()).isActuator() && !each.getValue().equals(published.get(each.getKey()))) {
                    echoed.put(each.getKey(), each.getValue());
                    kind = Kind.KEPT_ECHO;
                }
            }
        }
        return kind;
    }

    private Map<Integer, Value> values(JsonNode root) throws BadPayloadException {
        Map<Integer, Value> values = new HashMap<>();
        for (int point = 0; point < fields.size(); point++) {
            Optional<Value> value = fields.get(point).read(root);
            if (value.isPresent()) {
                values.put(point, value.get());
            }
        }
        return values;
    }
}
