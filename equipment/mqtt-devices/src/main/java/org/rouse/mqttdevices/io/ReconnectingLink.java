package org.rouse.mqttdevices.io;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult;
import com.hivemq.client.mqtt.mqtt5.message.publish.puback.Mqtt5PubAckReasonCode;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.broker.BrokerConnection;
import org.rouse.broker.BrokerSettings;
import org.rouse.mqttdevices.BrokerLink;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a gateway connected and subscribed, on a thread of its own, until that is interrupted. */
public final class ReconnectingLink implements BrokerLink {
    private static final Logger LOG = LoggerFactory.getLogger(ReconnectingLink.class);
    private static final long LOOK_EVERY_MS = 500;
    private static final int LOOKS_BETWEEN_REFUSALS = 120;

    private final String gateway;
    private final BrokerConnection connection;
    private final Executor thread;
    private final Map<String, Receiver> receivers = new ConcurrentHashMap<>();
    /** In their order, so that a bridge's retained settings come before its devices' reports. */
    private final Set<String> wanted = Collections.synchronizedSet(new LinkedHashSet<>());

    private final Set<String> refused = ConcurrentHashMap.newKeySet();
    private final Semaphore changes = new Semaphore(0);
    private boolean started;
    private volatile String trouble = "the broker is not connected yet";

    public ReconnectingLink(BrokerSettings settings, String gateway, Executor thread) throws IOException {
        this.gateway = gateway;
        this.thread = thread;
        connection = new BrokerConnection(settings, "rouse-gateway-" + gateway, null, BrokerConnection.PATIENCE);
    }

    @Override
    public Optional<String> outage() {
        return connection.isConnected() ? Optional.empty() : Optional.of(trouble);
    }

    @Override
    public long connection() {
        return connection.number();
    }

    @Override
    public void subscribe(String topic, Receiver receiver) {
        receivers.put(topic, receiver);
        wanted.add(topic);
        changes.release();
        if (!started) {
            started = true;
            thread.execute(this::run);
        }
    }

    @Override
    public void unsubscribe(String topic) {
        receivers.remove(topic);
        wanted.remove(topic);
    }

    @Override
    public void publish(String topic, byte[] payload, Consumer<Delivery> then) {
        var unused = connection
                .client()
                .publishWith()
                .topic(topic)
                .payload(payload)
                .qos(MqttQos.AT_LEAST_ONCE)
                .send()
                .whenComplete((result, failure) -> then.accept(delivery(result, failure)));
    }

    private static Delivery delivery(@Nullable Mqtt5PublishResult result, @Nullable Throwable failure) {
        Throwable error = result == null ? failure : result.getError().orElse(null);
        if (error != null) {
            return BrokerConnection.isBreak(error) ? new Passed() : new Denied(reason(error));
        }
        return result instanceof Mqtt5PublishResult.Mqtt5Qos1Result acknowledged
                        && acknowledged.getPubAck().getReasonCode() == Mqtt5PubAckReasonCode.NO_MATCHING_SUBSCRIBERS
                ? new ToNobody()
                : new Passed();
    }

    private static String reason(Throwable error) {
        return error instanceof Mqtt5PubAckException answer
                ? answer.getMqttMessage().getReasonCode().name()
                : String.valueOf(error.getMessage());
    }

    private void run() {
        Set<String> subscribed = new HashSet<>();
        try {
            for (long looks = 1; ; looks++) {
                if (!connection.isConnected()) {
                    subscribed.clear();
                    refused.clear();
                    connect();
                }
                if (looks % LOOKS_BETWEEN_REFUSALS == 0) {
                    refused.removeIf(subscribed::remove);
                }
                changes.drainPermits();
                update(subscribed);
                var unused = changes.tryAcquire(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException stopping) {
            var unused = connection.client().disconnect();
            Thread.currentThread().interrupt();
        }
    }

    private void connect() throws InterruptedException {
        for (; ; Thread.sleep(LOOK_EVERY_MS)) {
            try {
                connection.connect();
                connection.client().publishes(MqttGlobalPublishFilter.ALL, this::received, Runnable::run);
                trouble = "the connection to the broker has broken";
                LOG.info("{} is connected to its broker", gateway);
                return;
            } catch (IOException failure) {
                if (!trouble.equals(failure.getMessage())) {
                    trouble = String.valueOf(failure.getMessage());
                    LOG.warn("{} cannot connect, and keeps trying: {}", gateway, trouble);
                }
            }
        }
    }

    private void update(Set<String> subscribed) {
        for (String topic : List.copyOf(subscribed)) {
            if (!wanted.contains(topic)) {
                subscribed.remove(topic);
                var unused =
                        connection.client().unsubscribeWith().topicFilter(topic).send();
            }
        }
        for (String topic : List.copyOf(wanted)) {
            if (subscribed.add(topic)) {
                // With acknowledgements, one topic's flood would fill the broker's window for all the others.
                var unused = connection
                        .client()
                        .subscribeWith()
                        .topicFilter(topic)
                        .qos(MqttQos.AT_MOST_ONCE)
                        .send()
                        .whenComplete((granted, failure) -> {
                            if (failure != null && !BrokerConnection.isBreak(failure)) {
                                refused.add(topic);
                                LOG.warn(
                                        "the broker does not let {} subscribe to {}; check its access list",
                                        gateway,
                                        topic);
                            }
                        });
            }
        }
    }

    private void received(Mqtt5Publish message) {
        Receiver receiver = receivers.get(message.getTopic().toString());
        if (receiver != null) {
            receiver.received(message.getPayloadAsBytes(), message.isRetain(), connection.number());
        }
    }
}
