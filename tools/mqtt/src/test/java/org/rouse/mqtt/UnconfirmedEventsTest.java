package org.rouse.mqtt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class UnconfirmedEventsTest {
    private static final byte[] CONNACK = {0x20, 3, 0, 0, 0};

    @Test
    void whatABrokenConnectionLeftUnacknowledgedGoesFirstOnTheNext() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("mqtt://127.0.0.1:" + server.getLocalPort());
            Broker broker = new Broker(new BrokerSettings(url, null, null, null, "p"), line -> {});
            UnconfirmedEvents outbox = new UnconfirmedEvents(broker);
            try (Socket first = connect(broker, server)) {
                outbox.send("outcomes/b1", "one".getBytes(ISO_8859_1));
                outbox.send("outcomes/b1", "two".getBytes(ISO_8859_1));
                readThrough("two", first.getInputStream());
            }
            while (broker.isConnected()) {
                Thread.sleep(10);
            }

            try (Socket second = connect(broker, server)) {
                outbox.send("outcomes/b1", "three".getBytes(ISO_8859_1));

                assertThat(readThrough("three", second.getInputStream())).containsSubsequence("one", "two", "three");
            }
        }
    }

    @Test
    void aDeletionThatAConnectionLostIsMadeOnTheNextUnlessItsTopicIsInUseAgain() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("mqtt://127.0.0.1:" + server.getLocalPort());
            Broker broker = new Broker(new BrokerSettings(url, null, null, null, "p"), line -> {});
            try (Socket first = connect(broker, server)) {
                broker.delete("readings/gone");
                broker.delete("readings/back");
                broker.publish("readings/back", "again".getBytes(ISO_8859_1), true);
                readThrough("again", first.getInputStream());
            }
            while (broker.isConnected()) {
                Thread.sleep(10);
            }

            try (Socket second = connect(broker, server)) {
                broker.publish("status", "online".getBytes(ISO_8859_1), true);

                assertThat(readThrough("online", second.getInputStream()))
                        .contains("p/readings/gone")
                        .doesNotContain("p/readings/back");
            }
        }
    }

    private static Socket connect(Broker broker, ServerSocket server) throws Exception {
        FutureTask<Socket> accepted = new FutureTask<>(() -> {
            Socket socket = server.accept();
            readThrough("offline", socket.getInputStream());
            socket.getOutputStream().write(CONNACK);
            return socket;
        });
        new Thread(accepted).start();
        broker.connect();
        return accepted.get();
    }

    private static String readThrough(String end, InputStream in) throws IOException {
        StringBuilder read = new StringBuilder();
        while (read.indexOf(end) < 0) {
            int next = in.read();
            assertThat(next).isNotNegative();
            read.append((char) next);
        }
        return read.toString();
    }
}
