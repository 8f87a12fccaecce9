package org.rouse.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Watch;

/** Clients that read a stream as a browser does, or do not read at all. */
class ReadersTest extends ApiFixture {
    private static final int LARGE_BYTES = 15 << 20;

    @Test
    void everyEventHasDataAndTheIdToGoOnFromJustAfterIt() throws Exception {
        cluster.buildings = List.of("küche");
        try (Stream<String> lines = HTTP.send(request("viewer", "/v1/outcomes").build(), BodyHandlers.ofLines())
                .body()) {
            cluster.asked.take().answer(page(4, 0, 0));
            cluster.asked.take().answer(page(9, 3, 2));

            assertThat(lines.filter(line -> !line.isEmpty() && !line.equals(":"))
                            .map(line -> line.startsWith("data: {") ? "data" : line)
                            .limit(12)
                            .toList())
                    .containsExactly(
                            "event: position",
                            "data",
                            "id: k%C3%BCche=4",
                            "event: missed",
                            "data",
                            "id: k%C3%BCche=7",
                            "event: outcome",
                            "data",
                            "id: k%C3%BCche=8",
                            "event: outcome",
                            "data",
                            "id: k%C3%BCche=9");
        }
    }

    @Test
    void aRevokedTokensStreamGetsNoLaterOutcome() throws Exception {
        cluster.buildings = List.of("küche");
        try (Stream<String> lines = HTTP.send(request("viewer", "/v1/outcomes").build(), BodyHandlers.ofLines())
                .body()) {
            FakeCoordinator.Asked waiting = cluster.asked.take();
            cluster.tokens.remove("viewer-secret");
            waiting.answer(page(9, 0, 2));

            assertThat(lines.filter(line -> line.startsWith("event:"))).containsExactly("event: error");
        }
    }

    @Test
    void aReaderThatResumesGetsABuildingThatItsIdLacksFromTheFirstOutcome() throws Exception {
        cluster.buildings = List.of("küche", "new");
        HttpRequest resume = request("viewer", "/v1/outcomes")
                .header("Last-Event-ID", "k%C3%BCche=8")
                .build();
        try (InputStream unused =
                HTTP.send(resume, BodyHandlers.ofInputStream()).body()) {
            assertThat(List.of(cluster.asked.take(), cluster.asked.take()))
                    .extracting(asked -> asked.request().getWatch())
                    .containsExactly(
                            Watch.newBuilder().setCursor(8).build(),
                            Watch.newBuilder().setCursor(0).build());
        }
    }

    @Test
    void aReaderThatResumesBeforeABuildingHasSaidWhereItIsGetsNoOldOutcomeAndIsToldOfTheGap() throws Exception {
        String id;
        try (Stream<String> lines = HTTP.send(request("viewer", "/v1/outcomes").build(), BodyHandlers.ofLines())
                .body()) {
            cluster.asked.take().answer(page(4, 0, 0));
            id = lines.filter(line -> line.startsWith("id: "))
                    .findFirst()
                    .orElseThrow()
                    .substring("id: ".length());
        }
        FakeCoordinator second = new FakeCoordinator();
        server = start(second, false, ApiLimits.DEFAULT);
        HttpRequest resume =
                request("viewer", "/v1/outcomes").header("Last-Event-ID", id).build();
        try (Stream<String> lines = HTTP.send(resume, BodyHandlers.ofLines()).body()) {
            assertThat(second.asked.take().request().getWatch().getCursor()).isEqualTo(4);
            FakeCoordinator.Asked late = second.asked.take();
            late.answer(page(9, 0, late.request().getWatch().hasCursor() ? 9 : 0));

            assertThat(lines.filter(line -> line.startsWith("event") || line.startsWith("id"))
                            .limit(4))
                    .containsExactly("event: missed", "id: b1=4,b2=9", "event: position", "id: b1=4,b2=9");
        }
    }

    @Test
    void aNodeThatMayLackABuildingDisablesNoTemplateAndReadsNoHealth() throws Exception {
        cluster.cutOff = true;
        HttpRequest.Builder disable = request("admin", "/v1/rules/disable")
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{\"rule\": \"purge\", \"for_ms\": 1000}"));

