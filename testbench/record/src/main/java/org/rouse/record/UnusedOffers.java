package org.rouse.record;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.rouse.record.DeviceLine.Event;

/**
 * Tells apart the locks that a device took unasked, with a reading or at a wake call, by whether a transaction claimed
 * them. Any other lock needs one.
 */
final class UnusedOffers {
    private record Part(String device, long number) {}

    private UnusedOffers() {}

    /** The lines are in the order of their times. */
    static void mark(List<DeviceLine> lines) {
        Map<String, Long> publishedUs = new HashMap<>();
        Set<Part> open = new HashSet<>();
        lines.replaceAll(line -> {
            // A reading excuses only its device's very next line.
            Long readingUs = publishedUs.remove(line.device());
            if (line.event() == Event.PUBLISH) {
                publishedUs.put(line.device(), line.atUs());
            } else if (line.event() == Event.OFFER && line.txn() != null) {
                return DeviceLine.lock(line.atUs(), line.device(), line.number())
                        .joined(0, line.txn());
            } else if (line.event() == Event.OFFER
                    || (line.txn() == null && line.event() == Event.LOCK && Objects.equals(readingUs, line.atUs()))) {
                open.add(new Part(line.device(), line.number()));
                return DeviceLine.offer(line.atUs(), line.device(), line.number());
            } else if (line.txn() == null
                    && line.event() == Event.UNLOCK
                    && open.remove(new Part(line.device(), line.number()))) {
                return DeviceLine.bare(line.atUs(), line.device(), Event.RETRACT, line.number());
            }
            return line;
        });
    }
}
