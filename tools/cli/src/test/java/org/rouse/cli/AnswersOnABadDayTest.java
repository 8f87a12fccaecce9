package org.rouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.cli.CommandLineTest.Ran;

/** What commands print and exit with, against a server whose answers each test lays out in order. */
@Timeout(120)
class AnswersOnABadDayTest {
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final Queue<String> bodies = new ConcurrentLinkedQueue<>();
    private HttpServer server;

    private record Reply(int status, String json) {}

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                Reply reply = replies.remove();
                byte[] body = reply.json.getBytes(UTF_8);
                exchange.sendResponseHeaders(reply.status, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void aCommitWhoseKeyIsForgottenDuringTheWaitIsStillReportedAsCommitted() {
        reply(200, """
                {"outcome": "committed", "txn": "b1.1.1", "building": "b1", "parts": [{"device": "b1/fan", "state": "pending"}]}""");
        reply(404, """
                {"error": "not_found", "message": "it is safe to send again"}""");

        Ran ran = rouse("put", "b1/fan", "(\"speed\", 1)", "--wait");

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.out()).contains("b1.1.1", "pending").containsIgnoringCase("committed");
        assertThat(ran.out() + ran.err()).doesNotContain("safe to send again");
    }

    @ParameterizedTest
    @ValueSource(strings = {"dropped", "superseded"})
    void aWaitEndsOnAPartThatWillNeverBeAppliedAndFails(String state) {
        String answer = """
                {"outcome": "committed", "txn": "b1.1.1", "building": "b1", "parts": [{"device": "b1/fan", "state": "pending"}]}""";
        reply(200, answer);
        reply(200, answer.replace("pending", state));

        Ran ran = rouse("put", "b1/fan", "(\"speed\", 1)", "--wait");

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.out()).contains("b1/fan is " + state);
        assertThat(ran.err()).doesNotContain("the last that was heard");
    }

    @Test
    void everyHoldIsReleasedWhateverItsPointIsCalledAndWhicheverReleaseIsTurnedAway() {
        reply(200, """
                {"total": 2, "more": false, "missing": [], "rows": [
                  {"device": "b1/fan", "point": "speed", "value": 1, "priority": "safety", "owner": "client"},
                  {"device": "b1/valve", "point": "2\\" pipe", "value": 1, "priority": "normal", "owner": "client"}]}""");
        reply(403, """
                {"error": "forbidden", "message": "this needs a safety token"}""");
        reply(200, """
                {"outcome": "committed", "txn": "b1.1.1", "building": "b1", "parts": []}""");

        Ran ran = rouse("holds", "--release", "client");

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.out()).contains("Released 1 of the 2 holds");
        assertThat(bodies).last().asString().contains("2\\\\\\\" pipe");
    }

    @Test
    void aSettingWithNoAnswerGivesTheKeyWithWhichToAskAgain() {
        reply(503, "{\"error\": \"unavailable\", \"message\": \"the leader changed\"}");
        reply(200, "{\"outcome\": \"committed\", \"txn\": \"b1.1.1\", \"building\": \"b1\"}");

        String said =
                rouse("set", "b1/cooling", "21", "--why=w", "--patience=0").err();
        assertThat(said).contains("--key ");
        String key = said.substring(said.indexOf("--key ") + 6).strip();

        assertThat(rouse("set", "b1/cooling", "21", "--why=w", "--key", key).code())
                .isZero();
        assertThat(bodies).hasSize(2).allMatch(body -> body.contains(key));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWatchOfSomeOutcomesFailsJustIfItHasMissedAny(boolean misses) {
        reply(
                200,
                (misses ? "event: missed\ndata: {\"building\": \"b1\", \"missed\": 3}\n\n" : "")
                        + "event: outcome\ndata: {\"outcome\": \"committed\", \"key\": \"k\", \"building\": \"b1\"}\nid: b1:9\n\n");

        assertThat(rouse("watch", "b1", "--count=1").code()).isEqualTo(misses ? 1 : 0);
    }

    @Test
    void aBuildingWithoutALeaderIsAFailureAndNoBadInput() {
        reply(200, """
                {"total": 0, "more": false, "missing": ["b1"], "rows": []}""");

        Ran ran = rouse("status", "--devices");

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.err()).contains("no leader of b1");
    }

    @Test
    void aRevocationThatFailsNamesItsShardsThoughTheLastServerKnowsNothing() {
        reply(503, "{\"error\": \"unavailable\", \"message\": \"it may not hold yet in b2\"}");
        reply(503, "{\"error\": \"unavailable\", \"message\": \"the catalog has no leader\"}");
        String url = "http://localhost:" + server.getAddress().getPort();

        Ran ran = CommandLineTest.rouse(
                "token", "revoke", "leaver", "--patience=0", "--token=any", "--server=" + url + "," + url);

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.err()).contains("may not hold yet in b2");
    }

    @Test
    void aRemovalThatAnEarlierTryMayHaveMadeIsNoBadInput() {
        reply(503, "{\"error\": \"unavailable\", \"message\": \"the leader changed\"}");
        reply(400, "{\"error\": \"invalid\", \"message\": \"it is not one of the coordinators\"}");

        Ran ran = rouse("member", "remove", "coordinator-4", "--patience=60");

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.err()).contains("may have made the change");
    }

    @Test
    void aKeyThatTheLocaleHasGarbledIsNotSent() {
        reply(200, "{\"outcome\": \"committed\", \"txn\": \"b1.1.1\", \"building\": \"b1\"}");

        Ran ran = rouse("put", "b1/doses", "(1)", "--key", "M\uFFFD\uFFFDller");

        assertThat(ran.code()).isEqualTo(2);
        assertThat(ran.err()).contains("locale");
        assertThat(bodies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"alarms", "status"})
    void aCoordinatorThatKnowsNothingDoesNotSayThatAllIsWell(String command) {
        reply(200, "{\"node\": \"coordinator-1\", \"site_version\": 0, \"coordinators\": [], \"buildings\": []}");

        Ran ran = rouse(command);

        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.out() + ran.err()).contains("knows of no site").doesNotContain("rouse apply");
    }

    @ParameterizedTest
    @ValueSource(strings = {"alarms", "status"})
    void aBuildingWithoutALeaderMakesTheListingFail(String command) {
        reply(200, """
                {"node": "coordinator-1", "catalog_leader": "coordinator-1", "coordinators": [], "buildings": [
                  {"name": "b1", "members": [], "alarms": []}]}""");

        assertThat(rouse(command).code()).isEqualTo(1);
    }

    @Test
    void twoPartsThatWaitOnOneBagAreTwoAlarms() {
        replyWithAlarms("its part of b1.1.1", "its part of b1.1.2");

        assertThat(rouse("alarms").out()).contains("b1.1.1", "b1.1.2");
    }

    @Test
    void jsonHasNoCharacterThatATerminalWouldObey() {
        replyWithAlarms("a\u009b2J");

        assertThat(rouse("alarms", "--json").out()).contains("a\\u009b2J");
    }

    private void replyWithAlarms(String... texts) {
        List<String> alarms = new ArrayList<>();
        for (String text : texts) {
            alarms.add("{\"kind\": \"waiting\", \"subject\": \"b1/fan\", \"count\": 1, \"text\": \"" + text + "\"}");
        }
        reply(200, """
                {"node": "coordinator-1", "catalog_leader": "coordinator-1", "coordinators": [], "buildings": [
                  {"name": "b1", "members": [], "leader": "coordinator-1", "alarms": %s}]}""".formatted(alarms));
    }

    private void reply(int status, String json) {
        replies.add(new Reply(status, json));
    }

    private Ran rouse(String... arguments) {
        List<String> all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of(
                "--token=any",
                "--server=http://localhost:" + server.getAddress().getPort()));
        return CommandLineTest.rouse(all.toArray());
    }
}
