package org.rouse.cli.watching;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.client.OpenAlarm;
import org.rouse.client.Status;

@Timeout(60)
class WebhookTest {
    private static final Map<String, OpenAlarm> SILENT =
            Map.of("silent b1/fan", new OpenAlarm(null, "b1", "silent", "b1/fan", "", null, 1));

    private final List<String> bodies = new CopyOnWriteArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private volatile int status = 204;
    private volatile boolean stalls;
    private volatile Predicate<String> refuses = body -> false;
    private volatile Runnable whileAnswering = () -> {};
    private volatile String route = "";
    private volatile Webhook webhook;

    WebhookTest() throws IOException {
        server.createContext("/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            if (refuses.test(body)) {
                exchange.sendResponseHeaders(413, -1);
                exchange.close();
                return;
            }
            bodies.add(body);
            whileAnswering.run();
            boolean stalling = stalls;
            exchange.sendResponseHeaders(stalling ? 200 : status, stalling ? 10 : -1);
            exchange.getResponseBody().flush();
            if (!stalling) {
                exchange.close();
            }
        });
        server.start();
        webhook = webhook(Duration.ofSeconds(30));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aWebhookHearsOfAnAlarmOnceItAcceptsAndAgainOnlyWhenItHasReallyCleared() throws Exception {
        status = 503;
        assertThatThrownBy(() -> tell(SILENT)).hasMessageContaining("503");
        status = 204;
        tell(SILENT);
        tell(SILENT);
        tell(Map.of());

        assertThat(bodies).hasSize(3);
        assertThat(bodies.get(1)).contains("b1/fan", "\"cleared\":[]");
        assertThat(bodies.get(2)).contains("b1/fan", "\"opened\":[]");
    }

    @Test
    void aPostWhoseAnswerStallsIsMadeAgainEvenIfItsAlarmHasClearedMeanwhile() throws Exception {
        webhook = webhook(Duration.ofSeconds(3));
        stalls = true;
        assertThatThrownBy(() -> tell(SILENT)).hasMessageContaining("did not finish");
        stalls = false;
        tell(Map.of());
        tell(Map.of());

        assertThat(bodies).hasSize(3);
        assertThat(bodies.get(1)).contains("b1/fan", "\"cleared\":[]");
        assertThat(bodies.get(2)).contains("b1/fan", "\"opened\":[]");
    }

    @Test
    void anAlarmThatComesAndGoesWhileAPostIsUnderWayIsPostedAfterIt() throws Exception {
        whileAnswering = () -> {
            webhook.saw(Map.of("fault b1/pump", new OpenAlarm(null, "b1", "fault", "b1/pump", "", null, 1)));
            webhook.saw(SILENT);
        };
        tell(SILENT);
        whileAnswering = () -> {};
        tell(SILENT);

        assertThat(bodies).hasSize(2).last().asString().contains("b1/pump");
    }

    @Test
    void aClusterThatDoesNotAnswerIsOneAlarmAndClearsNoOther() throws Exception {
        tell(SILENT);
        for (int look = 0; look < 2; look++) {
            webhook.sawNothing("no coordinator answered", Instant.ofEpochSecond(look));
            webhook.post();
        }
        tell(SILENT);

        assertThat(bodies).hasSize(3);
        assertThat(bodies.get(1)).contains("cluster-down", "\"id\":\"cluster\"", "\"cleared\":[]");
        assertThat(bodies.get(2)).contains("cluster-down", "\"opened\":[]").doesNotContain("b1/fan");
    }

    @Test
    void anAlarmThatOpensAgainIsPostedThoughItsClearingGotNoAnswer() throws Exception {
        tell(SILENT);
        status = 504;
        assertThatThrownBy(() -> tell(Map.of())).hasMessageContaining("504");
        status = 204;
        tell(SILENT);

        assertThat(bodies).hasSize(3).last().asString().contains("b1/fan", "\"cleared\":[]");
    }

    @Test
    void anAlarmThatIsRaisedAgainIsPostedAgain() throws Exception {
        for (int count : new int[] {1, 2, 2}) {
            tell(Map.of("b1:1", new OpenAlarm("b1:1", "b1", "raised", "call", "staff call", null, count)));
        }

        assertThat(bodies).hasSize(2).last().asString().contains("\"count\":2");
    }

    @Test
    void anAcknowledgedAlarmWhoseCauseLastsIsPostedAsAcknowledgedAndNeitherOpensNorClears() throws Exception {
        tell(Map.of("b1:1", new OpenAlarm("b1:1", "b1", "raised", "warm", "too warm", null, 1)));
        for (int count = 1; count <= 2; count++) {
            tell(Map.of(
                    "b1:1",
                    new OpenAlarm(
                            "b1:1",
                            "b1",
                            "raised",
                            "warm",
                            "too warm",
                            null,
                            count,
                            false,
                            true,
                            false,
                            true,
                            "ann",
                            "now",
                            "high",
                            "default",
                            null,
                            null,
                            null,
                            null,
                            List.of())));
        }
        assertThat(bodies)
                .hasSize(2)
                .last()
                .asString()
                .contains("\"opened\":[]", "\"cleared\":[]", "\"acknowledged_by\":\"ann\"");

        tell(Map.of("b1:1", new OpenAlarm("b1:1", "b1", "raised", "warm", "too warm", null, 3)));
        assertThat(bodies).hasSize(3).last().asString().contains("\"acknowledged\":[]", "\"cleared\":[]");
    }

    @Test
    void anAcknowledgedAlarmCallsNobodyWhenItIsRenamed() throws Exception {
        for (String rule : List.of("warm", "hot")) {
            tell(Map.of(
                    "b1:1",
                    new OpenAlarm(
                            "b1:1",
                            "b1",
                            "raised",
                            rule,
                            "too warm",
                            null,
                            1,
                            false,
                            true,
                            false,
                            true,
                            "ann",
                            null,
                            "high",
                            "default",
                            null,
                            null,
                            null,
                            null,
                            List.of())));
        }

        assertThat(bodies).hasSize(1);
    }

    @Test
    void anAlarmWhosePostFailedIsNotKeptBackByOthersThatKeepComing() throws Exception {
        refuses = body -> true;
        assertThatThrownBy(() -> tell(SILENT)).hasMessageContaining("413");
        refuses = body -> false;
        Map<String, OpenAlarm> open = new TreeMap<>(SILENT);
        whileAnswering = () -> {
            open.put(
                    "b1:1",
                    new OpenAlarm("b1:1", "b1", "raised", "door", "open", null, Math.min(9, 2 + bodies.size())));
            webhook.saw(new TreeMap<>(open));
        };
        open.put("b1:1", new OpenAlarm("b1:1", "b1", "raised", "door", "open", null, 1));
        tell(new TreeMap<>(open));

        assertThat(bodies.subList(0, 2)).anyMatch(body -> body.contains("b1/fan"));
    }

    @Test
    void anotherAlarmUnderTheSameIdIsPosted() throws Exception {
        for (String text : List.of("staff call", "gas leak")) {
            tell(Map.of("b1:1", new OpenAlarm("b1:1", "b1", "raised", "call", text, null, 1)));
        }

        assertThat(bodies).hasSize(2).last().asString().contains("gas leak");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherALongBacklogNorOneAlarmThatTheReceiverRefusesKeepsBackTheOthers(boolean refusesOne) throws Exception {
        refuses = body -> refusesOne ? body.contains("room 0.") : body.length() > 8_000;
        Map<String, OpenAlarm> backlog = new TreeMap<>();
        for (int room = 0; room < 300; room++) {
            backlog.put("b1:" + room, new OpenAlarm("b1:" + room, "b1", "raised", "r", "room " + room + ".", null, 1));
        }
        webhook.saw(backlog);

        int failures = 0;
        for (int look = 0; look < 40; look++) {
            try {
                tell(SILENT);
            } catch (IOException refused) {
                failures++;
            }
        }

        assertThat(failures).isPositive();
        assertThat(bodies.get(0)).contains("b1/fan");
        String all = String.join("", bodies);
        for (int room = refusesOne ? 1 : 0; room < 300; room++) {
            assertThat(all.split("room " + room + "\\.", -1))
                    .as("what lies around the opening and clearing of room " + room)
                    .hasSize(3);
        }
    }

    @Test
    void anAlarmCallsAgainWhenItEscalatesOrLeavesTheShelfButNotForANewReadingOrWhileShelved() throws Exception {
        Status.Shelving shelf = new Status.Shelving("1", "limit", "warm:b1/t", "ann", "defrosting", null);
        for (OpenAlarm alarm : List.of(
                warm(1, "t1", true, null, null),
                warm(2, "t1", true, null, null),
                warm(2, "t1", true, "on-call", null),
                warm(2, "t1", false, "on-call", null),
                warm(2, "t1", false, "on-call", shelf),
                warm(3, "t2", true, "on-call", shelf),
                warm(3, "t2", true, "on-call", null))) {
            tell(Map.of("b1:1", alarm));
        }
        assertThat(lists()).containsExactly("opened", "opened", "returned", "shelved", "opened");
    }

    @Test
    void anAlarmCallsAgainForEachRouteThatItEscalatesTo() throws Exception {
        for (String second : List.of("on-call", "on-call", "manager")) {
            tell(Map.of("b1:1", warm(1, "t1", true, second, null)));
        }

        assertThat(lists()).containsExactly("opened", "opened");
    }

    @Test
    void anAlarmThatLeavesTheRouteIsNotClearedUntilItClosesAndCallsAgainOnlyWhenItIsBack() throws Exception {
        route = "on-call";
        for (OpenAlarm alarm : List.of(
                warm(1, "t1", true, null, null),
                warm(1, "t1", true, "on-call", null),
                warm(2, "t2", true, null, null),
                warm(2, "t2", true, "on-call", null),
                warm(2, "t2", false, null, null))) {
            tell(Map.of("b1:1", alarm));
        }
        tell(Map.of());

        assertThat(lists()).containsExactly("opened", "opened", "returned", "cleared");
    }

    @Test
    void whateverAPostWithoutAnAnswerMayHaveToldIsPutRight() throws Exception {
        Status.Shelving shelf = new Status.Shelving("1", "limit", "warm:b1/t", "ann", "defrosting", null);
        Map<String, Map<String, OpenAlarm>> looks = Map.of(
                "opened", Map.of("b1:1", warm(1, "t1", true, null, null)),
                "returned", Map.of("b1:1", warm(1, "t1", false, null, null)),
                "shelved", Map.of("b1:1", warm(1, "t1", true, null, shelf)),
                "cleared", Map.of());
        for (String story : List.of(
                "opened shelved opened",
                "opened returned opened",
                "cleared opened shelved",
                "opened cleared shelved",
                "opened shelved cleared")) {
            String[] states = story.split(" ", -1);
            webhook = webhook(Duration.ofSeconds(30));
            tell(requireNonNull(looks.get(states[0])));
            status = 504;
            assertThatThrownBy(() -> tell(requireNonNull(looks.get(states[1])))).hasMessageContaining("504");
            status = 204;
            tell(requireNonNull(looks.get(states[2])));

            assertThat(lists()).as(story).endsWith(states[2]);
        }
    }

    @Test
    void anotherRoutesAlarmIsNeverPosted() throws Exception {
        route = "on-call";
        tell(Map.of("b1:1", warm(1, "t1", true, null, null)));
        tell(Map.of("b1:1", warm(1, "t1", false, null, null)));
        tell(Map.of());

        assertThat(bodies).isEmpty();
    }

    @Test
    void theMostUrgentAlarmIsInTheFirstPost() throws Exception {
        Map<String, OpenAlarm> open = new LinkedHashMap<>();
        for (int filter = 0; filter < 250; filter++) {
            open.put(
                    "b1:" + filter,
                    new OpenAlarm(
                            "b1:" + filter,
                            "b1",
                            "raised",
                            "filter-" + filter,
                            "",
                            null,
                            1,
                            false,
                            true,
                            false,
                            false,
                            null,
                            null,
                            "low",
                            null,
                            null,
                            null,
                            null,
                            null,
                            List.of()));
        }
        open.put("b2:1", new OpenAlarm("b2:1", "b2", "raised", "fire", "", null, 1));

        tell(open);

        assertThat(bodies).hasSize(3);
        assertThat(bodies.get(0).contains("fire"))
                .as("the fire is in the first post")
                .isTrue();
    }

    /** The list that each post has an alarm in. */
    private List<String> lists() {
        return bodies.stream()
                .map(body -> body.replaceAll(".*\"(\\w+)\":\\[\\{.*", "$1"))
                .toList();
    }

    private static OpenAlarm warm(
            int count,
            String raisedAt,
            boolean active,
            @Nullable String escalatedTo,
            Status.@Nullable Shelving shelved) {
        return new OpenAlarm(
                "b1:1",
                "b1",
                "limit",
                "warm:b1/t",
                "",
                null,
                count,
                false,
                active,
                false,
                false,
                null,
                null,
                "high",
                "pharmacy",
                escalatedTo,
                null,
                raisedAt,
                shelved,
                List.of());
    }

    private Webhook webhook(Duration patience) {
        return new Webhook(
                new WebhookReceiver("http://127.0.0.1:" + server.getAddress().getPort() + "/", patience),
                alarm -> route.isEmpty() || alarm.takes(route));
    }

    private void tell(Map<String, OpenAlarm> seen) throws IOException, InterruptedException {
        webhook.saw(seen);
        webhook.post();
    }
}
