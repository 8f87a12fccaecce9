package org.rouse.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.rouse.client.RejectedException;
import org.rouse.client.Status;
import org.rouse.client.Waivers;
import org.rouse.coordinator.EditWaivers;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.site.SiteFiles;

class AdminRoutesTest extends ApiFixture {
    @Test
    void aDisableIsAlsoGivenToTheBuildingsThatAnEditCouldMoveItsRuleTo() throws Exception {
        var answer = send("admin", "POST", "/v1/rules/disable", "{\"rule\": \"purge\", \"for_ms\": 1000}");
        cluster.asked
                .take()
                .answer(ShardReply.newBuilder()
                        .setExplanation(Explanation.newBuilder().addFacts("purge")));
        cluster.asked.take().answer(ShardReply.newBuilder().setNotFound("no such rule"));

        FakeCoordinator.Asked again = requireNonNull(cluster.asked.poll(1, TimeUnit.MINUTES));
        assertThat(again.building()).isEqualTo("b2");
        assertThat(again.request().getDisable().getCarried()).isTrue();
        assertThat(answer).isNotDone();
        again.answer(ShardReply.newBuilder().setExplanation(Explanation.getDefaultInstance()));
        assertThat(answer.get().body()).contains("purge");
    }

    @Test
    void anOrderIsNoLongerAwaitedOnceItsClientHasHungUp() throws Exception {
        String body = "{\"building\": \"b1\", \"why\": \"a test\"}";
        try (Socket client = new Socket(server.url().getHost(), server.url().getPort())) {
            client.getOutputStream()
                    .write(
                            ("POST /v1/pause HTTP/1.1\r\nHost: rouse\r\nAuthorization: Bearer admin-secret\r\nContent-Length: "
                                            + body.length() + "\r\n\r\n" + body)
                                    .getBytes(StandardCharsets.US_ASCII));
            assertThat(cluster.asked.take().request().hasMend()).isTrue();
        }
        while (cluster.awaited.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    @Test
    void aLargeSiteArrivesWholeWithWhoSentItAndWhy() {
        Map<String, String> files = Map.of("devices.csv", "é,\"x\"\r\n".repeat(1_000_000));
        assertThat(client("admin").apply(files, "new wing").warnings()).containsExactly("admin: new wing");
        assertThat(cluster.site.files().equals(files)).isTrue();
    }

    @Test
    void aFileOfTwentyMillionCharactersComesBackWhole() {
        Map<String, String> files = Map.of("points.csv", "x".repeat(20_000_001));
        cluster.site = SiteFiles.of(files);

        assertThat(client("admin").source(1).equals(files)).isTrue();
    }

    @Test
    void whatIsWaivedReachesTheCatalogFromAnApplyAndARollback() throws Exception {
        client("admin").apply(Map.of("devices.csv", "kept"), "", 0, new Waivers(false, List.of("smoke"), List.of()));
        assertThat(cluster.editWaivers).isEqualTo(new EditWaivers(false, List.of("smoke"), List.of()));

        client("admin").rollBack(1, "", 0, new Waivers(true, List.of(), List.of("b1/*")));
        assertThat(cluster.editWaivers).isEqualTo(new EditWaivers(true, List.of(), List.of("b1/*")));
        assertThat(send("admin", "PUT", "/v1/site", "{\"files_of\": 1, \"disarm\": true}")
                        .get()
                        .body())
                .contains("disarm must be a list");
    }

    @Test
    void aRollbackNamesAVersionInPlaceOfFiles() throws Exception {
        client("admin").apply(Map.of("devices.csv", "kept"), "");

        assertThat(client("admin").rollBack(1, "back", 0).warnings()).containsExactly("admin: back");
        assertThat(cluster.site.files()).containsEntry("devices.csv", "kept");
        assertThat(send("admin", "PUT", "/v1/site", "{\"files\": {}, \"files_of\": 1}")
                        .get()
                        .body())
                .contains("not both");
    }

    @Test
    void everyMistakeOfASiteIsReported() {
        assertThatThrownBy(() -> client("admin").apply(Map.of(), ""))
                .isInstanceOfSatisfying(RejectedException.class, rejected -> assertThat(rejected.mistakes())
                        .containsExactly("devices.csv: missing", "points.csv: missing"));
    }

    @Test
    void theCatalogsSilenceIsToldApartFromThisNodesOwnFault() throws Exception {
        assertThat(send("admin", "PUT", "/v1/coordinators/coordinator-4", "")
                        .get()
                        .statusCode())
                .isEqualTo(503);
        var fault =
                send("admin", "DELETE", "/v1/coordinators/coordinator-4", "").get();
        assertThat(fault.statusCode()).isEqualTo(500);
        assertThat(fault.body()).doesNotContain("an inner detail");
    }

    @Test
    void theStatusShowsALeaderlessBuildingAndWhy() {
        Status status = client("viewer").status();
        assertThat(status.buildings().get(0).cellsServed()).isEqualTo(3);
        assertThat(status.buildings().get(0).alarms().get(0).subject()).isEqualTo("b1/fan");
        assertThat(status.buildings().get(1).leader()).isNull();
        assertThat(status.buildings().get(1).waitingFor()).isEqualTo("a majority");
    }

    @Test
    void metricsCountThisNodesAnswersAndTheClustersFigures() throws Exception {
        var response = post(PUT);
        cluster.asked.take().decide(Outcome.COMMITTED);
        response.get();
        assertThat(get("/metrics").get().body().lines())
                .contains(
                        "rouse_api_responses_total{status=\"200\"} 1",
                        "rouse_api_transaction_seconds_bucket{le=\"+Inf\"} 1",
                        "rouse_building_committed_total{building=\"b1\"} 42",
                        "rouse_coordinator_disk_free_bytes{coordinator=\"coordinator-1\"} 3145728",
                        "rouse_site_failures_to_spare{site=\"(data centres)\"} 0",
                        "rouse_coordinator_disk_slow{coordinator=\"coordinator-1\"} 0",
                        "rouse_building_up{building=\"b2\"} 0")
                .allMatch(line ->
                        line.matches("# (HELP|TYPE) \\w+ .+|\\w+(\\{\\w+=\"[^\"]+\"(,\\w+=\"[^\"]+\")*})? [0-9.]+"));
    }
}
