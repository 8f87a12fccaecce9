package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.verification.Verifier;

/** Runs in which a rule does what the manual says, and which a check can easily misjudge. Each test first asserts what the rule did. */
class MisjudgedRecordsTest {
    private final Stage stage;

    MisjudgedRecordsTest(@TempDir Path folder) {
        stage = new Stage(folder).device("a/x", "sensor", "0");
    }

    @Test
    void aSensorThatHasYetToAnswerAfterABreakMayBeNamedThoughAnotherFilledTheBreak() {
        Played played = stage.device("a/y", "sensor", "0")
                .device("a/z", "sensor", "0")
                .actuators("a/fan")
                .rules("rule vent; when; rd a/x (\"v\", > 0); or a/y (\"v\", > 0); or a/z (\"v\", > 0)")
                .rules("do; put a/fan (\"v\", 1); end")
                .fault("at: 10s, do: jam, target: device a/y, for: 44s")
                .sample(27_000, "a/y", 2, "")
                .sample(47_200, "a/z", 2, "")
                .sample(50_000, "a/z", 0, "")
                .sample(50_300, "a/z", 2, "")
                .playUnjudged(70);

        assertThat(played.attempts("vent"))
                .map(Played::story)
                .containsExactly("committed", "may be a repeat [a/x, a/y]");
        assertPassesEveryCheck(played);
    }

    @Test
    void theMatchesInReadingsThatALockedSensorReportedAndNeverPublishedAreTrueMisses() {
        stage.deadband(0)
                .actuators("a/fan", "a/gate")
                .rules("rule vent; when; rd a/x (\"v\", > 4); do; put a/fan (\"v\", 1); end")
                .fault("at: 900ms, do: jam, target: device a/gate, for: 4s")
                .request(1_000, "lock", 4_000, "rd a/x (\"v\", 0); put a/gate (\"v\", 1)")
                .fault("at: 1300ms, do: jam, target: device a/x, for: 6s");
        for (int change = 1; change <= 100; change++) {
            stage.sample(1_400 + 20L * change, "a/x", 7L * (change % 2), "");
        }
        Played played = stage.playUnjudged(60);

        assertThat(played.attempts("vent")).hasSize(50);
        assertPassesEveryCheck(played);
    }

    private static void assertPassesEveryCheck(Played played) {
        assertThat(Verifier.verify(played.scenario(), played.record()).violations())
                .isEmpty();
    }
}
