package org.rouse.mqttdevices;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.proxy.ReportQueue;
import org.rouse.tuples.Value;

/**
 * What a device itself has reported, sifted from all that appears on its state topic. Order and age come from the time in each message.
 *
 * <ol>
 *   <li>The newest stamp wins, and the last message under it. A report is as old as its stamp.
 *   <li>A message that has come before changes nothing.
 *   <li>A message that is retained, has no time, or has an older one, is no report. It may be newer all the same, so it ends each sensor's
 *       reading that it contradicts.
 *   <li>From a bridge that may repeat a cache, a field counts only if it differs from that of the message before.
 *   <li>An actuator's field counts only in a report that was made after its command, and after the gateway began to listen.
 * </ol>
 */
final class DeviceReports {
    private static final int LARGEST_REPORT_BYTES = 65_536;

    /** How far the clocks of a bridge and a gateway may differ, with a message's way between them. */
    private static final long CLOCK_SLACK_US = 2_000_000;

    private final MqttSpec spec;
    private final List<String> stampSteps;
    private final List<MappedField> fields;
    private final long listensSinceUs;
    private final SeenMessages seen = new SeenMessages();
    private final Map<Integer, Dated> reported = new HashMap<>();
    private final Map<Integer, Long> commandedUs = new HashMap<>();
    /** The last value of each point in any report. */
    private final Map<Integer, Value> published = new HashMap<>();

    /** The same, since the last message that may have been missed. */
    private final Map<Integer, Value> justBefore = new HashMap<>();

    /** The first message under the newest stamp. */
    private ReportQueue.@Nullable Stamp newest;

    /** How far the bridge's clock has been seen ahead, since it was last right. */
    private long aheadUs;

    /** Whether a message may have been missed since the first under the newest stamp. */
    private boolean followsAGap = true;

    private long heardUs;
    private long count;

    private record Dated(Value value, long atUs) {}

    /**
     * What a message turned out to be.
     *
     * @param believed the fields that count
     * @param stamp null if it is no report, or bears no time
     */
    record Verdict(Kind kind, Map<Integer, Value> believed, ReportQueue.@Nullable Stamp stamp) {
        private Verdict(Kind kind) {
            this(kind, Map.of(), null);
        }
    }

    /** The first three are reports. */
    enum Kind {
        REPORT,
        /** Some field may be from the bridge's cache. */
        PARTLY_CACHED,
        /** Its stamp is too early for it to say where an actuator stands. */
        BEFORE_A_COMMAND,
        /** It was held up, or the bridge's clock is wrong. */
        OUT_OF_ORDER,
        /** Its stamp is a counter. */
        UNTIMED,
        UNSTAMPED,
        REPEAT
    }

    DeviceReports(MqttSpec spec, List<MappedField> fields, long nowUs) {
        this.spec = spec;
        this.fields = fields;
        stampSteps = JsonFields.steps(spec.getStamp());
        listensSinceUs = nowUs;
    }

    /** The message may have come as early as {@code atUs}. A bad one changes no reading. */
    Verdict take(TopicInbox.Message message, long atUs, long nowUs, long wallUs, BridgeHabits bridge)
            throws BadPayloadException {
        if (message.followsGap()) {
            followsAGap = true;
            justBefore.clear();
        }
        if (message.retained() && reported.isEmpty()) {
            return new Verdict(Kind.REPEAT);
        }
        if (message.payload().size() > LARGEST_REPORT_BYTES) {
            throw new BadPayloadException("it has more than " + LARGEST_REPORT_BYTES + " bytes");
        }
        JsonNode root = JsonFields.parse(message.payload());
        Map<Integer, Value> values = values(root);
        if (spec.getStamp().isEmpty()) {
            return message.retained() ? doubt(Kind.REPEAT, values) : believe(values, atUs, null, bridge);
        }
        JsonNode stamp = JsonFields.at(root, stampSteps);
        boolean isUnstamped = stamp.isMissingNode() || stamp.isNull();
        OptionalLong timeMs =
                isUnstamped ? ReportTime.ofFrameZero(root, stampSteps) : ReportTime.of(root, stamp, spec.getStamp());
        if (timeMs.isEmpty()) {
            return doubt(isUnstamped ? Kind.UNSTAMPED : Kind.UNTIMED, values);
        }
        long saysUs = 1_000 * timeMs.getAsLong();
        ReportQueue.Stamp came = new ReportQueue.Stamp(saysUs, nowUs, wallUs - saysUs);
        if (message.retained()) {
            return newest == null || saysUs >= newest.saysUs() ? doubt(Kind.REPEAT, values) : new Verdict(Kind.REPEAT);
        }
        boolean isNew = seen.add(timeMs.getAsLong(), values);
        if (newest != null && saysUs == newest.saysUs()) {
            // A door may open, close and open within one second of a coarse stamp.
            return isNew || (saysUs % 1_000_000 == 0 && nowUs - newest.cameUs() <= CLOCK_SLACK_US)
                    ? takeAnother(values, newest, nowUs, bridge)
                    : new Verdict(Kind.REPEAT);
        }
        return isNew ? takeFirst(values, came, atUs, bridge) : new Verdict(Kind.REPEAT);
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
        return Optional.ofNullable(reported.get(point))
                .filter(dated -> isYoung(dated.atUs, nowUs))
                .map(Dated::value);
    }

