package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse.BodyHandlers;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.LinkRow;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.messages.proto.Totals;
import org.rouse.messages.proto.WaitRow;

class ConsoleTest extends ApiFixture {
    @Test
    void theBuildingsPagesAreMergedInOrderAndCut() throws Exception {
        var answer = get("/v1/devices?limit=3");
        shardAnswers(devices(7, "b1/a", "b1/z"));
        shardAnswers(devices(5, "b1/m", "b2/a"));

        assertThat(answer.get().body())
                .contains("\"missing\":[],\"total\":12,\"more\":true")
                .containsSubsequence("b1/a", "b1/m", "b1/z")
                .doesNotContain("b2/a");
    }

    @Test
    void aBuildingThatDoesNotAnswerIsNamed() throws Exception {
        assertThat(get("/v1/locks?building=b2").get().body()).contains("\"missing\":[\"b2\"]");
        assertThat(get("/v1/timelines/b2.1.1").get().statusCode()).isEqualTo(503);
    }

    @Test
    void percentilesAreOfAllBuildingsTogether() throws Exception {
        var answer = get("/v1/waits");
        shardAnswers(waits(100, 98));
        shardAnswers(waits(3_000, 2));

        assertThat(answer.get().body())
                .contains("\"committed\":100,\"aborted\":0,\"p50_ms\":103,\"p99_ms\":3135,\"intervals");
    }

    @Test
    void aPartThatWasToldToActShowsACommitThoughItsHomeHasForgottenIt() throws Exception {
        var answer = get("/v1/timelines/b2.1.7");
        shardAnswers(Inspection.newBuilder()
                .addTimelines(TimelineRow.newBuilder()
                        .setTxn("b2.1.7")
                        .addParts(TimelineRow.Part.newBuilder().setToldUs(5).setActedUs(9))));
        shardAnswers(Inspection.newBuilder());

        assertThat(answer.get().body()).contains("\"outcome\":\"committed\"", "\"done_us\":9");
    }

    @Test
    void aTimelineIsNotConfirmedWhereALeaderHasTakenOverSinceItBegan() throws Exception {
        var answer = get("/v1/timelines/b1.1.7");
        shardAnswers(Inspection.newBuilder()
                .addTimelines(TimelineRow.newBuilder()
                        .setTxn("b1.1.7")
                        .setOutcome("committed")
                        .setBegunUs(3)
                        .addParts(TimelineRow.Part.newBuilder().setToldUs(5).setActedUs(9))));
        shardAnswers(Inspection.newBuilder().setLedSinceUs(4));

        assertThat(answer.get().body()).contains("\"new_leaders\":[\"b2\"]", "\"done_us\":null");
    }

    @Test
    void theWaitsNameABuildingWhoseLeaderHasCountedForUnderFiveMinutes() throws Exception {
        long nowUs = System.currentTimeMillis() * 1000;
        var answer = get("/v1/waits");
        shardAnswers(waits(100, 1).setLedSinceUs(nowUs - 400_000_000));
        shardAnswers(waits(100, 1).setLedSinceUs(nowUs - 20_000_000));

        assertThat(answer.get().body()).contains("\"new_leaders\":[\"b2\"]");
    }

    @Test
    void aCellThatSpansBuildingsIsOneRowAndThoseWithoutAGatewayComeFirst() throws Exception {
        var answer = get("/v1/cells");
        CellRow.Builder shared = CellRow.newBuilder()
                .setName("shared")
                .setGateway("shared")
                .setChannelUse(0.7)
                .setDevices(3);
        shardAnswers(Inspection.newBuilder()
                .addCells(shared)
                .addCells(CellRow.newBuilder().setName("calm").setGateway("calm")));
        shardAnswers(Inspection.newBuilder()
                .addCells(shared)
                .addCells(CellRow.newBuilder().setName("dead")));

        assertThat(answer.get().body()).containsSubsequence("\"total\":3", "dead", "shared", "\"devices\":6", "calm");
    }

