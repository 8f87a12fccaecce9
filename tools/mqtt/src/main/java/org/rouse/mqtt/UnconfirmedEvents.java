package org.rouse.mqtt;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Keeps each event until the broker has acknowledged it. Those that a connection lost go first on the next, in order. */
final class UnconfirmedEvents {
    private final Broker broker;
    private final Map<Long, Event> unsettled = new ConcurrentSkipListMap<>();
    private long serial;
    private long connection;

    UnconfirmedEvents(Broker broker) {
        this.broker = broker;
    }

    synchronized void send(String topic, byte[] payload) {
        sendAgain();
        Event event = new Event(++serial, topic, payload);
        unsettled.put(event.serial, event);
        publish(event);
    }

    /** Does nothing unless there is a new connection. */
    synchronized void sendAgain() {
        long present = broker.connection();
        if (present != connection && broker.isConnected()) {
            connection = present;
            List.copyOf(unsettled.values()).forEach(this::publish);
        }
    }

    private void publish(Event event) {
        broker.publish(event.topic, event.payload, false, () -> unsettled.remove(event.serial));
    }

    private static final class Event {
        final long serial;
        final String topic;
        final byte[] payload;

        Event(long serial, String topic, byte[] payload) {
            this.serial = serial;
            this.topic = topic;
            this.payload = payload;
        }
    }
}
