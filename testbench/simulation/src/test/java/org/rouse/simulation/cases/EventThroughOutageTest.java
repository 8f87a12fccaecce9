package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A badge is shown at 5 s, its latch is slow to vote, and all coordinators lose power for 20 s. */
class EventThroughOutageTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"5200, 0", "5600, 0", "6500, 0", "5200, -19", "5600, -19", "5600, -3600"})
    void aBadgeThatExpiredUnderItsLockOpensNothingWhateverTheDateSays(int cutMs, long dateStepS) {
        Stage stage = door(5, cutMs);
        for (int node = 1; node <= 3; node++) {
            String name = "coordinator-" + node;
            stage.at(15_000, campus -> campus.jumpWallClock(name, dateStepS * 1_000_000));
        }

        assertThat(stage.playUnjudged(50).moves("a/latch")).isEmpty();
    }

    @Test
    void theNewLeaderCountsTheOutageAndAsksNobodyAboutTheBadge() {
        assertThat(door(5, 5_600).play(50).attempts("admit").stream().map(Played::story))
                .doesNotContain("nok", "committed");
    }

    @Test
    void aBadgeWithTimeLeftIsServed() {
        assertThat(door(60, 5_600).play(50).moves("a/latch")).containsExactly(7L);
    }

    private Stage door(int expiresS, int cutMs) {
        Stage stage = new Stage(folder)
                .actuators("a/latch")
                .eventLasting("a/reader", expiresS)
                .rules(lines(
                        "rule admit; deadline 25s; when; get a/reader ('v', ?id); do; put a/latch ('v', ?id); end"))
                .fault("at: 4s, do: jam, target: device a/latch, for: 10s")
                .sample(5_000, "a/reader", 7, "");
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: " + cutMs + "ms, do: kill, target: coordinator " + node + ", for: 20s");
        }
        return stage;
    }
}
