package org.rouse.mqtt;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each event until the broker has acknowledged it. Those that a connection lost go first on the next, in order. An outcome that
 * the broker will not take is published as missed.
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
        send("outcomes/" + building, Payloads.write(outcome), building);
    }

    void missed(String building, Object gap) {
        send("missed/" + building, Payloads.write(gap), null);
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
            if (!waiting.isEmpty()
                    && ++waiting.get(0).breaks >= Broker.MOST_BREAKS
                    && waiting.get(0).building != null) {
                refuse(waiting.get(0));
            }
            waiting.stream().filter(event -> !event.refused).forEach(this::publish);
        }
        if (anyRefused) {
            anyRefused = false;
            unsettled.values().stream().filter(event -> event.refused).toList().forEach(this::giveUp);
        }
    }

    private synchronized void send(String topic, byte[] payload, @Nullable String building) {
        sendAgain();
        Event event = new Event(++serial, topic, payload, building);
        unsettled.put(event.serial, event);
        publish(event);
    }

    private void publish(Event event) {
        broker.publish(event.topic, event.payload, false, fate -> {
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

    private void giveUp(Event event) {
        if (unsettled.remove(event.serial) != null && event.building != null) {
            missed(event.building, Map.of("missed", 1));
        }
    }

    private static final class Event {
        final long serial;
        final String topic;
        final byte[] payload;

        /** Null unless it is an outcome. */
        final @Nullable String building;

        int breaks;
        volatile boolean refused;

        Event(long serial, String topic, byte[] payload, @Nullable String building) {
            this.serial = serial;
            this.topic = topic;
            this.payload = payload;
            this.building = building;
        }
    }
}
