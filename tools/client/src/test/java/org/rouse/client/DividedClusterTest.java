package org.rouse.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The line between a site and the data centre is down, and the client reaches both. */
@Timeout(60)
class DividedClusterTest {
    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    /** webhook-leaves-its-site-when-the-line-is-down */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyStatusHasTheBuildingsOfBoth(boolean listsTheSiteFirst) throws IOException {
        URI site = serve("null", building("main", false), building("clinic", true));
        URI centre = serve("\"coordinator-1\"", building("main", true), building("clinic", false));
        RouseClient client =
                new RouseClient(listsTheSiteFirst ? List.of(site, centre) : List.of(centre, site), "secret");

        for (int look = 0; look < 3; look++) {
            Status status = client.status();
            assertThat(status.buildings()).hasSize(2).allMatch(building -> building.leader() != null);
            assertThat(OpenAlarm.of(status).values())
                    .as("the alarm for the line")
                    .extracting(OpenAlarm::kind, OpenAlarm::building)
                    .containsExactly(tuple(OpenAlarm.OUT_OF_REACH, "clinic"));
        }
    }

    private static String building(String name, boolean isInReach) {
        return "{\"name\": \"%s\", \"out_of_reach\": %b, \"leader\": %s, \"alarms\": []}"
                .formatted(name, !isInReach, isInReach ? "\"coordinator-1\"" : "null");
    }

    private URI serve(String catalogLeader, String... buildings) throws IOException {
        byte[] status = "{\"catalog_leader\": %s, \"buildings\": [%s]}"
                .formatted(catalogLeader, String.join(", ", buildings))
                .getBytes(UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/status", exchange -> {
            exchange.sendResponseHeaders(200, status.length);
            exchange.getResponseBody().write(status);
            exchange.close();
        });
        server.start();
        servers.add(server);
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
