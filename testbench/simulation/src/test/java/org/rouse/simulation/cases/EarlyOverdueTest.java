package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.rules.Priority;

class EarlyOverdueTest {
    @Test
    @KnownBug(name = "overdue-counts-from-the-proposal", failsWith = "OVERDUE")
    void aPartWhoseCommitWaitedForAMajorityIsNotOverdueBeforeItsBound(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .request(6_000, "start", Priority.NORMAL, "put a/fan (\"v\", 1)")
                .fault("at: 6500ms, do: kill, target: device a/fan, for: 50s");
        for (int follower = 2; follower <= 3; follower++) {
            stage.fault("at: 5s, do: slow-disk, target: coordinator " + follower + ", for: 3s")
                    .fault("at: 6500ms, do: pause, target: coordinator " + follower + ", for: 8s");
        }
        CompletableFuture<List<String>> parts = stage.partsAt(25_000, "start");

        assertThat(stage.play(70).result("start").decidedUs()).isGreaterThan(14_000_000);
        assertThat(parts.join()).containsExactly("a/fan PENDING");
    }
}
