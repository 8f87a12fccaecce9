package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults that strike a building which has had nothing to do for some time. */
class AtRestTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "kill, gateway a/gw, 800",
        "isolate, gateway a/gw, 1500",
        "kill, leader a, 800",
        "isolate, leader a, 1500",
        "cut, leader a, 1500"
    })
    void aChangeAtTheMomentOfAFaultIsServedSoon(String fault, String target, int withinMs) {
        for (int atMs = 40_010; atMs < 41_000; atMs += 330) {
            Played played = stage("when")
                    .withBackup("a/spare")
                    .fault("at: " + atMs + "ms, do: " + fault + ", target: " + target + ", for: 10s")
                    .sample(atMs + 1, "a/smoke", 1, "purge")
                    .play(60);

            assertThat(played.commits("purge").get(0).decidedUs() / 1000 - atMs).isLessThan(withinMs);
        }
    }

    @Test
    void aPowerCutAddsLittleMoreThanItsOwnLengthToARulesRest() {
        Played played = stage("at most every 1m; when")
                .sample(5_000, "a/smoke", 1, "purge")
                .sample(7_000, "a/smoke", 0, "")
                .fault("at: 50s, do: kill, target: coordinators, for: 1s")
                .sample(58_000, "a/smoke", 1, "")
                .play(130);

        assertThat(played.commits("purge").get(1).decidedUs()).isBetween(65_000_000L, 69_000_000L);
    }

    /** With the time of the last entry for the present, it would date the held-up readings before the first match's end. */
    @Test
    void aMemberThatRejoinsAtRestLearnsTheTimeBeforeItLeads() {
        Stage stage = new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .device("a/door", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; when; rd a/smoke (\"v\", 1); rd a/door (\"v\", 1); do; put a/fan (\"v\", 1); end")
                .sample(62_000, "a/door", 1, "")
                .sample(80_000, "a/door", 0, "")
                .fault("at: 85s, do: jam, target: device a/smoke, for: 28s")
                .sample(95_000, "a/smoke", 1, "")
                .sample(100_000, "a/smoke", 0, "")
                .fault("at: 106s, do: kill, target: coordinator 2, for: 1ms")
                .fault("at: 108s, do: kill, target: coordinator 3, for: 1ms")
                .fault("at: 110s, do: kill, target: coordinator 1, for: 60s");

        assertThat(stage.play(200).attempts("purge")).isEmpty();
    }

    private Stage stage(String when) {
        return new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; " + when + "; rd a/smoke (\"v\", 1); do; put a/fan (\"v\", 1); end");
    }
}
