package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestlessPointTest {
    private static final long WARM_UP_MS = 400_000;
    private static final long APART_MS = 65_130;
    private static final int FIRES = 5;

    @ParameterizedTest
    @ValueSource(ints = {500, 200, 125, 100})
    void aDetectorThatIsFarAheadOfItsAllowanceStillReportsSmokeInTime(int everyMs, @TempDir Path folder) {
        assertThat(lateMsBesideARestlessPoint(detector(folder, "safety"), everyMs))
                .hasSize(FIRES)
                .allMatch(ms -> ms < 7_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 125})
    void aDetectorThatSavesOnItsReportsHoldsUpNoOtherPoint(int everyMs, @TempDir Path folder) {
        assertThat(lateMsBesideARestlessPoint(detector(folder, "normal"), everyMs))
                .hasSize(FIRES)
                .allMatch(ms -> ms < 10_000);
    }

    private static List<Long> lateMsBesideARestlessPoint(Stage stage, int everyMs) {
        long endMs = WARM_UP_MS + FIRES * APART_MS;
        for (long atMs = 1_000; atMs < endMs; atMs += everyMs) {
            stage.sample(atMs, "a/detector", "flow", 300 + atMs / everyMs % 600);
        }
        for (long atMs = WARM_UP_MS; atMs < endMs; atMs += APART_MS) {
            stage.sample(atMs, "a/detector", 900, "").sample(atMs + 45_000, "a/detector", 300, "");
        }
        Played played = stage.play(endMs / 1_000 + 1);

        return played.commits("smoke").stream()
                .map(commit -> (commit.decidedUs() / 1_000 - WARM_UP_MS) % APART_MS)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 100, 20})
    void aDetectorWhoseSmokeReadingIsItselfRestlessStillReportsSmokeInTime(int everyMs, @TempDir Path folder) {
        Stage stage = detector(folder, "safety");
        for (long atMs = 1_000; atMs < WARM_UP_MS + 10_000; atMs += everyMs) {
            stage.sample(atMs, "a/detector", (atMs < WARM_UP_MS ? 300 : 900) + atMs / everyMs % 50, "");
        }
        assertThat(stage.play(WARM_UP_MS / 1_000 + 10).commits("smoke"))
                .as("when its rule commits")
                .anyMatch(commit -> commit.decidedUs() < (WARM_UP_MS + 7_000) * 1_000);
    }

    private static Stage detector(Path folder, String priority) {
        Stage stage = new Stage(folder).path(2, 0.1).actuators("a/damper");
        stage.allowanceUa(1).device("a/detector", "sensor", "0").withSensor("a/detector", "flow");
        stage.rules("rule smoke\npriority " + priority
                + "\nwhen\n rd a/detector (\"v\", > 500)\ndo\n put a/damper (\"v\", 100)\nend");
        return stage;
    }
}
