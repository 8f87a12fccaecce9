package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.Attempt;
import org.rouse.simulation.soak.Soak;

/** The histories of rooms that still get a wrong record. Each must pass every check. */
class OpenMatchBugsTest {
    private static final String BUG = "rare-histories-get-a-wrong-record";
    private static final String EITHER = "rd a/s-1 (\"v\", > 0); or a/s-2 (\"v\", > 0); ";
    private static final String NO_RECORD = "no attempt on record";

    @TempDir
    Path folder;

    @Test
    @KnownBug(name = BUG, failsWith = NO_RECORD)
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
    @KnownBug(name = BUG, failsWith = "no-false-miss")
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
    @KnownBug(name = BUG, failsWith = "nothing kept it from being heard")
    void aDoubtAfterOneDetectorsBootNamesNoOther() {
        assertThat(Soak.runRoom(201916, null).failures()).isEmpty();
    }

    @Test
    @KnownBug(name = BUG, failsWith = NO_RECORD)
    void aMatchAfterASensorsPowerCutInAnOutageOfAllCoordinatorsIsOnRecord() {
        assertThat(Soak.runRoom(300434, null).failures()).isEmpty();
    }

    @Test
    @KnownBug(name = BUG, failsWith = "no-false-miss")
    void aReadingFromBeforeAPowerCutMakesNoSureMiss() {
        assertThat(Soak.runRoom(203478, null).failures()).isEmpty();
    }

    @Test
    @KnownBug(name = BUG, failsWith = "`repeat` alarm")
    void aSensorThatBootsInAPauseProvesNoRepeat() {
        assertThat(Soak.runRoom(204498, null).failures()).isEmpty();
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
