package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is recorded of the time in which a sensor had no power, by the readings that it comes back with. */
class ReturningSensorTest {
    private final Path folder;

    ReturningSensorTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void oneNewReadingBesideAnotherPointsOldOneIsNoSureMatch() {
        Stage stage = room("when; rd a/x (\"v\", > 0); rd a/x (\"w\", > 0)")
                .withSensor("a/x", "w")
                .sample(3_000, "a/x", "w", 2)
                .fault("at: 6s, do: kill, target: device a/x, for: 20s")
                .sample(10_000, "a/x", "w", 0)
                .sample(15_000, "a/x", 1, "");

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    @Test
    void aMatchThatEndsJustAfterItsSensorReturnsIsOnRecord() {
        Stage stage = room("when; rd a/x (\"v\", > 0); rd a/y (\"v\", 0)")
                .fault("at: 6s, do: kill, target: device a/x, for: 20s")
                .fault("at: 25s, do: jam, target: device a/x, for: 5s")
                .sample(10_000, "a/x", 1, "")
                .sample(26_500, "a/y", 1, "");

        assertThat(stories(stage)).containsExactly("may have missed [a/x]");
    }

    @Test
    void aTimerThatHeardLinesRuleOutIsNotInDoubtOnceTheyAreForgotten() {
        Stage stage = room("when for 16s; rd a/x (\"v\", > 0); rd a/y (\"v\", > 0)")
                .fault("at: 14s, do: kill, target: device a/x, for: 22s")
                .sample(24_300, "a/y", 1, "")
                .sample(31_000, "a/x", 2, "")
                .sample(38_700, "a/y", 0, "")
                .sample(39_900, "a/x", 0, "");

        assertThat(stories(stage)).isEmpty();
    }

    @Test
    void aTimerThatRanIntoAnOutageIsOnRecordThoughAnotherAlternativeFiresAfterIt() {
        Stage stage = room("when for 4s; rd a/x (\"v\", > 0); or a/y (\"v\", > 0)")
                .sample(12_000, "a/x", 1, "")
                .sample(18_000, "a/x", 0, "")
                .fault("at: 32s, do: wipe, target: device a/x, for: 36s")
                .sample(36_000, "a/y", 2, "");
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 14s, do: kill, target: coordinator " + node + ", for: 42s");
        }

        assertThat(stories(stage)).hasSize(2).contains("may have missed [a/x]");
    }

    private Stage room(String when) {
        return new Stage(folder)
                .device("a/x", "sensor", "0")
                .device("a/y", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; " + when + "; do; put a/fan (\"v\", 80); end");
    }

    private List<String> stories(Stage stage) {
        return stage.play(120).attempts("purge").stream().map(Played::story).toList();
    }
}
