package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;

/** The first of two detectors is jammed from 15 s to 60 s, and what it then tells moves the ends of a match. */
class MatchDatesTest {
    private static final String EITHER = "rd any a/smoke-* (\"v\", 1)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"20400, 1", "25000, 2"})
    void aBreakPartsTwoMatchesOnlyIfItIsLongerThanTheErrorOfItsTimes(int secondFitsMs, int commits) {
        Stage stage = firstClearsUnheard(EITHER).sample(secondFitsMs, "a/smoke-2", 1, "");

        assertThat(stage.play(250).commits("purge")).hasSize(commits);
    }

    @Test
    void aCommitBelongsToTheMatchOfTheDetectorThatVotedForIt() {
        Stage stage = firstClearsUnheard(EITHER)
                .fault("at: 5s, do: jam, target: device a/fan, for: 25s")
                .sample(25_000, "a/smoke-2", 1, "");

        assertThat(stage.play(250).commits("purge")).hasSize(1);
    }

    @Test
    void aNewLeaderIsSureOfAMatchWhoseOtherLineEndedUnderTheLastOne() {
        Stage stage = stage("rd a/smoke-1 (\"v\", 1); rd a/smoke-2 (\"v\", 1)")
                .sample(20_000, "a/smoke-1", 1, "")
                .sample(25_000, "a/smoke-2", 1, "")
                .sample(35_000, "a/smoke-2", 0, "")
                .sample(40_000, "a/smoke-1", 0, "")
                .fault("at: 45s, do: kill, target: leader a, for: 5s");

        assertThat(stage.play(250).attempts("purge"))
                .singleElement()
                .matches(attempt -> attempt.missed() && attempt.doubt().equals(Attempt.Doubt.NONE));
    }

    private Stage firstClearsUnheard(String when) {
        return stage(when).sample(10_000, "a/smoke-1", 1, "").sample(20_000, "a/smoke-1", 0, "");
    }

    private Stage stage(String when) {
        return new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; when; " + when + "; do; put a/fan (\"v\", 1); end")
                .fault("at: 15s, do: jam, target: device a/smoke-1, for: 45s");
    }
}
