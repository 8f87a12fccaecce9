package org.rouse.simulation.equipment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.rouse.mqttdevices.BrokerLink;
import org.rouse.platform.VirtualClock;

/** An MQTT broker with clean sessions. It keeps the order of messages, and its retained ones outlast a restart. */
public final class SimulatedBroker {
    private static final long HOP_US = 1_000;
    private static final long RECONNECT_US = 500_000;

    private final VirtualClock clock;
    private final Map<String, String> retained = new HashMap<>();
    private final Map<String, Consumer<String>> bridges = new HashMap<>();
    private final Map<String, Client> clients = new TreeMap<>();
    private int outages;
    private long run;
    private long connectedUs;
    private boolean refusesCommands;
    private boolean isTapped;

    public SimulatedBroker(VirtualClock clock) {
        this.clock = clock;
    }

    /** A gateway that starts again takes the place of its old connection. */
    public BrokerLink join(String gateway) {
        Client client = new Client();
        clients.put(gateway, client);
        return client;
    }

    /** Its bridges are back before the gateways are, so those miss some messages. */
    public void stop(boolean begins) {
        outages += begins ? 1 : -1;
        run++;
        connectedUs = clock.nowUs() + RECONNECT_US;
        clock.after(RECONNECT_US, () -> clients.values()
                .forEach(client -> client.receivers.keySet().forEach(client::sendRetained)));
    }

    /** As an access list does. */
    public void refuseCommands(boolean begins) {
        refusesCommands = begins;
    }

    /** For a bridge, which takes the commands on this topic. */
    public void serve(String topic, Consumer<String> bridge) {
        bridges.put(topic, bridge);
    }

    /** For a bridge that goes away. */
    public void stopServing(String topic) {
        bridges.remove(topic);
    }

    /** Somebody subscribes to every topic, so that no message is ever said to have reached nobody. */
    public void tap() {
        isTapped = true;
    }

    /** For a bridge. */
    public void publish(String topic, String payload, boolean retain) {
        if (outages == 0) {
            if (retain) {
                retained.put(topic, payload);
            }
            clients.values().forEach(client -> client.send(topic, payload, false));
        }
    }

    private void carry(Runnable arrival) {
        long sentIn = run;
        if (outages == 0 && clock.nowUs() >= connectedUs) {
            clock.after(HOP_US, () -> {
                if (run == sentIn) {
                    arrival.run();
                }
            });
        }
    }

    private final class Client implements BrokerLink {
        final Map<String, Receiver> receivers = new LinkedHashMap<>();

        @Override
        public Optional<String> outage() {
            return outages > 0 || clock.nowUs() < connectedUs ? Optional.of("the broker is down") : Optional.empty();
        }

        @Override
        public long connection() {
            return run;
        }

        @Override
        public void subscribe(String topic, Receiver receiver) {
            receivers.put(topic, receiver);
            sendRetained(topic);
        }

        @Override
        public void unsubscribe(String topic) {
            receivers.remove(topic);
        }

        @Override
        public void publish(String topic, byte[] payload, Consumer<Delivery> then) {
            carry(() -> {
                Consumer<String> bridge = bridges.get(topic);
                if (refusesCommands) {
                    then.accept(new Denied("NOT_AUTHORIZED"));
                } else if (bridge == null) {
                    then.accept(isTapped ? new Passed() : new ToNobody());
                } else {
                    then.accept(new Passed());
                    bridge.accept(new String(payload, UTF_8));
                }
            });
        }

        void sendRetained(String topic) {
            Optional.ofNullable(retained.get(topic)).ifPresent(payload -> send(topic, payload, true));
        }

        void send(String topic, String payload, boolean wasRetained) {
            Receiver receiver = receivers.get(topic);
            if (receiver != null) {
                carry(() -> receiver.received(payload.getBytes(UTF_8), wasRetained, run));
            }
        }
    }
}
