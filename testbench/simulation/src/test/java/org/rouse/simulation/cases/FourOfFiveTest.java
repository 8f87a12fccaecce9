package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FourOfFiveTest {
    @TempDir
    Path folder;

    /** The first leader heard of the others' empty logs at the founding. A late reading makes its log the newest, so no other can win. */
    @Test
    void theFirstLeaderRecoversItsGroupWithoutAMemberThatWasOnceEmpty() {
        Stage stage = new Stage(folder)
                .setting("coordinators: 5")
                .setting("replicas: 5")
                .device("a/s", "sensor", "0")
                .actuators("a/fan")
                .fault("at: 2s, do: kill, target: coordinator 5");
        for (int node = 2; node <= 4; node++) {
            stage.fault("at: 3s, do: kill, target: coordinator " + node + ", for: 3s");
        }
        Played played = stage.sample(3_010, "a/s", 1, "")
                .request(20_000, "run", NORMAL, lines("put a/fan ('v', 1)"))
                .play(30);

        assertThat(played.moves("a/fan")).containsExactly(1L);
    }
}
