package org.rouse.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5UnsubAckException;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5RetainHandling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.rouse.broker.BrokerConnection;
import org.rouse.broker.BrokerSettings;

/**
 * The connection to the broker, which any thread may publish on. Topics are given without the prefix.
 *
 * <p>Every session starts clean and asks for no retained order, so one that was published while the bridge was
 * away is never carried out late.
 */
final class Broker {
    static final String STATUS = "status";

    /** A message with which so many connections in a row have broken is taken for the cause. */
    static final int MOST_BREAKS = 3;

    private static final int MOST_UNACKNOWLEDGED = 256;

    private final String prefix;
    private final BrokerConnection connection;
    private final Mqtt5AsyncClient client;
    private final Consumer<String> log;
    private final Semaphore room = new Semaphore(MOST_UNACKNOWLEDGED);
    private final Map<String, Object> deleting = new ConcurrentHashMap<>();
    /** By topic, the newest retained message, while it is on its way or has been refused. One thread publishes all of those. */
    private final Map<String, Retained> untaken = new ConcurrentHashMap<>();

    private final AtomicLong lost = new AtomicLong();

    enum Fate {
        TAKEN,
        REFUSED,
        /** With its connection, which some brokers break over a message that is too large. */
        LOST
    }

    private static final class Retained {
        final byte[] payload;
        volatile boolean refused;

        Retained(byte[] payload) {
            this.payload = payload;
        }
    }

    Broker(BrokerSettings settings, String prefix, Consumer<String> log) throws IOException {
        this(settings, prefix, log, BrokerConnection.PATIENCE);
    }

    Broker(BrokerSettings settings, String prefix, Consumer<String> log, Duration patience) throws IOException {
        if (!prefix.matches("[\\w.:-][\\w.:/-]{0,99}") || prefix.endsWith("/")) {
            throw new IllegalArgumentException("a prefix is a topic of at most 100 letters, digits and - _ . : /");
        }
        this.log = log;
        this.prefix = prefix + "/";
        // One name for each prefix, so that the broker drops an old connection and its will before the new one speaks.
        connection = new BrokerConnection(
                settings, "rouse-bridge-" + prefix, message(STATUS, "offline".getBytes(UTF_8), true), patience);
        client = connection.client();
    }

    boolean isConnected() {
        return connection.isConnected();
    }

    /** Another number for each connection. */
    long connection() {
        return connection.number();
    }

    void connect() throws IOException, InterruptedException {
        connection.connect();
        repeatDeletions();
    }

    void disconnect() throws IOException, InterruptedException {
        connection.await(client.disconnect());
    }

    /** Hands over the last level of the topic, and the message, for as long as this connection lasts. */
    void subscribe(String parent, BiConsumer<String, Mqtt5Publish> receiver) throws IOException, InterruptedException {
        String start = prefix + parent + "/";
        // A broker matches an empty level with "+", and the library does not.
        client.publishes(MqttGlobalPublishFilter.REMAINING, message -> {
            if (message.getTopic().toString().equals(start)) {
                receiver.accept("", message);
            }
        });
        try {
            connection.await(client.subscribeWith()
                    .topicFilter(start + "+")
                    .qos(MqttQos.AT_LEAST_ONCE)
                    .retainHandling(Mqtt5RetainHandling.DO_NOT_SEND)
                    .callback(message ->
                            receiver.accept(message.getTopic().toString().substring(start.length()), message))
                    .send());
        } catch (IOException refused) {
            disconnect();
            throw refused;
        }
    }

    /** Hands over the rest of each topic under {@code parent} that has a retained message, on the connection's thread. */
    void listRetained(String parent, Consumer<String> found, Consumer<String> failed) {
        String start = prefix + parent + "/";
        var unused = client.subscribeWith()
                .topicFilter(start + "#")
                .qos(MqttQos.AT_MOST_ONCE)
                .callback(message -> {
                    String topic = message.getTopic().toString();
                    if (message.isRetain() && topic.startsWith(start)) {
                        found.accept(topic.substring(start.length()));
                    }
                })
                .send()
                .whenComplete((granted, failure) -> {
                    if (failure != null) {
                        failed.accept(String.valueOf(failure.getMessage()));
                    }
                });
    }

