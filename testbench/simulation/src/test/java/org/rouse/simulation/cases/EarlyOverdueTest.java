package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.rules.Priority;

/** The fan's bound is 15 s. */
class EarlyOverdueTest {
    @Test
    void aPartWhoseCommitWaitedForAMajorityIsNotOverdueBeforeItsBound(@TempDir Path folder) {
        Stage stage = withFollowersPausedFor("8s", folder);
        CompletableFuture<List<String>> parts = stage.partsAt(25_000, "start");
        CompletableFuture<List<String>> later = stage.partsAt(32_000, "start");

        assertThat(stage.play(70).result("start").decidedUs()).isGreaterThan(14_000_000);
        assertThat(parts.join()).containsExactly("a/fan PENDING");
        assertThat(later.join()).containsExactly("a/fan OVERDUE");
    }

    @Test
    void aPartThatWaitedForLessThanItsLeaderDoesIsNotOverdueBeforeItsBound(@TempDir Path folder) {
        Stage stage = withFollowersPausedFor("1200ms", folder);
        CompletableFuture<List<String>> parts = stage.partsAt(22_500, "start");

        assertThat(stage.play(70).result("start").decidedUs()).isGreaterThan(7_600_000);
        assertThat(parts.join()).containsExactly("a/fan PENDING");
    }

    @Test
    void aPartWhoseCommitWaitedUnderASecondIsNotOverdueBeforeItsBound(@TempDir Path folder) {
        Stage stage = withFollowersPausedFor("500ms", folder);
        CompletableFuture<List<String>> parts = stage.partsAt(21_900, "start");

        assertThat(stage.play(70).result("start").decidedUs()).isGreaterThan(7_000_000);
        assertThat(parts.join()).containsExactly("a/fan PENDING");
    }

    @Test
    void aTrueAlarmOutlastsATimeWithoutAMajorityAndAChangeOfLeader(@TempDir Path folder) {
        Stage stage = withFollowersPausedFor("500ms", folder)
                .fault("at: 25s, do: kill, target: coordinator 1, for: 30s")
                .fault("at: 23s, do: pause, target: coordinator 3, for: 8s")
                .fault("at: 23s, do: pause, target: coordinator 2, for: 8s");
        CompletableFuture<List<String>> before = stage.alarmsAt(22_900);
        CompletableFuture<List<String>> after = stage.alarmsAt(35_000);

        stage.play(70);
        assertThat(before.join()).contains("overdue a/fan");
        assertThat(after.join()).contains("overdue a/fan");
    }

    private static Stage withFollowersPausedFor(String length, Path folder) {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .request(6_000, "start", Priority.NORMAL, "put a/fan (\"v\", 1)")
                .fault("at: 6500ms, do: kill, target: device a/fan, for: 50s");
        for (int follower = 2; follower <= 3; follower++) {
            stage.fault("at: 5s, do: slow-disk, target: coordinator " + follower + ", for: 3s")
                    .fault("at: 6500ms, do: pause, target: coordinator " + follower + ", for: " + length);
        }
        return stage;
    }
}
