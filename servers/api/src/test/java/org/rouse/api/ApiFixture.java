package org.rouse.api;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.TokenGrant;
import org.rouse.network.Credentials;
import org.rouse.network.NodeCredentials;

/** A real server on a free loopback port, over a cluster that the test plays. */
@Timeout(60)
abstract class ApiFixture {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    static final String PUT = "{\"key\": \"k1\", \"lines\": \"put b1/log (1)\"}";
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final FakeCoordinator cluster = new FakeCoordinator();
    private final List<ApiServer> started = new ArrayList<>();
    Path scratch;
    NodeCredentials credentials;
    ApiServer server;

    @BeforeEach
    void startServer(@TempDir Path folder) throws IOException {
        scratch = folder;
        credentials = NodeCredentials.load(
                Credentials.create(folder.resolve("cluster"), TokenGrant::hash).issueCoordinator(1, List.of()));
        server = start(cluster, false, ApiLimits.DEFAULT);
    }

    @AfterEach
    void stopServers() throws IOException {
        for (ApiServer each : started) {
            each.close();
        }
    }

    ApiServer start(FakeCoordinator over, boolean tls, ApiLimits limits) throws IOException {
        ApiServer another = ApiServer.start(over, ANY_PORT, credentials, tls, limits);
        started.add(another);
        return another;
    }

    RouseClient client(String role) {
        return new RouseClient(List.of(server.url()), role + "-secret");
    }

    HttpRequest.Builder request(String role, String path) {
        return HttpRequest.newBuilder(server.url().resolve(path)).header("Authorization", "Bearer " + role + "-secret");
    }

    CompletableFuture<HttpResponse<String>> send(String role, String method, String path, String body) {
        return HTTP.sendAsync(
                request(role, path)
                        .method(method, BodyPublishers.ofString(body))
                        .build(),
                BodyHandlers.ofString());
    }

    CompletableFuture<HttpResponse<String>> post(String body) {
        return send("operator", "POST", "/v1/transactions", body);
    }

    CompletableFuture<HttpResponse<String>> get(String path) {
        return send("viewer", "GET", path, "");
    }
}
