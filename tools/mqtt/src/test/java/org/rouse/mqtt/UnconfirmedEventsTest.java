package org.rouse.mqtt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.broker.BrokerSettings;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RouseClient;
import org.rouse.platform.PauseDetector;

@Timeout(120)
class UnconfirmedEventsTest {
    private static final byte[] CONNACK = {0x20, 3, 0, 0, 0};
    private static final byte QUOTA_EXCEEDED = (byte) 0x97;
    /** Packets of at most 1,024 bytes, and ten topic aliases. */
    private static final byte[] CONNACK_WITH_LIMITS = {0x20, 11, 0, 0, 8, 0x27, 0, 0, 4, 0, 0x22, 0, 10};

    @Test
    void whatABrokenConnectionLeftUnacknowledgedGoesFirstOnTheNext() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            UnconfirmedEvents outbox = new UnconfirmedEvents(broker);
            try (Socket first = connect(broker, server)) {
                outbox.outcome("b1", "one");
                outbox.outcome("b1", "two");
                readThrough("two", first.getInputStream());
            }
            while (broker.isConnected()) {
                Thread.sleep(10);
            }

            try (Socket second = connect(broker, server)) {
                outbox.outcome("b1", "three");

                assertThat(readThrough("three", second.getInputStream())).containsSubsequence("one", "two", "three");
            }
        }
    }

    @Test
    void aDeletionThatAConnectionLostIsMadeOnTheNextUnlessItsTopicIsInUseAgain() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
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

    @Test
    void aReadingThatTheBrokerRefusedIsPublishedAgainUnlessANewerOneHasFollowed() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            try (Socket link = connect(broker, server)) {
                broker.publish("readings/a", "steady".getBytes(ISO_8859_1), true);
                broker.publish("readings/b", "older".getBytes(ISO_8859_1), true);
                broker.publish("readings/b", "newer".getBytes(ISO_8859_1), true);
                broker.publish("first", new byte[0], false);
                readThrough("p/first", link.getInputStream());
                for (byte packet = 1; packet <= 4; packet++) {
                    link.getOutputStream().write(new byte[] {0x40, 3, 0, packet, packet <= 2 ? QUOTA_EXCEEDED : 0});
                }
                broker.awaitFates();

                broker.repeatRefused();
                broker.publish("last", new byte[0], false);

                assertThat(readThrough("p/last", link.getInputStream()))
                        .contains("steady")
                        .doesNotContain("readings/b");
            }
        }
    }

    @Test
    void anOutcomeThatBreaksEachConnectionIsPublishedAsMissed() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            UnconfirmedEvents outbox = new UnconfirmedEvents(broker);
            for (int tries = 0; tries < 3; tries++) {
                try (Socket broken = connect(broker, server)) {
                    outbox.outcome("b1", tries == 0 ? "huge" : "small");
                    readThrough("huge", broken.getInputStream());
                }
                while (broker.isConnected()) {
                    Thread.sleep(10);
                }
            }

            try (Socket sound = connect(broker, server)) {
                outbox.outcome("b1", "last");

                assertThat(readThrough("last", sound.getInputStream()))
                        .contains("small", "p/missed/b1")
                        .doesNotContain("huge");
            }
        }
    }

    @Test
    void whatIsOverTheBrokersLimitIsPublishedAsMissedOrCutDownAndNoTopicHasAnAlias() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            UnconfirmedEvents outbox = new UnconfirmedEvents(broker);
            AlarmList alarms = new AlarmList(broker);
            Map<String, OpenAlarm> open = new TreeMap<>();
            for (int alarm = 0; alarm < 100; alarm++) {
                open.put("a" + alarm, new OpenAlarm(null, "b1", "silent", "b1/d" + alarm, "it is silent", null, 1));
            }
            try (Socket limited = connect(broker, server, CONNACK_WITH_LIMITS)) {
                outbox.outcome("b1", "x".repeat(2_000));
                outbox.outcome("b1", "one");
                outbox.outcome("b1", "two");
                InputStream in = limited.getInputStream();
                StringBuilder got = new StringBuilder();
                while (got.indexOf("p/missed/b1") < 0 || got.indexOf("\"total\":100") < 0) {
                    outbox.sendAgain();
                    alarms.show(open);
                    Thread.sleep(10);
                    got.append(new String(in.readNBytes(in.available()), ISO_8859_1));
                }

                assertThat(got).containsSubsequence("p/outcomes/b1", "one", "p/outcomes/b1", "two");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3, false"})
    void theListOfAlarmsIsCutDownOnlyAfterItHasBrokenThreeConnections(int breaks, boolean whole) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            AlarmList alarms = new AlarmList(broker);
            Map<String, OpenAlarm> open = new TreeMap<>();
            for (int alarm = 100; alarm < 300; alarm++) {
                open.put("a" + alarm, new OpenAlarm(null, "b1", "silent", "b1/d" + alarm, "it is silent", null, 1));
            }
            for (int tries = 0; tries < breaks; tries++) {
                try (Socket broken = connect(broker, server)) {
                    alarms.startAgain();
                    alarms.show(open);
                    broker.publish("last", new byte[0], false);
                    readThrough("p/last", broken.getInputStream());
                }
                broker.awaitFates();
                while (broker.isConnected()) {
                    Thread.sleep(10);
                }
            }

            try (Socket sound = connect(broker, server)) {
                alarms.startAgain();
                alarms.show(open);

                assertThat(readThrough("]}", sound.getInputStream()).contains("b1/d299"))
                        .isEqualTo(whole);
            }
        }
    }

    @Test
    void anOrderIsNotRunOnAConnectionThatTheBridgeHadBeforeItStoodStill() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            AtomicLong nowUs = new AtomicLong();
            RouseClient cluster =
                    new RouseClient(List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())), "token");
            PublishedTransactions orders = new PublishedTransactions(
                    cluster, broker, line -> {}, new PauseDetector(5_000_000, nowUs::get, nowUs::get));
            try (Socket link = connect(broker, server)) {
                BiConsumer<String, Mqtt5Publish> receiver = orders.receiver();
                nowUs.set(40_000_000);
                assertThat(orders.needsANewConnection()).isTrue();
                nowUs.set(44_000_000);
                receiver.accept(
                        "k",
                        Mqtt5Publish.builder()
                                .topic("p/transactions/k")
                                .payload("put b1/door (1)".getBytes(ISO_8859_1))
                                .build());

                assertThat(readThrough("again", link.getInputStream())).contains("p/answers/k", "waited too long");
            }
        }
    }

    @Test
    void anOrderThatASilentLinkHasHeldUpIsNotRun() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket coordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            AtomicLong nowUs = new AtomicLong();
            RouseClient cluster = new RouseClient(
                            List.of(URI.create("http://127.0.0.1:" + coordinator.getLocalPort())), "token")
                    .withPatience(Duration.ofMillis(500));
            PublishedTransactions orders = new PublishedTransactions(
                    cluster, broker, line -> {}, new PauseDetector(5_000_000, nowUs::get, nowUs::get));
            try (Socket link = connect(broker, server)) {
                BiConsumer<String, Mqtt5Publish> receiver = orders.receiver();
                Mqtt5Publish order = Mqtt5Publish.builder()
                        .topic("p/transactions/k")
                        .payload("{\"lines\":\"put b1/door (1)\",\"deadline_ms\":100}".getBytes(ISO_8859_1))
                        .build();
                while (nowUs.addAndGet(1_000_000) < 15_000_000) {
                    assertThat(orders.needsANewConnection()).isFalse();
                }
                receiver.accept("k", order);

                assertThat(readThrough("publish it again", link.getInputStream()))
                        .as("an order that its link held up for 15 s")
                        .contains("waited too long");

                Thread probe = new Thread(orders::probeTheLink);
                probe.start();
                String request = readThrough("p/probe", link.getInputStream());
                int id = request.lastIndexOf(0xA2) + 2;
                link.getOutputStream().write(("\260\4" + request.substring(id, id + 2) + "\0\21").getBytes(ISO_8859_1));
                probe.join();
                receiver.accept("k", order);
                assertThat(readThrough("publish it again", link.getInputStream()))
                        .as("an order on a link that answers again")
                        .doesNotContain("waited too long");
            }
        }
    }

    @Test
    void whatAnEarlierBridgeLeftOfARemovedDeviceIsDeletedOnceThatIsKnownToBeGone() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Broker broker = brokerAt(server);
            LeftoverReadings leftovers = new LeftoverReadings(broker, line -> {});
            try (Socket link = connect(broker, server)) {
                leftovers.seek();
                InputStream in = link.getInputStream();
                String request = readThrough("p/readings/#", in);
                int id = request.indexOf(0x82) + 2;
                StringBuilder answers = new StringBuilder("\220\4" + request.substring(id, id + 2) + "\0\0");
                for (String device : List.of("b/kept", "b/gone")) {
                    answers.append("\61\26\0\21p/readings/" + device + "\0{}");
                }
                link.getOutputStream().write(answers.toString().getBytes(ISO_8859_1));

                StringBuilder got = new StringBuilder();
                while (got.indexOf("p/readings/b/gone") < 0) {
                    leftovers.delete(device -> false);
                    leftovers.delete("b/gone"::equals);
                    Thread.sleep(200);
                    got.append(new String(in.readNBytes(in.available()), ISO_8859_1));
                }
                assertThat(got).doesNotContain("b/kept");
            }
        }
    }

    private static Broker brokerAt(ServerSocket server) throws IOException {
        URI url = URI.create("mqtt://127.0.0.1:" + server.getLocalPort());
        return new Broker(new BrokerSettings(url, null, null, null, null), "p", line -> {});
    }

    private static Socket connect(Broker broker, ServerSocket server) throws Exception {
        return connect(broker, server, CONNACK);
    }

    private static Socket connect(Broker broker, ServerSocket server, byte[] connack) throws Exception {
        FutureTask<Socket> accepted = new FutureTask<>(() -> {
            Socket socket = server.accept();
            readThrough("offline", socket.getInputStream());
            socket.getOutputStream().write(connack);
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