    @Test
    void metricsHaveTheLeadersWaitsAbortsAndCells() throws Exception {
        var answer = get("/metrics");
        Totals.Builder totals = Totals.newBuilder()
                .addAllWaits(Collections.nCopies(Figures.WAIT_BOUNDS_MS.size() + 1, 2L))
                .setWaitedUs(1_500_000)
                .putAborts("nok", 3);
        shardAnswers(Inspection.newBuilder()
                .setTotals(totals)
                .addCells(CellRow.newBuilder().setName("b1/gw").setChannelUse(0.25)));

        assertThat(answer.get().body().lines())
                .contains(
                        "rouse_building_wait_seconds_bucket{building=\"b1\",le=\"0.025\"} 4",
                        "rouse_building_wait_seconds_sum{building=\"b1\"} 1.500000",
                        "rouse_building_aborts_by_reason_total{building=\"b1\",reason=\"nok\"} 3",
                        "rouse_building_alarms_by_kind{building=\"b1\",kind=\"overdue\"} 1",
                        "rouse_cell_channel_use_ratio{cell=\"b1/gw\"} 0.25");
    }

    @Test
    void aRequestPastTheLimitsReachesNoShard() throws Exception {
        for (String path : List.of(
                "devices?limit=1001",
                "rules?search=" + "x".repeat(501),
                "locks?after=a",
                "batteries?after=a",
                "zones?under=b1/f1&building=b2")) {
            assertThat(get("/v1/" + path).get().statusCode()).as(path).isEqualTo(400);
        }
        assertThat(get("/v1/batteries?building=b9").get().statusCode()).isEqualTo(404);
        assertThat(cluster.asked).isEmpty();
    }

    @Test
    void onlyTheConsolesOwnFilesAreServedAndUnderItsPolicy() throws Exception {
        assertThat(get("/").get().headers().firstValue("location")).contains("console/");
        assertThat(get("/console/")
                        .get()
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        for (String path : List.of("/console/..%2Fopenapi.yaml", "/console/nothing.js", "/console/uPlot.d.ts")) {
            assertThat(get(path).get().statusCode()).as(path).isEqualTo(404);
        }
    }

    @Test
    void theChartLibraryIsServedFromItsJar() throws Exception {
        assertThat(get("/console/uPlot.esm.js").get().body()).contains("uPlot as default");
    }

    @Test
    void thePageMayCallOnlyTheOtherCoordinators() throws Exception {
        assertThat(get("/console/")
                        .get()
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .endsWith("connect-src 'self' https://peer.example");
    }

    @Test
    void onlyAnotherCoordinatorsPageMayReadAnAnswer() throws Exception {
        for (String origin :
                List.of("https://peer.example", "https://peer.example:8443", "http://peer.example", "null")) {
            var headers = HTTP.send(
                            request("viewer", "/health/live")
                                    .header("Origin", origin)
                                    .build(),
                            BodyHandlers.discarding())
                    .headers();

            assertThat(headers.firstValue("access-control-allow-origin").isPresent())
                    .as(origin)
                    .isEqualTo(origin.equals("https://peer.example"));
        }
    }

    @Test
    void theLinksOfSilentDevicesComeFirstAndThenTheLossiest() throws Exception {
        var answer = get("/v1/links");
        shardAnswers(Inspection.newBuilder()
                .addLinks(LinkRow.newBuilder().setDevice("b1/lossy").setPathLossPercent(40))
                .addLinks(LinkRow.newBuilder().setDevice("b1/good").setPathLossPercent(1)));
        shardAnswers(Inspection.newBuilder()
                .addLinks(LinkRow.newBuilder().setDevice("b2/dead").setHealth("silent")));

        assertThat(answer.get().body()).containsSubsequence("b2/dead", "b1/lossy", "b1/good");
    }

    @Test
    void aZoneIsAskedOfItsOwnBuildingAlone() throws Exception {
        assertThat(get("/v1/zones?under=b2/f1/").get().body()).contains("\"missing\":[\"b2\"]");
        assertThat(cluster.asked).hasSize(1);
    }

    private void shardAnswers(Inspection.Builder share) throws InterruptedException {
        cluster.asked.take().answer(ShardReply.newBuilder().setInspection(share));
    }

    private static Inspection.Builder devices(int total, String... names) {
        Inspection.Builder share = Inspection.newBuilder().setTotal(total);
        List.of(names).forEach(name -> share.addDevices(DeviceRow.newBuilder().setName(name)));
        return share;
    }

    private static Inspection.Builder waits(long ms, int count) {
        long interval = System.currentTimeMillis() * 1000 / Figures.WAIT_INTERVAL_US;
        return Inspection.newBuilder()
                .addWaits(WaitRow.newBuilder()
                        .setStartUs(interval * Figures.WAIT_INTERVAL_US)
                        .putBins(Figures.bin(ms * 1000), count));
    }
}