    /** A round trip that changes nothing and needs no right. It ends with whether the broker answered. */
    CompletableFuture<Boolean> probe() {
        return client.unsubscribeWith()
                .topicFilter(prefix + "probe")
                .send()
                .handle((answer, failure) -> failure == null || failure instanceof Mqtt5UnsubAckException);
    }

    void stopListing(String parent) {
        var unused =
                client.unsubscribeWith().topicFilter(prefix + parent + "/#").send();
    }

    /** Waits while too many are unacknowledged. One that the broker refuses or never gets is counted. */
    void publish(String topic, byte[] payload, boolean retained) {
        deleting.remove(topic);
        if (!retained) {
            publish(topic, payload, false, fate -> {});
            return;
        }
        Retained state = new Retained(payload);
        untaken.put(topic, state);
        publish(topic, payload, true, fate -> {
            if (fate == Fate.REFUSED) {
                state.refused = true;
            } else {
                untaken.remove(topic, state);
            }
        });
    }

    /** A broker may refuse for a while, for a quota or its access list, and would then retain an old state for good. */
    void repeatRefused() {
        Map.copyOf(untaken).forEach((topic, state) -> {
            if (state.refused) {
                publish(topic, state.payload, true);
            }
        });
        repeatDeletions();
    }

    /** The same, and tells what became of it, on a thread that may not wait. */
    void publish(String topic, byte[] payload, boolean retained, Consumer<Fate> then) {
        send(message(topic, payload, retained), then);
    }

    /**
     * Answers a request on this topic, and also on its response topic, each time with its correlation data. Under the prefix, a response topic must be under {@code responses}, or a
     * sender could have the bridge publish where only the bridge may.
     */
    void answer(Mqtt5Publish request, String topic, byte[] payload) {
        Mqtt5Publish answer = message(topic, payload, false)
                .extend()
                .correlationData(request.getCorrelationData().orElse(null))
                .build();
        send(answer, fate -> {});
        request.getResponseTopic()
                .filter(wanted -> mayAnswer(request) && !wanted.equals(answer.getTopic()))
                .ifPresent(wanted -> send(answer.extend().topic(wanted).build(), fate -> {}));
    }

    boolean mayAnswer(Mqtt5Publish request) {
        return request
                .getResponseTopic()
                .map(Object::toString)
                .filter(topic -> (topic + "/").startsWith(prefix) || topic.startsWith("$"))
                .stream()
                .allMatch(topic -> topic.startsWith(prefix + "responses/"));
    }

    private void send(Mqtt5Publish message, Consumer<Fate> then) {
        room.acquireUninterruptibly();
        var unused = client.publish(message).whenComplete((result, failure) -> {
            Throwable error = failure != null ? failure : result.getError().orElse(null);
            boolean broke = BrokerConnection.isBreak(error);
            try {
                then.accept(error == null ? Fate.TAKEN : broke ? Fate.LOST : Fate.REFUSED);
            } finally {
                room.release();
            }
            if (error != null && Long.bitCount(lost.incrementAndGet()) == 1) {
                log.accept("Messages that the broker has not taken: " + lost + ", the last on " + message.getTopic()
                        + " (" + error.getMessage() + ").");
            }
        });
    }

    /** Waits until every fate has been told. The library tells them on several threads, in no particular order. */
    void awaitFates() throws InterruptedException {
        room.acquire(MOST_UNACKNOWLEDGED);
        room.release(MOST_UNACKNOWLEDGED);
    }

    /** Deletes a retained message, on the next connection if this one is lost first, and again if that is refused. */
    void delete(String topic) {
        Object order = new Object();
        untaken.remove(topic);
        deleting.put(topic, order);
        publish(topic, new byte[0], true, fate -> {
            if (fate == Fate.TAKEN) {
                deleting.remove(topic, order);
            }
        });
    }

    private void repeatDeletions() {
        List.copyOf(deleting.keySet()).forEach(this::delete);
    }

    private Mqtt5Publish message(String topic, byte[] payload, boolean retained) {
        return Mqtt5Publish.builder()
                .topic(prefix + topic)
                .payload(payload)
                .qos(MqttQos.AT_LEAST_ONCE)
                .retain(retained)
                .build();
    }
}
