package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Matches that really were missed, though they leave little trace in a run's record. The checks must accept each. */
class TrueMissesTest {
    @TempDir
    Path folder;

    /** The offer for the first reading is never answered, so the rest never enter the device's bag. */
    @Test
    void readingsThatWereSentFromBehindALockAndThenWipedAreMissedMatches() {
        Stage stage = new Stage(folder)
                .deadband(2)
                .device("a/probe", "sensor", "0")
                .actuators("a/fan")
                .rules("rule vent; when; rd a/probe (\"v\", > 4); do; put a/fan (\"v\", 1); end")
                .fault("at: 9990ms, do: kill, target: coordinators, for: 3s")
                .fault("at: 11500ms, do: wipe, target: device a/probe, for: 10s");
        for (int step = 0; step < 10; step++) {
            stage.sample(10_000 + 100 * step, "a/probe", step % 2 == 0 ? 9 : 0, "");
        }

        assertThat(stage.play(60).attempts("vent"))
                .map(Played::story)
                .hasSize(5)
                .containsOnly("missed");
    }

    /** wiped-sensor-hides-a-timed-match: its room has matched for 18 s, and it has told of the last 12. */
    @Test
    void aTimedMatchThatBeganWhileAWipedSensorWaitedToJoinMayHaveBeenMissed() {
        Stage stage = new Stage(folder)
                .device("a/probe", "sensor", "0")
                .actuators("a/fan")
                .rules("rule vent; when for 16s; rd a/probe (\"v\", > 0); do; put a/fan (\"v\", 1); end")
                .fault("at: 5s, do: wipe, target: device a/probe, for: 2s")
                .fault("at: 4s, do: jam, target: device a/probe, for: 22s")
                .sample(20_000, "a/probe", 1, "")
                .sample(38_000, "a/probe", 0, "");

        assertThat(stage.playUnjudged(90).attempts("vent")).singleElement().matches(attempt -> attempt.doubt()
                .mayHaveMissed());
    }

    /** The probes join one after another, so the token goes before the last of them is heard. */
    @Test
    void aMatchThatACommitEndsBeforeItsSensorFirstJoinsMayHaveBeenMissed() {
        Stage stage = new Stage(folder)
                .rules("bag a/tokens holds (\"t\"); bag a/notes")
                .rules("rule take; when for 2s; rd a/tokens (\"t\"); do; get a/tokens (\"t\"); end")
                .rules("rule note for device d in a/probe-*; when; rd {d} (\"v\", 1); rd a/tokens (\"t\");"
                        + " do; put a/notes (\"n\"); end");
        for (int number = 0; number < 20; number++) {
            stage.device("a/probe-" + number, "sensor", "1");
        }

        assertThat(stage.play(60).record().transactions())
                .anyMatch(attempt -> attempt.doubt().mayHaveMissed());
    }
}
