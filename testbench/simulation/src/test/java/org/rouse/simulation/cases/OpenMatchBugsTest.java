package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;
import org.rouse.simulation.soak.Soak;

/** Rare histories of rooms that get a wrong record, or once did. Each must pass every check. */
class OpenMatchBugsTest {
    private static final String EITHER = "rd a/s-1 (\"v\", > 0); or a/s-2 (\"v\", > 0); ";

    /** The tuple that the first line takes fits the second too. */
    private static final String LAST = "get a/pile (\"v\", > 4); none a/pile (\"v\", != 7); ";

    @TempDir
    Path folder;

    @Test
    void aTimedMatchWhoseLastLineIsHeardOnlyAfterAnOutageOfAllCoordinatorsIsOnRecord() {
        Stage stage = stage("priority safety; when for 10s; " + EITHER + "none a/s-3 (\"v\", > 0)")
                .sample(18_000, "a/s-3", 1, "")
                .fault("at: 56s, do: jam, target: device a/s-3, for: 60s")
                .sample(60_000, "a/s-2", 1, "")
                .sample(72_000, "a/s-3", 0, "")
                .sample(90_000, "a/s-2", 0, "")
                .fault("at: 104s, do: kill, target: coordinators, for: 24s");

        assertThat(stage.play(300).attempts("purge")).hasSize(1);
    }

    @Test
    void anEarlierMatchIsOnRecordThoughItsLateLineCompletesAnotherAfterAnOutageOfAllCoordinators() {
        Stage stage = stage("priority safety; when for 10s; rd a/s-1 (\"v\", > 0); none a/s-3 (\"v\", > 0)")
                .sample(18_000, "a/s-3", 1, "")
                .fault("at: 56s, do: jam, target: device a/s-3, for: 60s")
                .sample(60_000, "a/s-1", 1, "")
                .sample(72_000, "a/s-3", 0, "")
                .sample(90_000, "a/s-1", 0, "")
                .sample(102_000, "a/s-1", 1, "")
                .fault("at: 104s, do: kill, target: coordinators, for: 24s");

        Played played = stage.play(300);

        assertThat(played.commits("purge")).hasSize(1);
        assertThat(played.attempts("purge")).filteredOn(Attempt::missed).hasSize(1);
    }

    @Test
    void aTimedMatchThatFollowsASensorsPowerCutInAnOutageKeepsItsLength() {
        Stage stage = stage("when for 8s; rd a/s-1 (\"v\", > 0)")
                .sample(6_000, "a/s-1", 1, "")
                .fault("at: 20s, do: kill, target: coordinators, for: 36s")
                .sample(24_000, "a/s-1", 0, "")
                .fault("at: 32s, do: kill, target: device a/s-1, for: 6s")
                .sample(44_000, "a/s-1", 1, "")
                .sample(60_000, "a/s-1", 0, "");

        assertThat(stage.play(200).attempts("purge")).hasSize(2);
    }

    @Test
    void aTimedMatchThatFollowsASensorsPowerCutInAnOutageKeepsItsLengthUnderTheNextLeader() {
        Stage stage = stage("when for 16s; rd a/s-1 (\"v\", > 0)")
                .sample(2_000, "a/s-1", 1, "")
                .fault("at: 20s, do: kill, target: coordinators, for: 36s")
                .sample(24_000, "a/s-1", 0, "")
                .fault("at: 32s, do: kill, target: device a/s-1, for: 6s")
                .sample(44_000, "a/s-1", 1, "")
                .fault("at: 63s, do: kill, target: leader a, for: 5s")
                .sample(69_000, "a/s-1", 0, "");

        assertThat(stage.play(200).attempts("purge")).hasSize(2);
    }

    @Test
    void aMatchWhoseBeginningALateReadingMovesIsMissedOnce() {
        for (int lateMs = 0; lateMs <= 4_000; lateMs += 1_000) {
            Stage stage = stage("priority safety; when; " + EITHER + "rd a/s-3 (\"v\", > 0)")
                    .sample(30_000, "a/s-1", 1, "")
                    .fault("at: 32s, do: jam, target: device a/s-1, for: " + (36_000 + lateMs) + "ms")
                    .fault("at: 26s, do: jam, target: device a/s-2, for: 42s")
                    .fault("at: 44s, do: jam, target: device a/s-3, for: 24s")
                    .sample(36_000, "a/s-1", 0, "")
                    .sample(48_000, "a/s-3", 1, "")
                    .sample(54_000, "a/s-2", 1, "")
                    .sample(60_000, "a/s-2", 0, "")
                    .sample(66_000, "a/s-3", 0, "");

            assertThat(stage.play(200).attempts("purge"))
                    .filteredOn(Attempt::missed)
                    .hasSizeLessThan(2);
        }
    }

    @Test
    void aMatchThatEndsWithinASecondOfItsSensorsBootIsOnRecord() {
        Stage stage = stage("when; none a/s-1 (\"v\", 0)")
                .sample(12_000, "a/s-1", 2, "")
                .fault("at: 22s, do: kill, target: device a/s-1, for: 20s")
                .sample(29_000, "a/s-1", 0, "")
                .sample(31_000, "a/s-1", 2, "")
                .sample(42_900, "a/s-1", 0, "");

        assertThat(stage.play(200).attempts("purge")).anyMatch(Attempt::missed);
    }

