package org.rouse.mqtt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each event until the broker has acknowledged it. Those that a connection lost go first on the next, in order. An outcome that
 * the broker will not take is published as missed, and that notice is repeated until it is taken.
 */
final class UnconfirmedEvents {
    private final Broker broker;
    private final Map<Long, Event> unsettled = new ConcurrentSkipListMap<>();
    private volatile boolean anyRefused;
    private long serial;
    private long connection;

    UnconfirmedEvents(Broker broker) {
        this.broker = broker;
    }

    void outcome(String building, Object outcome) {
        send(building, Payloads.write(outcome), null);
    }

    void missed(String building, Gap gap) {
        send(building, Payloads.write(gap), gap);
    }

    /** Repeats on a new connection what the last one lost, and tells of what was refused. */
    synchronized void sendAgain() {
        if (!broker.isConnected()) {
            return;
        }
        long present = broker.connection();
        if (present != connection) {
            connection = present;
            List<Event> waiting = List.copyOf(unsettled.values());
            if (!waiting.isEmpty() && ++waiting.get(0).breaks >= Broker.MOST_BREAKS && waiting.get(0).gap == null) {
                refuse(waiting.get(0));
            }
            waiting.stream().filter(event -> !event.refused).forEach(this::publish);
        }
        if (anyRefused) {
            anyRefused = false;
            tellOfRefused();
        }
    }

    private synchronized void send(String building, byte[] payload, @Nullable Gap gap) {
        sendAgain();
        add(building, payload, gap);
    }

    private void add(String building, byte[] payload, @Nullable Gap gap) {
        Event event = new Event(++serial, building, payload, gap);
        unsettled.put(event.serial, event);
        publish(event);
    }

    private void publish(Event event) {
        broker.publish((event.gap == null ? "outcomes/" : "missed/") + event.building, event.payload, false, fate -> {
            if (fate == Broker.Fate.TAKEN) {
                unsettled.remove(event.serial);
            } else if (fate == Broker.Fate.REFUSED) {
                refuse(event);
            }
        });
    }

    private void refuse(Event event) {
        event.refused = true;
        anyRefused = true;
    }

    /** One notice for each building, so that a broker which goes on refusing makes nothing pile up. */
    private void tellOfRefused() {
        Map<String, Gap> gaps = new TreeMap<>();
        for (Event event : List.copyOf(unsettled.values())) {
            if (event.refused && unsettled.remove(event.serial) != null) {
                gaps.merge(event.building, event.gap == null ? new Gap(1, false) : event.gap, Gap::and);
            }
        }
        gaps.forEach((building, gap) -> add(building, Payloads.write(gap), gap));
    }

    /** Outcomes that were not published: so many, and perhaps more that nobody counted. */
    record Gap(
            long missed,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uncounted) {
        Gap and(Gap other) {
            return new Gap(missed + other.missed, uncounted || other.uncounted);
        }
    }

    private static final class Event {
        final long serial;
        final String building;
        final byte[] payload;

        /** Null if it is an outcome. */
        final @Nullable Gap gap;

        int breaks;
        volatile boolean refused;

        Event(long serial, String building, byte[] payload, @Nullable Gap gap) {
            this.serial = serial;
            this.building = building;
            this.payload = payload;
            this.gap = gap;
        }
    }
}
