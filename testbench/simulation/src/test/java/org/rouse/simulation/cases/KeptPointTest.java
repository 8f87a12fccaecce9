package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.rules.Priority;

/** A damper's command waits after {@code then} for a fan that has died, and a client wants the damper. */
class KeptPointTest {
    private final Stage stage;

    KeptPointTest(@TempDir Path folder) {
        stage = new Stage(folder)
                .actuators("a/fan", "a/damper")
                .request(6_000, "purge", Priority.NORMAL, "put a/fan (\"v\", 1)\nthen\nput a/damper (\"v\", 1)")
                .request(25_000, "shut", 20_000, "put a/damper (\"v\", 2)")
                .fault("at: 6400ms, do: kill, target: device a/fan, for: 50s")
                .fault("at: 5s, do: slow-disk, target: coordinator 2, for: 3s")
                .fault("at: 5s, do: slow-disk, target: coordinator 3, for: 3s");
    }

    @Test
    void aCommitThatWaitedForAMajorityKeepsItsPointForTheWholeTime() {
        Played played = stage.fault("at: 6400ms, do: pause, target: coordinator 2, for: 8s")
                .fault("at: 6400ms, do: pause, target: coordinator 3, for: 8s")
                .play(70);

        assertThat(played.result("purge").decidedUs()).isGreaterThan(14_000_000);
        assertKeptForItsTime(played);
    }

    @Test
    void laterLeadersDoNotStartThatTimeAgain() {
        assertKeptForItsTime(stage.fault("at: 14s, do: kill, target: leader a, for: 2s")
                .fault("at: 21s, do: kill, target: leader a, for: 2s")
                .play(70));
    }

    private static void assertKeptForItsTime(Played played) {
        assertThat(played.result("shut").decidedUs() - played.result("purge").decidedUs())
                .isBetween(24_900_000L, 27_000_000L);
        assertThat(played.moves("a/damper")).containsExactly(2L);
    }
}
