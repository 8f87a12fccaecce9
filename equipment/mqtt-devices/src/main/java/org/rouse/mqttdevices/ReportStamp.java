package org.rouse.mqttdevices;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import org.rouse.rules.Names;

/** What a bridge advances only when the device itself transmits: a counter of frames, or a time in milliseconds since 1970. */
record ReportStamp(long number, boolean isTime) {
    /** As seconds it is in 2001, and no device sends so many frames. */
    private static final long LEAST_EPOCH_S = 1_000_000_000L;

    private static final long LEAST_EPOCH_MS = 1_000 * LEAST_EPOCH_S;

    /** How far the clocks of a bridge and a gateway may differ, with a message's way between them. */
    private static final long CLOCK_SLACK_MS = 2_000;

    static ReportStamp of(JsonNode node, String path) throws BadPayloadException {
        if (node.isNumber() && node.doubleValue() >= 0 && node.doubleValue() < Long.MAX_VALUE / 2.0) {
            double number = node.doubleValue();
            return new ReportStamp(
                    (long) (number >= LEAST_EPOCH_S && number < LEAST_EPOCH_MS ? number * 1_000 : number),
                    number >= LEAST_EPOCH_S);
        }
        try {
            return new ReportStamp(
                    OffsetDateTime.parse(node.asText()).toInstant().toEpochMilli(), true);
        } catch (DateTimeException | ArithmeticException malformed) {
            throw new BadPayloadException("its " + path + " is " + Names.quoted(node.toString())
                    + ", and an mqtt_stamp is a counter, or a time such as 2026-03-01T08:00:00Z");
        }
    }

    /** The least that a message with this stamp has aged. A counter tells nothing of that. */
    long ageUs(long wallUs) {
        return isTime ? 1_000 * Math.max(0, wallUs / 1_000 - Math.max(0, number) - CLOCK_SLACK_MS) : 0;
    }

    boolean isPresent(long wallUs) {
        return isTime && Math.abs((double) number - wallUs / 1_000.0) <= CLOCK_SLACK_MS;
    }
}
