package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;

/** A rule over two buildings gets three events a second for 20 s. A round trip between nodes takes 100 ms. */
class StagedRuleRateTest {
    private static final int EVENTS = 60;

    @TempDir
    Path folder;

    @Test
    void aRuleOfOneStageKeepsUp() {
        assertKeepsUp("put a/fan (\"v\", ?n); put b/lamp (\"v\", ?n)");
    }

    @Test
    @KnownBug(name = "then-falls-behind", failsWith = "the commits by 10 s after the last event")
    void aRuleOfTwoStagesKeepsUp() {
        assertKeepsUp("put a/fan (\"v\", ?n); then; put b/lamp (\"v\", ?n)");
    }

    private void assertKeepsUp(String actions) {
        Stage stage = new Stage(folder)
                .wireDelayMs(50)
                .allowanceUa(6_000)
                .device("a/button", "event", "")
                .actuators("a/fan", "b/lamp")
                .rules("rule press; when; get a/button (\"v\", ?n); do; " + actions + "; end");
        for (int event = 1; event <= EVENTS; event++) {
            stage.sample(5_000 + event * 20_000L / EVENTS, "a/button", event, "");
        }

        Played played = stage.playUnjudged(120);

        assertThat(played.commits("press")).hasSize(EVENTS);
        assertThat(played.commits("press").stream()
                        .filter(commit -> commit.decidedUs() <= 35_000_000)
                        .count())
                .as("the commits by 10 s after the last event")
                .isGreaterThanOrEqualTo(EVENTS * 9 / 10);
    }
}
