package org.rouse.mqttdevices;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.OptionalLong;
import org.rouse.rules.Names;

/** Reads when a device last transmitted, in milliseconds since 1970 on its bridge's clock. */
final class ReportTime {
    /** As seconds it is in 2001, and no device sends so many frames. */
    private static final long LEAST_EPOCH_S = 1_000_000_000L;

    private static final long LEAST_EPOCH_MS = 1_000 * LEAST_EPOCH_S;
    private static final long MOST_EPOCH_MS = 100 * LEAST_EPOCH_MS;

    /** Where ChirpStack and The Things Stack put the time of an uplink. */
    private static final List<String> BESIDE_A_COUNTER = List.of("time", "received_at");

    private static final List<String> FRAME_COUNTERS = List.of("fCnt", "f_cnt");

    private ReportTime() {}

    /** Empty if the stamp is a counter, and the message has no time beside it. */
    static OptionalLong of(JsonNode message, JsonNode stamp, String path) throws BadPayloadException {
        boolean isCounter = stamp.isNumber() && stamp.doubleValue() >= 0 && stamp.doubleValue() < LEAST_EPOCH_S;
        if (isCounter) {
            return besideACounter(message);
        }
        OptionalLong timeMs = timeMs(stamp);
        if (timeMs.isEmpty()) {
            throw new BadPayloadException("its " + path + " is " + Names.quoted(stamp.toString())
                    + ", and an mqtt_stamp is a time such as 2026-03-01T08:00:00Z");
        }
        return timeMs;
    }

    /** For a message that lacks its stamp. LoRaWAN servers leave a frame counter of zero out of their JSON. */
    static OptionalLong ofFrameZero(JsonNode message, List<String> stampSteps) {
        int last = stampSteps.size() - 1;
        return FRAME_COUNTERS.contains(stampSteps.get(last))
                        && JsonFields.at(message, stampSteps.subList(0, last)).isObject()
                ? besideACounter(message)
                : OptionalLong.empty();
    }

    private static OptionalLong besideACounter(JsonNode message) {
        return BESIDE_A_COUNTER.stream()
                .flatMapToLong(field -> timeMs(message.path(field)).stream())
                .findFirst();
    }

    private static OptionalLong timeMs(JsonNode node) {
        try {
            double ms = !node.isNumber()
                    ? (double) OffsetDateTime.parse(node.asText()).toInstant().toEpochMilli()
                    : node.doubleValue() * (node.doubleValue() < LEAST_EPOCH_MS ? 1_000 : 1);
            double leastMs = node.isNumber() ? LEAST_EPOCH_MS : 0;
            return ms >= leastMs && ms < MOST_EPOCH_MS ? OptionalLong.of((long) ms) : OptionalLong.empty();
        } catch (DateTimeException | ArithmeticException malformed) {
            return OptionalLong.empty();
        }
    }
}
