package org.rouse.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.broker.BrokerSettings;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RouseClient;

/** A broker refuses everything for a while, as when its access list is wrong. */
@Timeout(120)
class PassingRefusalTest {
    private static final byte[] CONNACK = {0x20, 3, 0, 0, 0};
    private static final byte NOT_AUTHORIZED = (byte) 0x87;

    private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final Broker broker = new Broker(
            new BrokerSettings(URI.create("mqtt://127.0.0.1:" + server.getLocalPort()), null, null, null, null),
            "p",
            line -> {});

    /** As "topic payload". */
    private final List<String> taken = Collections.synchronizedList(new ArrayList<>());

    private volatile int mostBytes = -1;

    PassingRefusalTest() throws Exception {
        Bridge.daemon(this::serve).start();
        broker.connect();
    }

    @AfterEach
    void close() throws Exception {
        broker.disconnect();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 5, 12})
    void allTheAlarmsAreListedOnceTheBrokerStopsRefusing(int refusedLooks) throws Exception {
        AlarmList alarms = new AlarmList(broker);
        repeat(refusedLooks, () -> alarms.show(alarms(8)));
        mostBytes = Integer.MAX_VALUE;
        repeat(3, () -> alarms.show(alarms(8)));

        assertThat(taken).last().asString().contains("b1/d7");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void allTheAlarmsAreListedAfterASecondRefusal(int firstRefusedLooks) throws Exception {
        AlarmList alarms = new AlarmList(broker);
        repeat(firstRefusedLooks, () -> alarms.show(alarms(1)));
        mostBytes = Integer.MAX_VALUE;
        repeat(3, () -> alarms.show(alarms(1)));
        mostBytes = -1;
        repeat(1, () -> alarms.show(alarms(8)));
        mostBytes = Integer.MAX_VALUE;
        repeat(3, () -> alarms.show(alarms(8)));

        assertThat(taken).last().asString().contains("b1/d7");
    }

    @Test
    void aListThatIsTooLargeStillComesToRest() throws Exception {
        AlarmList alarms = new AlarmList(broker);
        mostBytes = 1_000;
        repeat(20, () -> alarms.show(alarms(100)));
        assertThat(taken).last().asString().contains("\"total\":100", "b1/d0");

        taken.clear();
        repeat(20, () -> alarms.show(alarms(100)));
        assertThat(taken).isEmpty();
    }

    @Test
    void theOutcomesThatItRefusedAreCountedAfterwards() throws Exception {
        UnconfirmedEvents outbox = new UnconfirmedEvents(broker);
        repeat(1, () -> outbox.missed("b2", new UnconfirmedEvents.Gap(0, true)));
        repeat(5, () -> outbox.outcome("b1", "lost"));
        repeat(5, outbox::sendAgain);
        mostBytes = Integer.MAX_VALUE;
        repeat(2, () -> outbox.outcome("b1", "taken"));

        assertThat(taken)
                .containsExactly(
                        "p/missed/b1 {\"missed\":5}",
                        "p/missed/b2 {\"missed\":0,\"uncounted\":true}",
                        "p/outcomes/b1 \"taken\"",
                        "p/outcomes/b1 \"taken\"");
    }

    @Test
    void aDeletionIsMadeAfterwards() throws Exception {
        repeat(1, () -> broker.delete("readings/gone"));
        mostBytes = Integer.MAX_VALUE;
        repeat(3, broker::repeatRefused);

        assertThat(taken).containsExactly("p/readings/gone ");
    }

    @Test
    void theDevicesOfABuildingThatCannotBeSeenHaveAnUnknownHealthUntilItCan() throws Exception {
        byte[] rows = "{'rows':[{'name':'h/d','health':'ok','tuples':[],'holds':[],'standing':[]}],'missing':[]}"
                .replace('\'', '"')
                .getBytes(UTF_8);
        HttpServer api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        api.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, rows.length);
            exchange.getResponseBody().write(rows);
            exchange.close();
        });
        api.start();
        try {
            URI address = URI.create("http://127.0.0.1:" + api.getAddress().getPort());
            Readings readings = new Readings("h", new RouseClient(List.of(address), "token"), broker);
            mostBytes = Integer.MAX_VALUE;
            repeat(1, () -> readings.look(1, Map.of()));
            repeat(2 * Readings.MOST_BLIND_LOOKS, readings::cannotLook);
            repeat(1, () -> readings.look(1, Map.of()));
        } finally {
            api.stop(0);
        }

        assertThat(taken).map(message -> message.split("\"", -1)[3]).containsExactly("ok", "unknown", "ok");
    }

    private static Map<String, OpenAlarm> alarms(int count) {
        Map<String, OpenAlarm> open = new TreeMap<>();
        for (int alarm = 0; alarm < count; alarm++) {
            open.put("a" + alarm, new OpenAlarm(null, "b1", "silent", "b1/d" + alarm, "it is silent", null, 1));
        }
        return open;
    }

    /** Waits each time until all that it has published is answered. */
    private void repeat(int times, Runnable step) throws Exception {
        for (int time = 0; time < times; time++) {
            step.run();
            broker.awaitFates();
        }
    }

    private void serve() {
        try (Socket link = server.accept()) {
            link.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(link.getInputStream());
            for (int kind = in.read(); kind >= 0; kind = in.read()) {
                byte[] packet = in.readNBytes(length(in));
                if (kind >> 4 == 1) {
                    link.getOutputStream().write(CONNACK);
                } else if (kind >> 4 == 3) {
                    link.getOutputStream().write(answer(packet));
                }
            }
        } catch (IOException broken) {
            taken.add(broken.toString());
        }
    }

    /** A publication has the topic's length and the topic, the packet's id, no properties, and the payload. */
    private byte[] answer(byte[] packet) {
        int id = 2 + packet[1];
        String topic = new String(packet, 2, packet[1], UTF_8);
        boolean takes = packet.length <= mostBytes;
        if (takes) {
            taken.add(topic + " " + new String(packet, id + 3, packet.length - id - 3, UTF_8));
        }
        return new byte[] {0x40, 3, packet[id], packet[id + 1], takes ? 0 : NOT_AUTHORIZED};
    }

    private static int length(DataInputStream in) throws IOException {
        int digit = in.readUnsignedByte();
        return digit < 128 ? digit : digit - 128 + 128 * length(in);
    }
}
