package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoLinesOnOneSensorTest {
    @Test
    void aMatchThatOneLineBreaksFiresAgainThoughTheOtherLineWasMetThroughout(@TempDir Path folder) {
        Played played = new Stage(folder)
                .device("a/left", "sensor", "8")
                .device("a/right", "sensor", "8")
                .actuators("a/fan")
                .rules(
                        "rule both; when; rd a/left (\"v\", != 6); rd a/right (\"v\", != 6); rd a/left (\"v\", _); do; put a/fan (\"v\", 1); end")
                .sample(5_000, "a/left", 6, "")
                .sample(10_000, "a/left", 5, "")
                .play(30);

        assertThat(played.commits("both")).hasSize(2);
    }
}
