package org.rouse.mqttdevices;

import java.util.Optional;
import java.util.function.Consumer;

/** A gateway's way to its broker. It connects once something is subscribed to, and subscribes again after each break. */
public interface BrokerLink {
    /** For a gateway that was told of no broker. */
    BrokerLink NONE = new BrokerLink() {
        @Override
        public Optional<String> outage() {
            return Optional.of("this gateway has no broker; start it with --mqtt-broker");
        }

        @Override
        public long connection() {
            return 0;
        }

        @Override
        public void subscribe(String topic, Receiver receiver) {}

        @Override
        public void unsubscribe(String topic) {}

        @Override
        public void publish(String topic, byte[] payload, Consumer<Delivery> then) {
            then.accept(new Denied(outage().orElseThrow()));
        }
    };

    /** Why there is no connection now. */
    Optional<String> outage();

    /** Another number for each connection. */
    long connection();

    /** A topic has one receiver. */
    void subscribe(String topic, Receiver receiver);

    void unsubscribe(String topic);

    /** The message is not retained, and is lost with its connection. Any thread may tell how it ended. */
    void publish(String topic, byte[] payload, Consumer<Delivery> then);

    /** What the broker made of a message. */
    sealed interface Delivery {}

    /** Somebody may have got it. */
    record Passed() implements Delivery {}

    /** Nobody is subscribed to its topic. */
    record ToNobody() implements Delivery {}

    /** The broker does not take it. */
    record Denied(String why) implements Delivery {}

    /** Takes a topic's messages in their order, on any thread. */
    interface Receiver {
        /** A message is {@code retained} if the broker had stored it before the subscription. */
        void received(byte[] payload, boolean retained, long connection);
    }
}
