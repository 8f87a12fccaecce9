package org.rouse.exporter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.bacnet.link.UdpNetwork;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import org.rouse.exporter.FrontEndWrites.Fate;
import org.rouse.platform.VirtualClock;
import org.rouse.site.UdpAddress;

/** The BACnet server as a client of a pretend coordinator. */
@Timeout(60)
class BacnetExporterTest {
    private static final Transaction WRITE =
            new Transaction("k", "hold h/d (\"open\", 80) for 600000ms as client:bacnet:10.0.0.5:8");

    private final HttpServer api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final RouseClient cluster = new RouseClient(
            List.of(URI.create("http://127.0.0.1:" + api.getAddress().getPort())), "token");
    private final VirtualClock clock = new VirtualClock(0);
    private final BlockingQueue<String> logged = new LinkedBlockingQueue<>();
    private final List<String> posted = new CopyOnWriteArrayList<>();
    private volatile String points = "device,point,role,type\\nh/d,open,actuator,number";
    private volatile String failingPath = "nothing";
    private volatile boolean writeCameFirst;
    private Thread running = new Thread(() -> {});

    BacnetExporterTest() throws IOException {
        api.createContext("/", this::answer);
        api.start();
    }

    @AfterEach
    void stop() throws InterruptedException {
        stopTheServer();
        api.stop(0);
    }

    @Test
    void aServerThatCannotReachTheCatalogStartsWithThePointsThatItLastHad(@TempDir Path folder)
            throws InterruptedException {
        start(folder);
        awaitLog("is online");
        stopTheServer();
        failingPath = "/points";

        start(folder);

        assertThat(awaitLog("BACnet device 9 is")).contains("online");
    }

    @Test
    void theSiteIsReadAgainAfterAnOutageThoughItHasTheSameNumber(@TempDir Path folder) throws InterruptedException {
        start(folder);
        assertThat(awaitLog("Version 2")).contains("3 objects");
        failingPath = "/v1/";
        awaitLog("without the cluster");
        points = "device,point,role,type";

        failingPath = "nothing";

        assertThat(awaitLog("Version 2")).contains("0 objects");
    }

    @Test
    void aWriteIsNotSentOnceAnotherSiteIsInForce() {
        List<Fate> fates = new ArrayList<>();
        new ClusterWrites(cluster, clock, Runnable::run, logged::add, () -> 1, version -> false, device -> true)
                .submit(WRITE, "why", 5_000_000, fates::add);
        clock.advance(1);

        assertThat(fates).containsExactly(Fate.NOT_COMMITTED);
        assertThat(posted).isEmpty();
    }

    @Test
    void aWriteIsNotSentThoughTheServerHasCaughtUpWithTheSiteSinceItWasAdmitted() {
        List<Fate> fates = new ArrayList<>();
        long[] shown = {1};

        new ClusterWrites(
                        cluster,
                        clock,
                        clock::execute,
                        logged::add,
                        () -> shown[0],
                        version -> version == 2,
                        device -> true)
                .submit(WRITE, "why", 5_000_000, fates::add);
        shown[0] = 2;
        clock.advance(1);

        assertThat(fates).containsExactly(Fate.NOT_COMMITTED);
        assertThat(posted).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteIsSettledBySpendingItsKeyAndIsSentAgainOnlyIfItHasArrived(boolean hasArrived) {
        writeCameFirst = hasArrived;
        new ClusterWrites(cluster, clock, Runnable::run, line -> {}, () -> 1, version -> true, device -> true)
                .settle(WRITE, () -> logged.add("settled"));
        clock.advance(1);

        assertThat(logged).containsExactly("settled");
        assertThat(posted).hasSize(hasArrived ? 2 : 1).allMatch(body -> body.contains("\"k\""));
        assertThat(posted.get(0)).contains("rd h/d (\\\"open\\\", _)");
    }

    private void start(Path folder) {
        VirtualClock loop = new VirtualClock(0);
        UdpNetwork nowhere = new UdpNetwork() {
            @Override
            public void send(UdpAddress to, byte[] datagram) {}

            @Override
            public void listen(BiConsumer<UdpAddress, byte[]> receiver) {}
        };
        BacnetExporter exporter = new BacnetExporter(
                cluster,
                new BacnetExporter.Choices(9, Set.of(), Set.of(), folder.resolve("objects.csv")),
                new BacnetNode(nowhere, loop, new BacnetNode.Broadcasts(null, null)),
                loop,
                Runnable::run,
                logged::add);
        running = new Thread(new FutureTask<>(() -> {
            exporter.run();
            return exporter;
        }));
        running.start();
    }

    private void stopTheServer() throws InterruptedException {
        running.interrupt();
        running.join();
    }

    private String awaitLog(String part) throws InterruptedException {
        String line = logged.take();
        return line.contains(part) ? line : awaitLog(part);
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        int status = path.contains(failingPath) ? 503 : writeCameFirst && request.contains("rd h/d") ? 409 : 200;
        if (!request.isEmpty()) {
            posted.add(request);
        }
        String json = status != 200
                ? "{'error':'no','message':'no'}"
                : path.endsWith("/points")
                        ? "{'files':{'points.csv':'" + points + "'}}"
                        : request.isEmpty()
                                ? "{'node':'c1','site_version':2,'catalog_leader':'c1','coordinators':[],'rooms':[],'buildings':[]}"
                                : "{'outcome':'committed'}";
        byte[] body = json.replace('\'', '"').getBytes(UTF_8);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
