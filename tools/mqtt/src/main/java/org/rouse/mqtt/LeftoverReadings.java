package org.rouse.mqtt;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The readings that an earlier bridge has left on the broker, some of whose devices may have left the site since. */
final class LeftoverReadings {
    /** Nothing marks a broker's last retained message, so the search ends after so many looks without one. */
    private static final int QUIET_LOOKS = 10;

    private final Broker broker;
    private final Consumer<String> log;
    private final Set<String> devices = ConcurrentHashMap.newKeySet();
    private final AtomicInteger quietLooks = new AtomicInteger();
    /** Some brokers refuse a subscription by ending the connection. */
    private int searchesLeft = Broker.MOST_BREAKS;

    LeftoverReadings(Broker broker, Consumer<String> log) {
        this.broker = broker;
        this.log = log;
    }

    /** On each new connection. */
    void seek() {
        if (searchesLeft == 0) {
            return;
        }
        searchesLeft--;
        quietLooks.set(0);
        broker.listRetained(
                Readings.TOPIC,
                device -> {
                    devices.add(device);
                    quietLooks.set(0);
                },
                why -> log.accept(
                        "The bridge cannot subscribe to its own readings, so those of devices that were removed while it was stopped may stay: "
                                + why));
    }

    /** At each look. */
    void delete(Predicate<String> isGone) {
        for (String device : List.copyOf(devices)) {
            if (isGone.test(device)) {
                devices.remove(device);
                broker.delete(Readings.topic(device));
            }
        }
        if (broker.isConnected() && quietLooks.incrementAndGet() == QUIET_LOOKS) {
            searchesLeft = 0;
            broker.stopListing(Readings.TOPIC);
        }
    }

    /** These are no longer an earlier bridge's. */
    void forget(Predicate<String> isPublished) {
        devices.removeIf(isPublished);
    }
}
