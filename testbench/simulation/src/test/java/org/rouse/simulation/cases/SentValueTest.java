package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;

/** A new reading that only changes what a rule sends to actuators does not stop its firing. */
class SentValueTest {
    private final Stage stage;

    SentValueTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    @Test
    void aFiringCommitsWithTheValueThatWasVouchedForAndThenFiresAgain() {
        Played played = restlessLight("put a/blind-* (\"v\", ?x)").play(40);

        assertThat(played.attempts("follow"))
                .filteredOn(attempt -> "nok".equals(attempt.reason()))
                .isEmpty();
        assertThat(played.moves("a/blind-1")).hasSizeGreaterThan(8).isSorted().endsWith(200L);
    }

    @Test
    void aValueThatFeedsAnIfStillWithdraws() {
        Played played =
                restlessLight("if ?x < 1000\n put a/blind-* (\"v\", ?x)").play(40);

        assertThat(played.attempts("follow")).anyMatch(attempt -> "nok".equals(attempt.reason()));
        assertThat(played.moves("a/blind-1")).hasSizeLessThan(8).endsWith(200L);
    }

    @Test
    void aRuleOfHigherPriorityGetsTheNewReadingWithoutWaitingForTheFiring() {
        stage.path(1, 0)
                .device("a/wind", "sensor", "0")
                .actuators("a/awning", "a/blind")
                .rules(
                        "rule follow\n priority comfort\nwhen\n rd a/wind (\"v\", ?x > 0)\ndo\n put a/blind (\"v\", ?x)\nend")
                .rules(
                        "rule storm\n priority safety\nwhen\n rd a/wind (\"v\", > 50)\ndo\n put a/awning (\"v\", 1)\nend")
                .fault("at: 9s, do: jam, target: device a/blind, for: 3s");
        stage.sample(10_000, "a/wind", 10, "").sample(10_100, "a/wind", 20, "").sample(10_400, "a/wind", 60, "storm");
        Played played = stage.play(30);

        assertThat(played.commits("storm").get(0).decidedUs()).isLessThan(10_800_000);
        assertThat(played.moves("a/blind")).endsWith(60L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aFanFollowsTheHighestOfManyRestlessZones(String building) {
        StringBuilder when = new StringBuilder("rule trim\n at most every 10s\nwhen\n rd a/mode (\"v\", 1)\n");
        StringBuilder highest = new StringBuilder("0");
        stage.device("a/mode", "actuator", "1").actuators("a/fan");
        for (int zone = 0; zone < 20; zone++) {
            stage.device(building + "/zone-" + zone, "sensor", "1");
            when.append(" rd " + building + "/zone-" + zone + " (\"v\", ?x" + zone + ")\n");
            highest.append(", ?x" + zone);
            for (long atMs = 1_000 + 100L * zone; atMs < 60_000; atMs += 2_000) {
                stage.sample(atMs, building + "/zone-" + zone, atMs, "");
            }
        }
        Played played = stage.rules(when + "do\n put a/fan (\"v\", max(" + highest + "))\nend")
                .play(80);

        assertThat(played.moves("a/fan")).hasSizeGreaterThanOrEqualTo(5).endsWith(59_900L);
    }

    /** They take longer to vote than a value may be behind. A gateway that is new has not seen what they locked. */
    @ParameterizedTest
    @CsvSource({"a, put, false", "a, put, true", "b, put, false", "a, hold, true", "b, hold, false"})
    void manyFarActuatorsVoteOnceAndActOnTheNewestValue(String building, String verb, boolean losesGateway) {
        stage.path(1, 0).device("a/lux", "sensor", "0").path(3, 0.2);
        LongStream.rangeClosed(1, 130).forEach(blind -> stage.actuators(building + "/blind-" + blind));
        LongStream.rangeClosed(1, 100).forEach(step -> stage.sample(1_000 + step * 100, "a/lux", step, ""));
        if (losesGateway) {
            stage.fault("when: decided follow, do: kill, target: gateway a/gw, for: 1s");
        }
        Played played = stage.rules(
                        "rule follow\n deadline 15s\n at most every 600s\nwhen\n rd a/lux (\"v\", ?x > 0)\ndo\n " + verb
                                + " " + building + "/blind-* (\"v\", ?x)\nend")
                .play(30);

        // A sensor that stays locked for seconds runs out of room, and what it passes over may have broken the match.
        boolean passedOver = played.lines("a/lux", DeviceLine.Event.PUBLISH).size() < 100;
        assertThat(played.attempts("follow"))
                .filteredOn(attempt -> !(passedOver && attempt.doubt().mayHaveMissed()))
                .singleElement()
                .matches(Attempt::committed);
        assertThat(played.moves(building + "/blind-1")).singleElement().matches(value -> value > 10);
    }

    /** The light changes ten times a second, and the blinds take longer than that to vote. */
    private Stage restlessLight(String actions) {
        stage.device("a/lux", "sensor", "0").path(3, 0.2);
        LongStream.rangeClosed(1, 10).forEach(blind -> stage.actuators("a/blind-" + blind));
        LongStream.rangeClosed(1, 200).forEach(step -> stage.sample(1_000 + step * 100, "a/lux", step, ""));
        return stage.rules("rule follow\nwhen\n rd a/lux (\"v\", ?x > 0)\ndo\n " + actions + "\nend");
    }
}
