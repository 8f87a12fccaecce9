package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;

class EarnedBudgetTest {
    /** The damper is dead at first, so each round is still waiting for it when the next reader of the fan comes. */
    @Test
    void anAttemptWhoseOwnRoundsOpenABreakerNamesTheirCauseAndNotTheBattery(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .allowanceUa(0.3)
                .eventLasting("a/button", 3_600)
                .allowanceUa(50)
                .actuators("a/fan", "b/damper")
                .fault("at: 7900ms, do: kill, target: device b/damper, for: 1400ms")
                .rules(
                        "rule press; when; get a/button (\"v\", ?n); do; put a/fan (\"v\", ?n); put b/damper (\"v\", ?n); end")
                .sample(8_000, "a/button", 1, "");
        for (long atMs = 8_300; atMs < 20_000; atMs += 300) {
            stage.request(atMs, "look-" + atMs, Priority.SAFETY, "rd a/fan (\"v\", ?v)");
        }

        Played played = stage.playUnjudged(30);

        assertThat(played.attempts("press")).extracting(Attempt::reason).startsWith("deadline", "budget");
    }
}
