package org.rouse.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.exceptions.ConnectionClosedException;
import com.hivemq.client.mqtt.exceptions.MqttClientStateException;
import com.hivemq.client.mqtt.exceptions.MqttSessionExpiredException;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.message.auth.Mqtt5SimpleAuth;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Trust;

/** A client of one broker, which its owner connects again after a break. Every session starts clean, so nothing is delivered late. */
public final class BrokerConnection {
    public static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final int LARGEST_PACKET_BYTES = 1 << 20;
    private static final int KEEP_ALIVE_S = 10;

    private final Duration patience;
    private final Mqtt5AsyncClient client;
    private final AtomicLong connections = new AtomicLong();

    /** Reads the files that the settings name, and does not connect yet. */
    public BrokerConnection(BrokerSettings settings, String identifier, @Nullable Mqtt5Publish will, Duration patience)
            throws IOException {
        this.patience = patience;
        Mqtt5ClientBuilder builder = Mqtt5Client.builder()
                .identifier(identifier)
                .serverHost(settings.url().getHost())
                .serverPort(settings.port())
                .willPublish(will);
        if (settings.isTls()) {
            Path authority = settings.authority();
            ClientCertificate certificate = settings.certificate();
            builder = builder.sslConfig(MqttClientSslConfig.builder()
                    .keyManagerFactory(certificate == null ? null : certificate.load())
                    .trustManagerFactory(authority == null ? null : Trust.in(authority))
                    .build());
        }
        if (settings.user() != null) {
            var login = Mqtt5SimpleAuth.builder().username(settings.user());
            Path password = settings.passwordFile();
            builder = builder.simpleAuth((password == null
                            ? login
                            : login.password(Files.readString(password).strip().getBytes(UTF_8)))
                    .build());
        }
        client = builder.buildAsync();
    }

    /** Whether a message failed with its connection, and not by the broker's refusal. */
    public static boolean isBreak(@Nullable Throwable error) {
        return error instanceof MqttSessionExpiredException
                || error instanceof MqttClientStateException
                || error instanceof ConnectionClosedException;
    }

    public Mqtt5AsyncClient client() {
        return client;
    }

    public boolean isConnected() {
        return client.getState().isConnected();
    }

    /** Another number for each connection. */
    public long number() {
        return connections.get();
    }

    public void connect() throws IOException, InterruptedException {
        connections.incrementAndGet();
        lookUpHost();
        CompletableFuture<?> connecting = client.connectWith()
                .cleanStart(true)
                .keepAlive(KEEP_ALIVE_S)
                .restrictions()
                // The library hands an alias on before it finds a message too large, and then sends others to the wrong
                // topic.
                .sendTopicAliasMaximum(0)
                .maximumPacketSize(LARGEST_PACKET_BYTES)
                .applyRestrictions()
                .send();
        try {
            await(connecting);
        } catch (IOException failed) {
            // The library waits longer than this. A session that opened now would have no subscription, for good.
            var unused = connecting.thenCompose(late -> client.disconnect());
            throw failed;
        }
    }

    /** The library looks the name up on a thread that other connections share. After this it finds the answer in Java's cache. */
    private void lookUpHost() throws IOException {
        try {
            var unused = InetAddress.getAllByName(client.getConfig().getServerHost());
        } catch (UnknownHostException unknown) {
            throw new IOException("the broker: " + unknown.getMessage(), unknown);
        }
    }

    public void await(CompletableFuture<?> work) throws IOException, InterruptedException {
        try {
            work.get(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException failure) {
            Throwable cause = failure;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new IOException("the broker: " + cause.getMessage(), failure);
        } catch (TimeoutException late) {
            throw new IOException("the broker does not answer", late);
        }
    }
}
