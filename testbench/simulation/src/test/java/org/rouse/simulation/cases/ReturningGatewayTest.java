package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** cell-stays-on-its-backup */
class ReturningGatewayTest {
    @ParameterizedTest
    @ValueSource(strings = {"pause", "isolate"})
    void aGatewayThatLostItsCellWhileTheLeaderWasShortOfTimeGetsItBack(String fault, @TempDir Path folder) {
        Stage stage = new Stage(folder).withBackup("a/spare").allowanceUa(1_000);
        for (int probe = 0; probe < 20; probe++) {
            stage.probe("a/t" + probe, 100_000, 0);
            for (long atMs = 5_000 + 10L * probe; atMs < 36_000; atMs += 200) {
                stage.sample(atMs, "a/t" + probe, atMs, "");
            }
        }
        for (String node : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
            stage.at(10_000, campus -> campus.starve(node, 0.005, true))
                    .at(36_000, campus -> campus.starve(node, 0.005, false));
        }
        stage.fault("at: 28s, do: " + fault + ", target: gateway " + Stage.CELL + ", for: 12s");
        CompletableFuture<List<String>> away = stage.alarmsAt(39_000);
        CompletableFuture<List<String>> back = stage.alarmsAt(48_000);
        stage.playUnjudged(50);

        assertThat(away.join()).contains("backup " + Stage.CELL);
        assertThat(back.join()).doesNotContain("backup " + Stage.CELL);
    }
}