    @Test
    void aReadingWhoseAgeAPowerCutLostMakesNoSureMiss() {
        Stage stage = stage("priority safety; when; " + EITHER + "none a/s-3 (\"v\", > 0)")
                .sample(18_000, "a/s-2", 1, "")
                .fault("at: 20s, do: kill, target: coordinators, for: 24s")
                .sample(30_000, "a/s-1", 1, "")
                .fault("at: 32s, do: kill, target: device a/s-1, for: 48s")
                .sample(36_000, "a/s-1", 0, "")
                .sample(42_000, "a/s-2", 0, "");

        assertThat(stage.play(250).commits("purge")).hasSize(1);
    }

    @Test
    void aMatchThatASecondTupleEndsForANoneBelowAGetIsMissed() {
        Stage looping = new Stage(folder.resolve("loop"))
                .rules("bag a/pile holds (\"v\", 5)")
                .rules("rule again; when; " + LAST + "do; put a/pile (\"v\", 5); end")
                .request(20_000, "second", Priority.NORMAL, "put a/pile (\"v\", 0)");

        assertThat(looping.play(40).attempts("again"))
                .filteredOn(Attempt::missed)
                .hasSize(1);
    }

    @Test
    void aLateReadingMakesNoMatchOfANoneThatASecondTupleFailsBelowAGet() {
        Stage stage = stage("when; " + LAST + "rd a/s-1 (\"v\", > 0)")
                .rules("bag a/pile holds (\"v\", 5), (\"v\", 0)")
                .fault("at: 8s, do: jam, target: device a/s-1, for: 30s")
                .sample(10_000, "a/s-1", 1, "")
                .request(15_000, "third", Priority.NORMAL, "put a/pile (\"v\", 7)")
                .sample(20_000, "a/s-1", 0, "");

        assertThat(stage.play(120).attempts("purge")).isEmpty();
    }

    @Test
    void aJoinThatHeldInAnOutageOfAllCoordinatorsIsOnRecord() {
        assertThat(Soak.runRoom(201522, null).failures()).isEmpty();
    }

    @Test
    void aTimedMatchOnTwoPointsOfOneDeviceInAPauseIsOnRecord() {
        assertThat(Soak.runRoom(201924, null).failures()).isEmpty();
    }

    @Test
    void aTimedMatchThatSpansAnOutageAndAPauseIsOnRecord() {
        assertThat(Soak.runRoom(202780, null).failures()).isEmpty();
    }

    @Test
    void aDoubtAfterOneDetectorsBootNamesNoOther() {
        assertThat(Soak.runRoom(201916, null).failures()).isEmpty();
    }

    @Test
    void aMatchAfterASensorsPowerCutInAnOutageOfAllCoordinatorsIsOnRecord() {
        assertThat(Soak.runRoom(300434, null).failures()).isEmpty();
    }

    @Test
    void aReadingFromBeforeAPowerCutMakesNoSureMiss() {
        assertThat(Soak.runRoom(203478, null).failures()).isEmpty();
    }

    @Test
    void aSensorThatBootsInAPauseProvesNoRepeat() {
        assertThat(Soak.runRoom(204498, null).failures()).isEmpty();
    }

    @Test
    void aBreakOfATenthOfASecondBetweenTwoDevicesMakesNoFalseMiss() {
        assertThat(Soak.runRoom(300627, null).failures()).isEmpty();
    }

    @Test
    void aMatchOnAFarSensorThatIsJammedThroughItsBuildingsPauseIsOnRecord() {
        assertThat(Soak.runRoom(203008, null).failures()).isEmpty();
    }

    @Test
    void aSafetyRuleFiresForASecondDetectorThoughAllCoordinatorsGoDownWhileItAsksTheFirst() {
        Stage stage = stage("priority safety; when; rd any a/s-* (\"v\", > 0)")
                .sample(18_000, "a/s-3", 1, "")
                .fault("at: 68s, do: jam, target: device a/s-3, for: 48s")
                .sample(72_000, "a/s-3", 0, "")
                .sample(102_000, "a/s-1", 1, "")
                .fault("at: 104s, do: kill, target: coordinators, for: 24s");

        assertThat(stage.play(300).commits("purge")).hasSize(2);
    }

    @Test
    void aSecondDetectorsTimerStartsAgainAtEachOutageAndItsCommitNamesTheFirstDetector() {
        Stage stage = stage("priority safety; when for 10s; rd any a/s-* (\"v\", > 0)")
                .sample(18_000, "a/s-3", 1, "")
                .fault("at: 68s, do: jam, target: device a/s-3, for: 48s")
                .sample(72_000, "a/s-3", 0, "")
                .sample(102_000, "a/s-1", 1, "")
                .fault("at: 104s, do: kill, target: coordinators, for: 24s")
                .fault("at: 137s, do: kill, target: coordinators, for: 23s");

        List<Attempt> commits = stage.play(300).commits("purge");

        assertThat(commits).hasSize(2);
        assertThat(commits.get(1).decidedUs()).isGreaterThan(170_000_000);
        assertThat(commits.get(1).doubt().unheard()).containsExactly("a/s-3");
    }

    @Test
    void anEditOfARuleOnARestlessSensorNamesNobodyAsUnheard() {
        assertThat(Soak.runRoom(400066, null).failures()).isEmpty();
    }

    private Stage stage(String head) {
        return new Stage(folder)
                .device("a/s-1", "sensor", "0")
                .device("a/s-2", "sensor", "0")
                .device("a/s-3", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; " + head + "; do; put a/fan (\"v\", 1); end");
    }
}