    /** Only a later report will count for the actuator. */
    void commanded(int point, long nowUs) {
        reported.remove(point);
        commandedUs.put(point, nowUs);
    }

    /** The first message under its stamp. */
    private Verdict takeFirst(Map<Integer, Value> values, ReportQueue.Stamp stamp, long atUs, BridgeHabits bridge) {
        boolean isPresent = Math.abs(stamp.ageUs()) <= CLOCK_SLACK_US;
        long wallUs = stamp.saysUs() + stamp.ageUs();
        boolean isPutRight = isPresent && newest != null && newest.saysUs() > wallUs + CLOCK_SLACK_US;
        if (newest != null && stamp.saysUs() < newest.saysUs() && !isPutRight) {
            return doubt(Kind.OUT_OF_ORDER, values);
        }
        // Under a clock that is ahead, only an earlier stamp shows that this is no old state that the bridge repeats.
        boolean isUnproven = newest == null && stamp.ageUs() < -CLOCK_SLACK_US;
        boolean mayHaveMissedOne = followsAGap;
        followsAGap = false;
        newest = stamp;
        aheadUs = isPresent ? 0 : Math.max(aheadUs, -stamp.ageUs());
        long madeUs = stamp.cameUs() - Math.max(0, stamp.ageUs() + aheadUs);
        if (bridge.repeats() == BridgeHabits.Repeats.EVERYTHING && mayHaveMissedOne && !isPresent && !isUnproven) {
            // The device's own message under this stamp may have passed unheard, and this be the cache.
            return doubt(Kind.REPEAT, values);
        }
        return isUnproven ? doubt(Kind.OUT_OF_ORDER, values) : believe(values, Math.min(atUs, madeUs), stamp, bridge);
    }

    /** A second transmission in one tick, or news of the bridge's own, such as a room's vacancy. It is dated now, and is no sign of life. */
    private Verdict takeAnother(Map<Integer, Value> values, ReportQueue.Stamp first, long nowUs, BridgeHabits bridge) {
        if (count == 0) {
            return new Verdict(Kind.REPEAT);
        }
        Map<Integer, Value> news = new HashMap<>();
        Map<Integer, Value> doubtful = new HashMap<>();
        values.forEach((point, value) -> {
            if (bridge.echo().apply(fields.get(point)).isPresent()) {
                doubtful.put(point, value);
            } else if (isNews(point, value, bridge)) {
                news.put(point, value);
            } else if (bridge.repeats() == BridgeHabits.Repeats.EVERYTHING) {
                doubtful.put(point, value);
            }
        });
        endReadingsOtherThan(doubtful);
        long laterUs = nowUs - first.cameUs();
        return believe(news, heardUs, new ReportQueue.Stamp(first.saysUs() + laterUs, nowUs, first.ageUs()), bridge);
    }

    /** Of a field in a message under a stamp that has been seen. */
    private boolean isNews(int point, Value value, BridgeHabits bridge) {
        return switch (bridge.repeats()) {
            case NOTHING -> true;
            case PUBLISHED -> !value.equals(published.get(point));
            case EVERYTHING -> !value.equals(justBefore.getOrDefault(point, value));
        };
    }

    private Verdict believe(
            Map<Integer, Value> values, long madeUs, ReportQueue.@Nullable Stamp stamp, BridgeHabits bridge) {
        count++;
        heardUs = madeUs;
        Map<Integer, Value> believed = new HashMap<>(values);
        Kind kind = Kind.REPORT;
        if (bridge.cache().isPresent()) {
            // A change that came during a gap has no known age, but it ends the reading before it.
            endReadingsOtherThan(values);
            if (believed.entrySet().removeIf(each -> each.getValue()
                    .equals(justBefore.getOrDefault(each.getKey(), each.getValue())))) {
                kind = Kind.PARTLY_CACHED;
            }
        }
        long latestUs = madeUs + (stamp == null ? 0 : CLOCK_SLACK_US);
        if (believed.keySet()
                .removeIf(point ->
                        fields.get(point).isActuator() && latestUs < commandedUs.getOrDefault(point, listensSinceUs))) {
            kind = Kind.BEFORE_A_COMMAND;
        }
        believed.forEach((point, value) -> reported.put(point, new Dated(value, madeUs)));
        published.putAll(values);
        justBefore.putAll(values);
        return new Verdict(kind, believed, stamp);
    }

    private Verdict doubt(Kind kind, Map<Integer, Value> values) {
        justBefore.clear();
        endReadingsOtherThan(values);
        return new Verdict(kind);
    }

    private void endReadingsOtherThan(Map<Integer, Value> values) {
        reported.entrySet()
                .removeIf(each -> !fields.get(each.getKey()).isActuator()
                        && values.containsKey(each.getKey())
                        && !each.getValue().value.equals(values.get(each.getKey())));
    }

    private boolean isYoung(long atUs, long nowUs) {
        return nowUs - atUs <= spec.getMaxAgeMs() * 1_000;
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
