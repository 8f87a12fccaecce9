package org.rouse.simulation.cases;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One point of a sensor begins a match, and another ends it at once. Seed 93000692 of {@code soak --rooms} found it: brief-match-raises-no-alarm. */
class BriefMatchAlarmTest {
    @TempDir
    Path folder;

    @Test
    void eachMatchOfTwentyMillisecondsCommitsOrRaisesTheAlarm() {
        play(20);
    }

    @Test
    void eachMatchOfAMillisecondRaisesTheAlarm() {
        play(1);
    }

    private void play(int lastsMs) {
        Stage stage = new Stage(folder)
                .allowanceUa(600)
                .device("a/x", "sensor", "0")
                .withSensor("a/x", "w")
                .actuators("a/fan")
                .rules(
                        "rule vent; priority safety; when; rd a/x (\"v\", 1); rd a/x (\"w\", 1); do; put a/fan (\"v\", 1); end");
        for (long atMs = 5_000; atMs < 100_000; atMs += 5_003) {
            stage.sample(atMs - 2_000, "a/x", "v", 1)
                    .sample(atMs, "a/x", "w", 1)
                    .sample(atMs + lastsMs, "a/x", "v", 0)
                    .sample(atMs + 1_000, "a/x", "w", 0);
        }
        stage.play(140);
    }
}
