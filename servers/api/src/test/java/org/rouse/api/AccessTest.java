package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.ScopedRole;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.network.Credentials;

class AccessTest extends ApiFixture {
    @Test
    void aViewerEverywhereReadsUnitsWhateverOtherRolesItHas() throws Exception {
        cluster.tokens.put(
                "night-secret",
                new TokenGrant(
                        "night", List.of(ScopedRole.parse("viewer"), ScopedRole.parse("operator@b1")), null, false));

        var answer = send("night", "GET", "/v1/unit?device=b1/fan", "");
        cluster.asked
                .take()
                .answer(ShardReply.newBuilder().setMended(Mended.newBuilder().setReplacements(2)));

        assertThat(answer.get().body()).containsPattern("\"unit\": ?3");
    }

    @Test
    void everyDescribedOperationNeedsTheRoleThatItNames() throws Exception {
        JsonNode paths =
                new YAMLMapper().readTree(get("/openapi.yaml").get().body()).get("paths");
        int guarded = 0;
        for (Map.Entry<String, JsonNode> path : paths.properties()) {
            for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
                String summary = operation.getValue().path("summary").asText();
                if (summary.isEmpty() || operation.getValue().has("security")) {
                    continue;
                }
                String method = operation.getKey().toUpperCase(Locale.ROOT);
                String address = path.getKey().replaceAll("\\{\\w+}", "1");
                assertThat(send("nobody", method, address, "").get().statusCode())
                        .as(address)
                        .isEqualTo(401);
                if (summary.contains("Needs the role")) {
                    String lower = summary.contains("admin") ? "operator" : "viewer";
                    assertThat(send(lower, method, address, "").get().statusCode())
                            .as(address)
                            .isEqualTo(403);
                }
                guarded++;
            }
        }
        assertThat(guarded).isEqualTo(59);
        assertThat(cluster.asked).isEmpty();
    }

    @Test
    void onlyHealthAndTheDescriptionAreOpenToAll() throws Exception {
        for (String path : List.of("/health/live", "/health/ready", "/openapi.yaml", "/v1/status")) {
            var response =
                    HTTP.send(HttpRequest.newBuilder(server.url().resolve(path)).build(), BodyHandlers.ofString());
            assertThat(response.statusCode()).isEqualTo(path.startsWith("/v1") ? 401 : 200);
        }
    }

    @Test
    void safetyIsOnlyForTokensThatWereGrantedIt() throws Exception {
        String urgent = PUT.replace("{", "{\"priority\": \"safety\", ");
        assertThat(post(urgent).get().statusCode()).isEqualTo(403);
        assertThat(cluster.asked).isEmpty();

        var granted = send("admin", "POST", "/v1/transactions", urgent);
        cluster.asked.take().decide(Outcome.COMMITTED);
        assertThat(granted.get().statusCode()).isEqualTo(200);
    }

    @Test
    void aTokenWorksFromItsCreationToItsRevocation() {
        RouseClient admin = client("admin");
        var token = admin.createToken("panel", "viewer", false);
        String secret = Objects.requireNonNull(token.secret());
        RouseClient panel = new RouseClient(List.of(server.url()), secret);
        assertThat(panel.status().node()).isEqualTo("coordinator-1");
        assertThat(token.toString()).doesNotContain(secret);
        assertThat(admin.tokens()).hasSize(4).allMatch(listed -> listed.secret() == null);

        admin.revokeToken("panel");
        assertThatThrownBy(panel::status).isInstanceOf(RejectedException.class).hasMessageContaining("revoked");
    }

    @Test
    void aTokenIsRevokedByTheSpellingThatMadeIt() {
        String decomposed = "tu\u0308r";
        RouseClient admin = client("admin");
        admin.createToken(decomposed, "viewer", false);
        cluster.tokens.put("earlier-secret", new TokenGrant(decomposed, TokenGrant.Role.VIEWER, false));

        admin.revokeToken(decomposed);
        assertThat(cluster.tokens).hasSize(4).doesNotContainKey("earlier-secret");
        admin.revokeToken(decomposed);
        assertThat(cluster.tokens).hasSize(3);
    }

    @Test
    void aBodyPastTheLimitIsRefusedWhetherOrNotItsLengthIsDeclared() throws Exception {
        byte[] large = new byte[ApiLimits.BODY_BYTES + 1];
        for (var body : List.of(
                BodyPublishers.ofByteArray(large),
                BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(large)))) {
            var response =
                    HTTP.send(request("operator", "/v1/transactions").POST(body).build(), BodyHandlers.ofString());
            assertThat(response.statusCode()).isEqualTo(413);
        }
    }

    @Test
    void aSiteThatTheHeapCouldNotReadIsRefusedUnread() throws Exception {
        server = start(cluster, false, new ApiLimits(1_000, 100, 1, 100, 1 << 26, 100));
        var response = send("admin", "PUT", "/v1/site", "{\"why\": \"" + "x".repeat(100) + "\"}")
                .get();

        assertThat(response.statusCode()).isEqualTo(413);
        assertThat(ApiLimits.DEFAULT.siteBytes())
                .isLessThanOrEqualTo((int) (Runtime.getRuntime().maxMemory() / 32));
    }

    @Test
    void aBodyOfVeryManyValuesIsRefusedBeforeItFillsTheHeap() throws Exception {
        var response = send("admin", "PUT", "/v1/site", "{\"files\": [" + "{},".repeat(200_000) + "{}]}")
                .get();

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("within the limits");
    }

    @Test
    void aTokenPastItsRateIsRefusedAndOthersAreNot() throws Exception {
        server = start(cluster, false, new ApiLimits(2, 100, 1, 100, 1 << 26, 1 << 20));
        List<Integer> statuses = new ArrayList<>();
        while (!statuses.contains(429)) {
            statuses.add(get("/v1/status").get().statusCode());
        }
        assertThat(statuses).startsWith(200, 200);
        assertThat(send("admin", "GET", "/v1/status", "").get().statusCode()).isEqualTo(200);
    }

    @Test
    void aFullNodeSaysToAskAgainUntilThereIsRoom() throws Exception {
        server = start(cluster, false, new ApiLimits(1_000, 1, 1, 100, 1 << 26, 1 << 20));
        var first = post(PUT);
        FakeCoordinator.Asked waiting = cluster.asked.take();
        assertThat(post(PUT).get().statusCode()).isEqualTo(503);

        waiting.decide(Outcome.COMMITTED);
        assertThat(first.get().statusCode()).isEqualTo(200);
        assertThat(get("/v1/status").get().statusCode()).isEqualTo(200);
    }

    @Test
    void aFullNodeStillTakesSafetyButNothingElseFromTheSameToken() throws Exception {
        server = start(cluster, false, new ApiLimits(1_000, 1, 1, 100, 1 << 26, 1 << 20));
        var unused = post(PUT);
        cluster.asked.take();
        assertThat(send("admin", "POST", "/v1/transactions", PUT).get().statusCode())
                .isEqualTo(503);

        var urgent = send("admin", "POST", "/v1/transactions", PUT.replace("{", "{\"priority\": \"safety\", "));
        FakeCoordinator.Asked asked = cluster.asked.take();
        asked.decide(Outcome.COMMITTED);
        assertThat(urgent.get().statusCode()).isEqualTo(200);
        assertThat(asked.request().getSubmit().getBy()).isEqualTo("admin");
    }

    @Test
    void largeRequestsThatWaitAreBoundedTogetherAndLeaveRoomForSmallOnes() throws Exception {
        String large = PUT + " ".repeat(ApiLimits.BODY_BYTES - PUT.length());
        List<CompletableFuture<?>> waiting = new ArrayList<>();
        List<FakeCoordinator.Asked> asked = new ArrayList<>();
        while (waiting.size() < ApiLimits.WAITING_BODY_BYTES / ApiLimits.BODY_BYTES) {
            waiting.add(post(large));
            asked.add(cluster.asked.take());
        }
        assertThat(post(large).get().statusCode()).isEqualTo(503);
        var small = post(PUT);
        cluster.asked.take().decide(Outcome.COMMITTED);
        assertThat(small.get().statusCode()).isEqualTo(200);

        asked.get(0).decide(Outcome.COMMITTED);
        waiting.get(0).get();
        var next = post(large);
        cluster.asked.take().decide(Outcome.COMMITTED);
        assertThat(next.get().statusCode()).isEqualTo(200);
    }

    @Test
    void tlsServesOnlyClientsThatTrustThisCluster() throws Exception {
        URI url = start(cluster, true, ApiLimits.DEFAULT).url();
        Credentials.create(scratch.resolve("other"), TokenGrant::hash);
        assertThat(trusting("cluster", url).status().siteVersion()).isEqualTo(1);
        assertThatThrownBy(trusting("other", url)::status)
                .isInstanceOf(NoAnswerException.class)
                .hasMessageContaining("PKIX");
        HttpRequest plain = HttpRequest.newBuilder(URI.create("http://" + url.getAuthority() + "/health/live"))
                .build();
        assertThatThrownBy(() -> HTTP.send(plain, BodyHandlers.ofString())).isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectionsThatHaveSaidNothingCountTowardsTheLimit(boolean tls) throws Exception {
        ApiServer small = start(cluster, tls, new ApiLimits(1_000, 100, 1, 2, 40 << 20, 1 << 20));
        try (Socket first = new Socket();
                Socket second = new Socket()) {
            first.connect(small.address());
            second.connect(small.address());

            assertThatThrownBy(trusting("cluster", small.url())::status).isInstanceOf(NoAnswerException.class);
        }
        RouseClient later = trusting("cluster", small.url()).withPatience(Duration.ofSeconds(50));
        assertThat(later.status().siteVersion()).isEqualTo(1);
    }

    @Test
    void aNodeWhoseConnectionsAreAllTakenStillTakesSafety() throws Exception {
        server = start(cluster, false, new ApiLimits(1_000, 100, 1, 10, 40 << 20, 1 << 20));
        List<Socket> silent = new ArrayList<>();
        try {
            for (int round = 0; round < 5; round++) {
                for (int more = 0; more < 20; more++) {
                    silent.add(new Socket(
                            server.address().getAddress(), server.address().getPort()));
                }
                assertThatThrownBy(post(PUT)::get).hasCauseInstanceOf(IOException.class);

                var urgent = send("admin", "POST", "/v1/transactions", PUT.replace("{", "{\"priority\": \"safety\", "));
                cluster.asked.take().decide(Outcome.COMMITTED);
                assertThat(urgent.get().statusCode()).isEqualTo(200);
            }
            silent.get(10).setSoTimeout(30_000);
            assertThat(silent.get(10).getInputStream().read())
                    .as("a spare one has given way")
                    .isEqualTo(-1);
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void neitherEndSpeaksPlainHttpBeyondLoopback() {
        assertThat(ApiServer.needsTls(new InetSocketAddress(0))).isTrue();
        assertThat(ApiServer.needsTls(ANY_PORT)).isFalse();
        // The constructor refuses by the text alone, and connects to nothing.
        assertThatThrownBy(() -> new RouseClient(List.of(URI.create("http://127.0.0.1.invalid")), "token"))
                .hasMessageContaining("in the clear");
    }

    private RouseClient trusting(String name, URI url) {
        Path authority = Credentials.authorityCertificate(Credentials.clientFolder(scratch.resolve(name)));
        return new RouseClient(List.of(url), "viewer-secret", authority).withPatience(Duration.ZERO);
    }
}
