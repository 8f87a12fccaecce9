package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.api.FakeCoordinator.Asked;
import org.rouse.client.Transaction;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.RuleText;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class TransactionRoutesTest extends ApiFixture {
    private static final BigDecimal EXACT = new BigDecimal("12345678901234567890.123456789012345678");
    private static final Entry ENTRY =
            new Entry(Long.MIN_VALUE, Tuple.of(Value.of("a\"\n€"), Value.of(EXACT), Value.of(7), Value.of(true)));

    @Test
    void aSafetyTransactionPassesLongOnesThatWaitToBeParsed() throws Exception {
        String sums = ("put b1/log (1" + "+1".repeat(100) + ")\n").repeat(1_000);
        int flood = 60;
        for (int number = 0; number < flood; number++) {
            var unused = send("operator", "POST", "/v1/transactions?key=long" + number, sums);
        }
        cluster.asked.take();

        var unused = send("admin", "POST", "/v1/transactions?key=urgent&priority=safety", "put b1/log (1)");
        int before = 0;
        while (!cluster.asked.take().request().getSubmit().getKey().equals("urgent")) {
            before++;
        }

        assertThat(before).isLessThan(flood / 2);
    }

    @Test
    void aLargeAnswerStaysAtItsLeaderUntilThereIsRoomForIt() throws Exception {
        var answer = send("operator", "POST", "/v1/transactions?key=large", "rd b1/log (_)");
        Asked first = cluster.asked.take();
        assertThat(first.request().getMostBytes()).isBetween(1, 100_000);

        first.answer(ShardReply.newBuilder().setNeedsBytes(1_000_000));
        Asked second = cluster.asked.take();
        second.decide(Outcome.COMMITTED);

        assertThat(second.request())
                .isEqualTo(first.request().toBuilder().setMostBytes(1_000_000).build());
        assertThat(answer.get().body()).contains("committed");
    }

    @ParameterizedTest
    @CsvSource({"safety, 409", "normal, 200", "comfort, 200"})
    void aKeyThatHeldAtALowerPriorityDoesNotPassForAMoreUrgentHold(String priority, int status) throws Exception {
        var answer = send("admin", "POST", "/v1/transactions?key=k&priority=" + priority, "hold b1/fan (\"speed\", 0)");
        ShardReply.Builder first = ShardReply.newBuilder();
        first.getAnswerBuilder()
                .getDecisionBuilder()
                .setKey("k")
                .setOutcome(Outcome.COMMITTED)
                .addOpsBuilder()
                .setVerb(Verb.HOLD)
                .setBag("b1/fan")
                .setPriority(Urgency.NORMAL);
        cluster.asked.take().answer(first);

        assertThat(answer.get().statusCode()).isEqualTo(status);
        assertThat(answer.get().body()).contains("committed");
    }

    @Test
    void aSetpointKeepsAllItsDigitsOrIsRefused() throws Exception {
        String order = "{\"key\": \"k\", \"name\": \"b1/share\", \"why\": \"w\", \"value\": %s}";
        var unused = send("operator", "POST", "/v1/settings", order.formatted("0.333333333333333333"));
        assertThat(cluster.asked.take().request().getSubmit().getLines()).endsWith(" 0.333333333333333333)");

        for (String tooLong : List.of("0." + "3".repeat(22), "1e400", "1e-400", "1e99999999999")) {
            assertThat(send("operator", "POST", "/v1/settings", order.formatted(tooLong))
                            .get()
                            .statusCode())
                    .isEqualTo(400);
        }
    }

    @Test
    void aTransactionGoesToItsFirstBuildingAndItsAnswerKeepsEveryDigit() throws Exception {
        String lines = "rd clock (\"hour\", _)\nget b2/x (_, _, _, _)\nput b1/fan (\"speed\", 1)";
        var answer = client("operator").submitAsync(new Transaction("k/1 ü", lines, Duration.ofSeconds(2), "comfort"));

        Asked asked = cluster.asked.take();
        assertThat(asked.building()).isEqualTo("b2");
        assertThat(asked.request().getSubmit())
                .isEqualTo(Submit.newBuilder()
                        .setKey("k/1 ü")
                        .setLines(lines)
                        .setDeadlineMs(2_000)
                        .setUrgency(Urgency.COMFORT)
                        .setBy("doors")
                        .build());
        Op taken = Op.newBuilder()
                .setVerb(Verb.GET)
                .setBag("b2/x")
                .setEntry(Protos.data(ENTRY))
                .build();
        asked.answer(ShardReply.newBuilder()
                .setAnswer(Answer.newBuilder()
                        .setDecision(Decision.newBuilder()
                                .setOutcome(Outcome.COMMITTED)
                                .addOps(taken))
                        .addParts(PartState.newBuilder().setDevice("b1/fan"))));

        assertThat(answer.get().committed()).isTrue();
        assertThat(answer.get().applied()).isFalse();
        assertThat(answer.get().ops().get(0).tuple()).containsExactly("a\"\n€", EXACT, BigDecimal.valueOf(7), true);
        assertThat(answer.get().ops().get(0).id()).isEqualTo("-9223372036854775808");
        assertThat(answer.get().parts().get(0).state()).isEqualTo("pending");
    }

    @Test
    void anOutcomeInDoubtReachesTheClientWithThoseWhoWereUnheard() throws Exception {
        var answer =
                client("operator").submitAsync(new Transaction("k", "put b1/x (1)", Duration.ofSeconds(2), "normal"));
        cluster.asked
                .take()
                .answer(ShardReply.newBuilder()
                        .setAnswer(Answer.newBuilder()
                                .setDecision(Decision.newBuilder()
                                        .setOutcome(Outcome.COMMITTED)
                                        .setMayBeRepeat(true)
                                        .addUnheard("b1/detector"))));

        assertThat(answer.get().mayBeRepeat()).isTrue();
        assertThat(answer.get().mayHaveMissed()).isFalse();
        assertThat(answer.get().unheard()).containsExactly("b1/detector");
    }

    @Test
    void withAQueryTheBodyIsTheBareLines() throws Exception {
        var response = send("operator", "POST", "/v1/transactions?key=a;b&deadline_ms=9", "put b1/x (\"100%&\")");
        Asked asked = cluster.asked.take();
        asked.decide(Outcome.ABORTED);
        assertThat(asked.request().getSubmit().getKey()).isEqualTo("a;b");
        assertThat(asked.request().getSubmit().getLines()).isEqualTo("put b1/x (\"100%&\")");
        assertThat(response.get().statusCode()).isEqualTo(200);
        assertThat(response.get().body()).startsWith("{\"outcome\":\"aborted\"");
    }

    @Test
    void onlyALeadersAnswerNamesAnOutcome() throws Exception {
        Map<Integer, ShardReply.Builder> replies = Map.of(
                503, ShardReply.newBuilder().setUnavailable("why"),
                409, ShardReply.newBuilder().setKeyReused("why"),
                404, ShardReply.newBuilder().setNotFound("why"),
                400, ShardReply.newBuilder().setMistake("why"));
        for (var reply : replies.entrySet()) {
            var response = post(PUT);
            cluster.asked.take().answer(reply.getValue());
            assertThat(response.get().statusCode()).isEqualTo(reply.getKey());
            assertThat(response.get().body()).contains("why").doesNotContain("outcome");
        }
    }

    @Test
    void aNodeThatKnowsNoSiteSaysToAskAgain() throws Exception {
        cluster.buildings = List.of();
        assertThat(post(PUT).get().statusCode()).isEqualTo(503);
    }

    @Test
    void aWrongRequestSaysWhatIsWrongAndReachesNoShard() throws Exception {
        String lines = "\"lines\": \"put b1/x (1)\"";
        List<List<String>> cases = List.of(
                List.of("", "must be a JSON object"),
                List.of("[1]", "must be a JSON object"),
                List.of("{\"key\": ", "not JSON"),
                List.of(PUT + PUT, "not JSON"),
                List.of("[".repeat(100_000), "not JSON"),
                List.of("{\"key\": \"a\", \"key\": \"b\", " + lines + "}", "not JSON"),
                List.of("{" + lines + "}", "key is missing"),
                List.of("{\"key\": 1, " + lines + "}", "key must be a string"),
                List.of("{\"key\": \"\", " + lines + "}", "1 to 200"),
                List.of("{\"key\": \"" + "k".repeat(201) + "\", " + lines + "}", "1 to 200"),
                List.of("{\"key\": \"\\ud800\", " + lines + "}", "surrogate"),
                List.of("{\"key\": \"k\", \"deadline\": 5, " + lines + "}", "'deadline' means nothing"),
                List.of("{\"key\": \"k\", \"deadline_ms\": 25001, " + lines + "}", "from 1 to 25000"),
                List.of("{\"key\": \"k\", \"deadline_ms\": 1e999, " + lines + "}", "whole number"),
                List.of("{\"key\": \"k\", \"priority\": \"high\", " + lines + "}", "[safety, manual, normal, comfort]"),
                List.of("{\"key\": \"k\", \"lines\": \"put b1/x (1)\\nfetch b1/x\"}", "line 2"),
                List.of("{\"key\": \"k\", \"lines\": \"rd clock (_, _)\"}", "other than the clock"));
        for (List<String> wrong : cases) {
            HttpResponse<String> response = post(wrong.get(0)).get();
            assertThat(response.body()).contains(wrong.get(1));
            assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
        }
        for (String path : List.of(
                "/v1/transactions",
                "/v1/transactions?key=a&key=b",
                "/v1/bags/b1/x?limit=10001",
                "/v1/bags/b1/x?pattern=(",
                "/v1/bags/b1/%00")) {
            assertThat(get(path).get().statusCode()).as(path).isEqualTo(400);
        }
        assertThat(get("/v2").get().body()).contains("not_found");
        assertThat(send("admin", "PATCH", "/v1/status", "").get().body()).contains("wrong_method");
        assertThat(cluster.asked).isEmpty();
    }

    @Test
    void aLookUpWithoutABuildingNeverGuesses() throws Exception {
        ShardReply.Builder absent = ShardReply.newBuilder().setNotFound("no such key");
        ShardReply.Builder running = ShardReply.newBuilder().setAnswer(Answer.getDefaultInstance());
        ShardReply.Builder leaderless = ShardReply.newBuilder().setUnavailable("no leader");
        assertThat(lookUp(absent, running).statusCode()).isEqualTo(202);
        assertThat(lookUp(absent, running).body()).contains("\"outcome\":\"unknown\"", "\"building\":\"b2\"");
        assertThat(lookUp(absent, absent).statusCode()).isEqualTo(404);
        assertThat(lookUp(absent, leaderless).statusCode()).isEqualTo(503);
        assertThat(lookUp(running, running).statusCode()).isEqualTo(409);
    }

    @Test
    void aLookUpNamesTheBuildingsThatAreOutOfReach() throws Exception {
        cluster.outOfReach = List.of("b2");
        ShardReply.Builder cutOff = ShardReply.newBuilder().setUnavailable("its line is down");
        assertThat(lookUp(ShardReply.newBuilder().setAnswer(Answer.getDefaultInstance()), cutOff)
                        .body())
                .contains("\"building\":\"b1\"", "\"missing\":[\"b2\"]");
        assertThat(lookUp(ShardReply.newBuilder().setNotFound("no such key"), cutOff)
                        .statusCode())
                .isEqualTo(503);
    }

    @Test
    void aLookUpFindsTheKeyOfABuildingThatHasBeenRenamed() throws Exception {
        cluster.buildings = List.of("b1");
        cluster.formerBuildings = List.of("b2");

        assertThat(lookUp(
                                ShardReply.newBuilder().setNotFound("no such key"),
                                ShardReply.newBuilder().setAnswer(Answer.getDefaultInstance()))
                        .body())
                .contains("\"building\":\"b2\"");
    }

    @Test
    void aBagIsReadThroughAPattern() throws Exception {
        var bag = CompletableFuture.supplyAsync(() -> client("viewer").read("b2/lab/co2", "(\"ppm\", > 1000)", 5));
        Asked asked = cluster.asked.take();
        asked.answer(ShardReply.newBuilder()
                .setContents(BagContents.newBuilder()
                        .addBags(BagContents.Bag.newBuilder().setSize(9).addEntries(Protos.data(ENTRY)))));
        assertThat(asked.building()).isEqualTo("b2");
        assertThat(asked.request().getRead().getBag()).isEqualTo("b2/lab/co2");
        assertThat(asked.request().getRead().getLimit()).isEqualTo(5);
        assertThat(Protos.pattern(asked.request().getRead().getPatternList()))
                .isEqualTo(RuleText.parsePattern("(\"ppm\", > 1000)"));
        assertThat(bag.get().size()).isEqualTo(9);
        assertThat(bag.get().entries().get(0).tuple()).contains(EXACT);
    }

    @Test
    void aKeyInTheQueryIsUtf8WhetherOrNotItIsPercentEncoded() throws Exception {
        try (Socket socket = new Socket(server.url().getHost(), server.url().getPort())) {
            socket.getOutputStream()
                    .write(("POST /v1/transactions?key=Tür-%E2%82%AC HTTP/1.1\r\nHost: rouse\r\n"
                                    + "Authorization: Bearer operator-secret\r\nContent-Length: 12\r\n\r\nput b1/x (1)")
                            .getBytes(UTF_8));

            assertThat(cluster.asked.take().request().getSubmit().getKey()).isEqualTo("Tür-€");
        }
    }

    @Test
    void anAddressThatIsNotUtf8IsRefused() throws Exception {
        for (String path : List.of("/v1/transactions?key=m%FCller", "/v1/transactions?key=%C1%81", "/v1/bags/b1/%FC")) {
            assertThat(get(path).get(10, TimeUnit.SECONDS).body()).contains("percent-encoded UTF-8");
        }
    }

    private HttpResponse<String> lookUp(ShardReply.Builder first, ShardReply.Builder second) throws Exception {
        var response = get("/v1/transactions?key=k1");
        cluster.asked.take().answer(first);
        cluster.asked.take().answer(second);
        return response.get();
    }
}