        for (HttpRequest.Builder each : List.of(disable, request("viewer", "/v1/bags/health"))) {
            var answer = HTTP.send(each.timeout(Duration.ofSeconds(30)).build(), BodyHandlers.ofString());
            assertThat(answer.statusCode()).isEqualTo(503);
            assertThat(answer.body()).contains("may lack the latest site");
        }
        assertThat(cluster.asked).isEmpty();
    }

    @Test
    void aReaderThatResumesForAnAwaitedBuildingAloneIsToldOfTheGap() throws Exception {
        HttpRequest resume = request("viewer", "/v1/outcomes?building=b2")
                .header("Last-Event-ID", "b1=4,%3Fb2=0")
                .build();
        try (Stream<String> lines = HTTP.send(resume, BodyHandlers.ofLines()).body()) {
            cluster.asked.take().answer(page(9, 0, 0));

            assertThat(lines.filter(line -> line.startsWith("event")).findFirst())
                    .contains("event: missed");
        }
    }

    @Test
    void anEventSourceThatReconnectsToANodeThatIsCutOffIsNotMadeToGiveUp() throws Exception {
        cluster.cutOff = true;
        HttpRequest.Builder resume = request("viewer", "/v1/outcomes").header("Last-Event-ID", "b1=4,b2=9");
        assertThat(HTTP.send(resume.build(), BodyHandlers.ofString()).statusCode())
                .isEqualTo(503);

        var answer = HTTP.send(resume.header("Accept", "text/event-stream").build(), BodyHandlers.ofString());

        assertThat(answer.statusCode()).isEqualTo(200);
        assertThat(answer.headers().firstValue("content-type")).contains("text/event-stream");
        assertThat(answer.body())
                .startsWith("event: error\n")
                .contains("cut off")
                .endsWith("id: b1=4,b2=9\n\n");
        cluster.tokens.clear();
        assertThat(HTTP.send(resume.build(), BodyHandlers.ofString()).statusCode())
                .isEqualTo(401);
    }

    @ParameterizedTest
    @CsvSource({"old=3, outcome", "new=0, missed"})
    void aReaderThatResumesGetsTheLastOutcomesOfAFormerBuildingOrIsToldOfThem(String id, String event)
            throws Exception {
        cluster.buildings = List.of("new");
        cluster.formerBuildings = List.of("old");
        HttpRequest resume =
                request("viewer", "/v1/outcomes").header("Last-Event-ID", id).build();
        try (Stream<String> lines = HTTP.send(resume, BodyHandlers.ofLines()).body()) {
            assertThat(cluster.asked.take().building()).isEqualTo("new");
            FakeCoordinator.Asked former = cluster.asked.poll(1, TimeUnit.MINUTES);
            assertThat(former).isNotNull();
            Watch watch = Objects.requireNonNull(former).request().getWatch();
            former.answer(page(4, 0, watch.hasCursor() ? 4 - (int) watch.getCursor() : 0));

            assertThat(lines.filter(line -> line.startsWith("event")).findFirst())
                    .contains("event: " + event);
        }
    }

    @Test
    void aReaderThatTakesNothingIsCutOffBeforeAnotherLargeAnswerIsAskedFor() throws Exception {
        server = start(cluster, false, new ApiLimits(1_000, 100, 1, 100, 40 << 20, 1 << 20));
        try (Socket idle = new Socket()) {
            idle.setReceiveBufferSize(4_096);
            idle.connect(server.address());
            idle.getOutputStream()
                    .write("GET /v1/bags/b1/big HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer viewer-secret\r\n\r\n"
                            .getBytes(US_ASCII));
            answerLargeRead();
            assertThat(idle.getInputStream().read()).isEqualTo('H');

            var next = get("/v1/bags/b1/big");
            answerLargeRead();

            assertThat(next.get().body().length()).isGreaterThan(LARGE_BYTES);
            assertThat(idle.getInputStream().readNBytes(LARGE_BYTES).length).isLessThan(LARGE_BYTES);
        }
    }

    @Test
    @KnownBug(name = "stream-of-many-buildings-cannot-resume", failsWith = "the status of the resumed stream")
    void aStreamOfTwelveHundredBuildingsResumesFromItsOwnId() throws Exception {
        cluster.buildings = IntStream.range(1_000, 2_200)
                .mapToObj(number -> "outpatient-clinic-north-" + number)
                .toList();
        String id;
        try (Stream<String> lines = HTTP.send(request("viewer", "/v1/outcomes").build(), BodyHandlers.ofLines())
                .body()) {
            cluster.asked.take().answer(page(4, 0, 0));
            id = lines.filter(line -> line.startsWith("id: "))
                    .findFirst()
                    .orElseThrow()
                    .substring("id: ".length());
        }
        HttpResponse<InputStream> resumed = HTTP.send(
                request("viewer", "/v1/outcomes").header("Last-Event-ID", id).build(), BodyHandlers.ofInputStream());
        resumed.body().close();

        assertThat(resumed.statusCode()).as("the status of the resumed stream").isEqualTo(200);
    }

    private void answerLargeRead() throws InterruptedException {
        cluster.asked.take().answer(ShardReply.newBuilder().setNeedsBytes(16 << 20));
        FakeCoordinator.Asked again = cluster.asked.take();
        assertThat(again.request().getMostBytes()).isEqualTo(16 << 20);
        BagContents.Builder contents = BagContents.newBuilder();
        contents.addBagsBuilder()
                .addEntriesBuilder()
                .getTupleBuilder()
                .addFieldsBuilder()
                .setText("x".repeat(LARGE_BYTES));
        again.answer(ShardReply.newBuilder().setContents(contents));
    }

    private static ShardReply.Builder page(long cursor, long missed, int decisions) {
        return ShardReply.newBuilder()
                .setDecisions(Decisions.newBuilder()
                        .setCursor(cursor)
                        .setMissed(missed)
                        .addAllDecisions(Collections.nCopies(
                                decisions, Decision.newBuilder().setRule("r").build())));
    }
}
