package org.rouse.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Answer;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import org.rouse.platform.PauseDetector;

/** Runs what is published on {@code transactions/KEY}. The key makes a message that comes twice run once. */
final class PublishedTransactions {
    static final String TOPIC = "transactions";

    private static final int AT_ONCE = 32;
    private static final int MOST_WAITING = 256;
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final Duration PROBE_EVERY = Duration.ofSeconds(1);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final RouseClient cluster;
    private final Broker broker;
    private final Consumer<String> log;
    private final PauseDetector pauseDetector;
    private final AtomicLong dropped = new AtomicLong();
    private final ThreadPoolExecutor workers = new ThreadPoolExecutor(
            AT_ONCE, AT_ONCE, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MOST_WAITING), Bridge::daemon);

    /** When the last probe that the broker has answered was sent. Whatever follows that answer left the broker later. */
    private final AtomicLong provenUs = new AtomicLong();

    private long connectedUs;

    private record Order(
            @Nullable String lines,
            @Nullable Long deadlineMs,
            @Nullable String priority,
            @Nullable String why) {}

    /** As in the API, it says nothing of the outcome. */
    private record Problem(String error, @Nullable String message) {}

    PublishedTransactions(RouseClient cluster, Broker broker, Consumer<String> log) {
        this(cluster, broker, log, new PauseDetector(LONGEST_WAIT.toNanos() / 1_000));
        Bridge.daemon(this::watchTheClocks).start();
        Bridge.daemon(this::watchTheLink).start();
    }

    PublishedTransactions(RouseClient cluster, Broker broker, Consumer<String> log, PauseDetector pauseDetector) {
        this.pauseDetector = pauseDetector;
        this.cluster = cluster;
        this.broker = broker;
        this.log = log;
    }

    /** For a new connection. Whatever comes on it after the bridge has stood still may be of any age. */
    BiConsumer<String, Mqtt5Publish> receiver() {
        long sinceUs = pauseDetector.look();
        connectedUs = sinceUs;
        provenUs.set(sinceUs);
        return (key, message) -> receive(key, message, sinceUs);
    }

    boolean needsANewConnection() {
        return pauseDetector.spoils(connectedUs);
    }

    /** Waits for the broker's answer, or for the connection to break. */
    void probeTheLink() {
        long askedUs = pauseDetector.look();
        if (broker.isConnected() && broker.probe().join()) {
            provenUs.accumulateAndGet(askedUs, Math::max);
        }
    }

    /** It runs on the connection's thread, so it may not wait, even to answer. */
    private void receive(String key, Mqtt5Publish message, long sinceUs) {
        byte[] payload = message.getPayloadAsBytes();
        // An empty payload is how a retained message is deleted.
        if (payload.length == 0) {
            return;
        }
        long sentAfterUs = provenUs.get();
        try {
            workers.execute(
                    () -> broker.answer(
                            message,
                            "answers/" + key,
                            Payloads.write(
                                    broker.mayAnswer(message)
                                            ? answer(key, payload, sinceUs, sentAfterUs)
                                            : new Problem(
                                                    "invalid",
                                                    "the response topic is one of the bridge's or the broker's own; use one under responses/, or outside the prefix"))));
        } catch (RejectedExecutionException full) {
            drop();
        }
    }

    private void watchTheLink() {
        while (true) {
            probeTheLink();
            LockSupport.parkNanos(PROBE_EVERY.toNanos());
        }
    }

    private void watchTheClocks() {
        while (true) {
            pauseDetector.look();
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
    }

    private Object answer(String key, byte[] payload, long sinceUs, long sentAfterUs) {
        if (pauseDetector.spoils(sinceUs) || pauseDetector.look() - sentAfterUs > LONGEST_WAIT.toNanos() / 1_000) {
            return new Problem("unavailable", "it waited too long at the bridge; publish it again");
        }
        try {
            return send(key, UTF_8.newDecoder().decode(ByteBuffer.wrap(payload)).toString());
        } catch (CharacterCodingException | JsonProcessingException unreadable) {
            return new Problem(
                    "invalid", "the payload is bare lines in UTF-8, or JSON with lines, deadline_ms and priority");
        } catch (RejectedException rejected) {
            return new Problem(error(rejected.status()), rejected.getMessage());
        } catch (IllegalArgumentException tooLong) {
            return new Problem("invalid", String.valueOf(tooLong.getMessage()));
        } catch (NoAnswerException silence) {
            return new Problem("unavailable", silence.getMessage() + "; publish it again under the same key");
        }
    }

    private Answer send(String key, String text) throws JsonProcessingException {
        Order order = text.stripLeading().startsWith("{")
                ? Payloads.read(text, Order.class)
                : new Order(text, null, null, null);
        Transaction usual = new Transaction(key, Objects.requireNonNullElse(order.lines, ""));
        return (order.why == null ? cluster : cluster.because(order.why))
                .submit(new Transaction(
                        key,
                        usual.lines(),
                        order.deadlineMs == null ? usual.deadline() : Duration.ofMillis(order.deadlineMs),
                        Objects.requireNonNullElse(order.priority, usual.priority())));
    }

    private static String error(int status) {
        return switch (status) {
            case 401 -> "unauthenticated";
            case 403 -> "forbidden";
            case 404 -> "not_found";
            case 409 -> "conflict";
            default -> "invalid";
        };
    }

    private void drop() {
        if (Long.bitCount(dropped.incrementAndGet()) == 1) {
            log.accept("Transactions dropped without an answer: " + dropped + ", because too many wait already.");
        }
    }
}
