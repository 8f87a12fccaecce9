package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.Priority;

class DeadlineReasonTest {
    /** Both rules look again every 50 ms, and each has the slot for a trip, so some deadlines fall while one is queued. */
    @ParameterizedTest
    @ValueSource(ints = {10, 20, 40})
    void aFiringThatWaitedForAHoldNamesItThoughItsLastRoundWasQueuedForAMoment(int wireDelayMs, @TempDir Path folder) {
        Stage stage = new Stage(folder).wireDelayMs(wireDelayMs).device("a/count", "slot", "0");
        stage.actuators("b/fan").request(1_000, "hold", Priority.SAFETY, "hold b/fan (\"v\", 0)");
        for (String rule : List.of("press", "other")) {
            stage.eventLasting("a/" + rule, 3_600)
                    .sample(rule.equals("press") ? 3_000 : 3_013, "a/" + rule, 1, "")
                    .rules("""
                    rule %1$s
                    when
                      get a/%1$s ("v", _)
                    do
                      get a/count ("v", ?n)
                      put a/count ("v", ?n + 1)
                      put b/fan ("v", ?n + 1)
                    end
                    """.formatted(rule));
        }

        assertThat(stage.play(60).record().transactions())
                .filteredOn(attempt -> attempt.rule() != null)
                .extracting(attempt -> attempt.reason() + " " + attempt.bag())
                .containsOnly("nok b/fan");
    }
}
