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

    @Test
    void anEndThatIsHeardLateOnBothLinesDoesNotHideTheNextMatch(@TempDir Path other) {
        Played played = new Stage(other)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules(
                        "rule purge; when; rd any a/smoke-* (\"v\", > 50); or a/smoke-2 (\"v\", > 30); do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-2", 80, "")
                .fault("at: 18s, do: jam, target: device a/smoke-2, for: 22s")
                .sample(20_000, "a/smoke-2", 0, "")
                .sample(30_000, "a/smoke-1", 80, "")
                .request(40_010, "calls", 5_000, "rd a/smoke-2 (\"v\", _)")
                .play(100);

        assertThat(played.commits("purge")).hasSize(2);
    }
}
