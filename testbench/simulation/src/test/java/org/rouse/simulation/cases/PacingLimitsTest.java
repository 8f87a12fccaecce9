package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.Energy;
import org.rouse.rules.Priority;

/** Where pacing lasts too long, or comes too late. */
class PacingLimitsTest {
    private static final String BOTH = "put a/latch (\"v\", 1)\nput a/far (\"v\", 1)";

    private final Stage stage;

    PacingLimitsTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    @Test
    @KnownBug(name = "long-lockout", failsWith = "why it is turned away")
    void aClientThatWasTooHastyIsServedOnceItGivesItsRequestTime() {
        beHastyUntil(120_000);
        Played played = stage.request(130_000, "patient", 5_000, BOTH).play(140);

        assertThat(played.result("patient").reason())
                .as("why it is turned away")
                .isNull();
    }

    @Test
    @KnownBug(name = "long-lockout", failsWith = "the commits once its rival has eased")
    void aRuleIsBackWithinTenSecondsOnceItsRivalComesOnlyNowAndThen(@TempDir Path folder) {
        for (long easesMs = 30_000; easesMs <= 70_000; easesMs += 10_000) {
            easeOff(new Stage(folder).path(2, 0.1), easesMs);
        }
    }

    private static void easeOff(Stage stage, long easesMs) {
        stage.device("a/smoke", "sensor", "0")
                .actuators("a/fan")
                .path(6, 0.2)
                .actuators("a/far-1", "a/far-2", "a/far-3");
        stage.rules(
                "rule airing\nwhen\n rd a/smoke (\"v\", 1)\ndo\n put a/fan (\"v\", 1)\n put a/far-* (\"v\", 1)\nend");
        stage.sample(2_500, "a/smoke", 1, "");
        for (long atMs = 2_000; atMs < easesMs + 15_000; atMs += atMs < easesMs ? 80 : 1_900) {
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "put a/fan (\"v\", 0)");
        }
        assertThat(stage.play(easesMs / 1_000 + 16).commits("airing"))
                .as("the commits once its rival has eased")
                .anyMatch(commit -> commit.decidedUs() < (easesMs + 12_000) * 1_000);
    }

    @Test
    @KnownBug(name = "new-leader-forgets-waste", failsWith = "the days that it has spent")
    void wasteIsLimitedThoughLeadersChange() {
        beHastyUntil(600_000);
        for (int atS = 60; atS < 600; atS += 60) {
            stage.fault("at: " + atS + "s, do: kill, target: leader a, for: 5s");
        }
        Energy energy = stage.play(600).totalEnergy("a/latch");

        assertThat((energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay())
                .as("the days that it has spent")
                .isLessThan(0.25);
    }

    @Test
    @KnownBug(name = "sensor-offers-are-not-paced", failsWith = "battery-bound: a/temp")
    void aRestlessSensorKeepsToTheBatteryTableThoughCoordinatorsAreFarApart() {
        stage.wireDelayMs(350).device("a/temp", "sensor", "0").actuators("a/valve", "b/valve");
        stage.rules(
                "rule follow\nwhen\n rd a/temp (\"v\", ?x > 0)\ndo\n put a/valve (\"v\", ?x)\n put b/valve (\"v\", ?x)\nend");
        LongStream.rangeClosed(1, 300).forEach(step -> stage.sample(step * 1_000, "a/temp", step, ""));

        assertThat(stage.play(300).attempts("follow")).isNotEmpty();
    }

    private void beHastyUntil(long untilMs) {
        stage.path(1, 0).actuators("a/latch").path(6, 0.1).actuators("a/far");
        for (long atMs = 1_000; atMs < untilMs; atMs += 300) {
            stage.request(atMs, "hasty" + atMs, 40, BOTH);
        }
    }
}
