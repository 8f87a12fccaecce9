package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.Priority;

/** Health rests on what was heard, whatever becomes of radios and leaders. */
class LostRadioTest {
    private static final String WATCH =
            "bag a/told\nrule lag; priority safety; when; rd health (\"a/lead\", != \"ok\"); do; put a/told (\"v\", 1); end";

    @TempDir
    Path folder;

    @Test
    void theDevicesOfARadioThatSendsNothingAreUnreachableUntilItIsBack() {
        Stage stage = new Stage(folder)
                .actuators("a/lead")
                .rules(WATCH)
                .at(10_000, campus -> campus.setRadioDead(Stage.CELL, Stage.CELL, true))
                .request(11_000, "during", Priority.NORMAL, "put a/lead (\"v\", 1)")
                .at(60_000, campus -> campus.setRadioDead(Stage.CELL, Stage.CELL, false))
                .request(65_000, "after", Priority.NORMAL, "put a/lead (\"v\", 2)");
        CompletableFuture<List<String>> during = stage.alarmsAt(25_000);
        CompletableFuture<List<String>> after = stage.alarmsAt(90_000);
        Played played = stage.play(95);

        assertThat(during.join()).contains("radio a/gw");
        assertThat(played.commits("lag")).singleElement().matches(commit -> commit.decidedUs() < 40_000_000);
        assertThat(played.moves("a/lead")).containsExactly(2L);
        assertThat(after.join()).isEmpty();
    }

    @Test
    void theAlarmStandsThroughAChangeOfLeaderAndClearsUnderTheNext() {
        Stage stage = new Stage(folder)
                .actuators("a/lead")
                .rules(WATCH)
                .at(10_000, campus -> campus.setRadioDead(Stage.CELL, Stage.CELL, true))
                .request(11_000, "during", Priority.NORMAL, "put a/lead (\"v\", 1)")
                .fault("at: 30s, do: kill, target: leader a, for: 20s")
                .at(60_000, campus -> campus.setRadioDead(Stage.CELL, Stage.CELL, false));
        List<CompletableFuture<List<String>>> during = IntStream.range(0, 80)
                .mapToObj(look -> stage.alarmsAt(29_000 + look * 100))
                .toList();
        CompletableFuture<List<String>> after = stage.alarmsAt(90_000);
        stage.play(95);

        assertThat(during).allSatisfy(alarms -> assertThat(alarms.join()).contains("radio a/gw"));
        assertThat(after.join()).doesNotContain("radio a/gw");
    }

    @Test
    void theBackupServesTheCellMeanwhile() {
        Stage stage = new Stage(folder)
                .withBackup("a/spare")
                .actuators("a/lead")
                .rules(WATCH)
                .at(10_000, campus -> campus.setRadioDead(Stage.CELL, Stage.CELL, true))
                .request(11_000, "first", 10_000, "put a/lead (\"v\", 1)")
                .request(50_000, "later", Priority.NORMAL, "put a/lead (\"v\", 2)")
                .at(60_000, campus -> campus.setRadioDead(Stage.CELL, Stage.CELL, false));
        CompletableFuture<List<String>> during = stage.alarmsAt(55_000);
        CompletableFuture<List<String>> after = stage.alarmsAt(75_000);
        Played played = stage.play(80);

        assertThat(played.moves("a/lead")).containsExactly(1L, 2L);
        assertThat(during.join()).containsExactly("backup a/gw");
        assertThat(after.join()).isEmpty();
        assertThat(played.attempts("lag")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 17, 25})
    void electionsDoNotKeepADeadDeviceHealthy(int everyS) {
        Stage stage =
                new Stage(folder).actuators("a/lead").rules(WATCH).fault("at: 100s, do: kill, target: device a/lead");
        for (int second = 100 + everyS; second < 200; second += everyS) {
            stage.fault("at: " + second + "s, do: kill, target: leader a, for: 3s");
        }

        assertThat(stage.play(220).commits("lag")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isBetween(100_000_000L, 160_000_000L));
    }
}
