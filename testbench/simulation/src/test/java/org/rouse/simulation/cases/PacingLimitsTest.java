package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Energy;
import org.rouse.rules.Priority;

/** Where pacing lasts too long, or comes too late. */
class PacingLimitsTest {
    private static final String BOTH = "put a/latch (\"v\", 1)\nput a/far (\"v\", 1)";

    private static final long CLIENTS_END_MS = 255_000;

    private final Stage stage;

    PacingLimitsTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    @Test
    void aClientThatWasTooHastyIsServedOnceItGivesItsRequestTime() {
        beHastyUntil(120_000);
        Played played = stage.request(130_000, "patient", 5_000, BOTH).play(140);

        assertThat(played.result("patient").reason())
                .as("why it is turned away")
                .isNull();
    }

    @Test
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
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "put a/fan (\"v\", 1)");
        }
        assertThat(stage.play(easesMs / 1_000 + 16).commits("airing"))
                .as("the commits once its rival has eased")
                .anyMatch(commit -> commit.decidedUs() < (easesMs + 12_000) * 1_000);
    }

    @Test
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
    void theWasteOfARuleWhichKeepsGivingWayIsLimitedThoughLeadersChange() {
        stage.device("a/smoke", "sensor", "0")
                .allowanceUa(6_000)
                .actuators("a/fan")
                .allowanceUa(6);
        stage.path(6, 0.2).actuators("a/far-1", "a/far-2", "a/far-3").sample(2_500, "a/smoke", 1, "");
        stage.rules(
                "rule airing\nwhen\n rd a/smoke (\"v\", ?x > 0)\ndo\n put a/fan (\"v\", ?x)\n put a/far-* (\"v\", 1)\nend");
        for (long atMs = 2_000; atMs < 600_000; atMs += 80) {
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "put a/fan (\"v\", 0)");
        }
        for (int atS = 30; atS < 600; atS += 30) {
            stage.sample(atS * 1_000L + 5_000, "a/smoke", atS, "");
            stage.fault("at: " + atS + "s, do: kill, target: leader a, for: 5s");
        }
        Energy energy = stage.play(600).totalEnergy("a/far-1");

        assertThat((energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay())
                .isLessThan(0.25);
    }

    @Test
    void aRuleOnReadingsIsNotSlowedForWhatClientsHaveSpentThoughItsLeaderChanges() {
        stage.device("a/temp", "sensor", "0").allowanceUa(1).actuators("a/valve");
        stage.rules("rule follow\nwhen\n rd a/temp (\"v\", ?x > 0)\ndo\n put a/valve (\"v\", ?x)\nend");
        for (long atMs = 1_000; atMs < CLIENTS_END_MS; atMs += 250) {
            stage.request(atMs, "k" + atMs, Priority.NORMAL, "put a/valve (\"v\", 0)");
        }
        stage.fault("at: " + (CLIENTS_END_MS + 2_000) + "ms, do: kill, target: leader a, for: 5s");
        LongStream.rangeClosed(1, 10)
                .forEach(step -> stage.sample(CLIENTS_END_MS + 10_000 + step * 2_000, "a/temp", step, ""));
        Played played = stage.play(CLIENTS_END_MS / 1_000 + 35);

        assertThat(played.commits("follow")).hasSize(10);
        Energy energy = played.totalEnergy("a/valve");
        assertThat((energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay())
                .isBetween(1.75, 2.1);
    }

    @Test
    void aRuleThatWantsNoEventIsBackOnceItsDeviceHasDroppedThoseFromBeforeAPowerCut() {
        stage.device("a/smoke", "sensor", "0")
                .allowanceUa(0.3)
                .device("a/reader", "event", "")
                .allowanceUa(6)
                .actuators("a/fan");
        stage.rules(
                "rule airing\nwhen\n rd a/smoke (\"v\", 1)\n none a/reader (\"v\", _)\ndo\n put a/fan (\"v\", 1)\nend");
        stage.sample(1_000, "a/reader", 7, "").sample(15_000, "a/smoke", 1, "");
        stage.fault("at: 3s, do: kill, target: coordinators, for: 2s")
                .fault("at: 4s, do: kill, target: device a/reader, for: 2s");

        assertThat(stage.play(90).commits("airing")).anyMatch(commit -> commit.decidedUs() < 85_000_000);
    }

    @Test
    void aRestlessSensorKeepsToTheBatteryTableThoughCoordinatorsAreFarApart() {
        followARestlessSensor(350);
    }

    @Test
    void aRestlessSensorKeepsToTheBatteryTableAtARoundTripOfNineTenthsOfASecond() {
        followARestlessSensor(450);
    }

    @Test
    void aRestlessSensorKeepsToTheBatteryTableForAWholeHour() {
        followARestlessSensor(360, 3_600);
    }

    @Test
    void aRestlessSensorKeepsToTheBatteryTableForAWholeHourAtARoundTripOfNearlyASecond() {
        followARestlessSensor(470, 3_600);
    }

    @Test
    void aRestlessSensorKeepsToTheBatteryTableForAWholeHourInWhichItsRuleCommitsNowAndThen() {
        followARestlessSensor(265, 3_600);
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 300, 330, 340, 400})
    void aRestlessSensorsVotesAreFreshAtTheCommitWhateverTheRoundTrip(int wireDelayMs) {
        followARestlessSensor(wireDelayMs);
    }

    @Test
    void aReadingThatLastsIsStillFollowedAtARoundTripOfTwoThirdsOfASecond() {
        follow(330);
        Played played = stage.sample(5_000, "a/temp", 7, "").play(30);

        assertThat(played.moves("b/valve")).containsExactly(7L);
    }

    private void follow(int wireDelayMs) {
        stage.wireDelayMs(wireDelayMs).device("a/temp", "sensor", "0").actuators("a/valve", "b/valve");
        stage.rules(
                "rule follow\nwhen\n rd a/temp (\"v\", ?x > 0)\ndo\n put a/valve (\"v\", ?x)\n put b/valve (\"v\", ?x)\nend");
    }

    private void followARestlessSensor(int wireDelayMs) {
        followARestlessSensor(wireDelayMs, 300);
    }

    private void followARestlessSensor(int wireDelayMs, int forS) {
        follow(wireDelayMs);
        LongStream.rangeClosed(1, forS).forEach(step -> stage.sample(step * 1_000, "a/temp", step, ""));

        assertThat(stage.play(forS).attempts("follow")).isNotEmpty();
    }

    @Test
    void aSensorWhoseReadingsSetNothingOffForHalfAnHourKeepsToTheBatteryTableAndItsRuleStillFires() {
        stage.device("a/temp", "sensor", "0").actuators("a/valve");
        stage.rules("rule hot\nwhen\n rd a/temp (\"v\", ?x > 5000)\ndo\n put a/valve (\"v\", 1)\nend");
        LongStream.rangeClosed(1, 1_800).forEach(step -> stage.sample(step * 1_000, "a/temp", step, ""));
        Played played = stage.sample(1_801_000, "a/temp", 6_000, "").play(1_803);

        Energy energy = played.totalEnergy("a/temp");
        assertThat((energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay())
                .as("the days that it has spent beside its reports")
                .isLessThan(0.1);
        assertThat(played.commits("hot")).hasSize(1);
    }

    private void beHastyUntil(long untilMs) {
        stage.path(1, 0).actuators("a/latch").path(6, 0.1).actuators("a/far");
        for (long atMs = 1_000; atMs < untilMs; atMs += 300) {
            stage.request(atMs, "hasty" + atMs, 40, BOTH);
        }
    }
}
