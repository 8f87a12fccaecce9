package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty rooms join for the first time, over some seconds and in any order. */
class FirstJoinTest {
    @ParameterizedTest
    @ValueSource(strings = {"a/window", "b/window"})
    void aSensorThatHasNeverBeenReadDoesNotSeemToHaveMetItsNone(String window, @TempDir Path folder) {
        Stage stage = new Stage(folder).rules("bag a/notes");
        for (int room = 0; room < 20; room++) {
            stage.device("a/probe-" + room, "sensor", "1")
                    .device(window + "-" + room, "sensor", "1")
                    .rules(
                            "rule note-%d; priority safety; when; rd a/probe-%d (\"v\", 1); none %s-%d (\"v\", 1); do; put a/notes (\"n\"); end"
                                    .formatted(room, room, window, room));
        }

        assertThat(stage.playUnjudged(30).record().transactions())
                .noneMatch(attempt -> attempt.doubt().mayHaveMissed());
    }

    @Test
    void theFirstReadingsOfOneSensorMakeNoMatchBetweenThem(@TempDir Path folder) {
        Played played = new Stage(folder)
                .device("a/probe", "sensor", "1")
                .withSensor("a/probe", "w")
                .rules("bag a/notes")
                .rules("rule note; when; rd a/probe (\"v\", 1); none a/probe (\"w\", 0); do; put a/notes (1); end")
                .play(20);

        assertThat(played.attempts("note")).isEmpty();
    }
}
