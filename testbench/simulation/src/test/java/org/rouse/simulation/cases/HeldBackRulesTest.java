package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.Attempt;

/** A rule waits to spare its sensor's battery. */
class HeldBackRulesTest {
    private static final String VENT = "rule vent; when; rd a/x (\"v\", > 0); do; put a/fan (\"v\", 1); ";

    @Test
    @KnownBug(name = "held-back", failsWith = "the reasons given while the token is gone")
    void aRuleThatLacksAFarTupleDoesNotBlameItsSensorsBattery(@TempDir Path folder) {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .allowanceUa(1)
                .device("a/x", "sensor", "0")
                .rules("bag b/tokens holds (\"t\")")
                .rules(VENT + "rd b/tokens (\"t\"); end")
                .request(500, "take", 5_000, "get b/tokens (\"t\")")
                .sample(1_000, "a/x", 1, "")
                .request(120_000, "return", 5_000, "put b/tokens (\"t\")")
                .play(200);

        assertThat(played.commits("vent"))
                .map(Attempt::decidedUs)
                .as("a commit within 10 s of the token's return")
                .anyMatch(atUs -> atUs < 130_000_000);
        assertThat(played.attempts("vent"))
                .map(Played::story)
                .as("the reasons given while the token is gone")
                .doesNotContain("budget");
    }

    @Test
    void aLastingMatchOfASlowedRuleIsOnRecordWithinTwoMinutes(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .path(3, 0)
                .allowanceUa(0.1)
                .device("a/x", "sensor", "0")
                .rules(VENT + "end");
        for (int read = 1; read <= 300; read++) {
            stage.request(2_500L * read, "read-" + read, 2_000, "none a/x (\"v\", 5)");
        }

        Played played = stage.sample(800_000, "a/x", 1, "")
                .sample(810_000, "a/x", 0, "")
                .sample(820_000, "a/x", 1, "")
                .playUnjudged(940);

        assertThat(played.attempts("vent"))
                .map(Attempt::decidedUs)
                .as("a record of the last match")
                .anyMatch(atUs -> atUs > 820_000_000);
    }
}
