package org.rouse.simulation.cases;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.record.DeviceLine.Event.ACT;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** A rule names thirty dampers, so each is briefed to ignore the calls that go on after such a crowd's commit. */
class NextCommandTest {
    private final Stage stage;

    NextCommandTest(@TempDir Path folder) {
        stage = new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .device("a/co2", "sensor", "0")
                .actuators(IntStream.range(0, 30).mapToObj(n -> "a/damper-" + n).toArray(String[]::new))
                .rules("""
                        rule smoke
                        when
                          rd a/smoke ("v", 1)
                        do
                          put a/damper-* ("v", 0)
                        end
                        rule air
                        when
                          rd a/co2 ("v", 1)
                        do
                          put a/damper-0 ("v", 50)
                        end
                        """);
    }

    @Test
    void aCrowdsMemberTakesOneCommandAfterAnotherAtOnce() {
        stage.request(1_000, "briefs", Priority.NORMAL, "put a/damper-0 (\"v\", 1)");
        stage.sample(5_000, "a/co2", 1, "");
        for (int n = 1; n <= 3; n++) {
            stage.request(5_000 + 70L * n, "k" + n, Priority.NORMAL, "put a/damper-0 (\"v\", " + n + ")");
        }

        List<DeviceLine> acts = stage.play(10).lines("a/damper-0", ACT);

        assertThat(acts).hasSize(5);
        for (int n = 1; n <= 3; n++) {
            assertThat(acts.get(n + 1).atUs() / 1_000 - (5_000 + 70L * n)).isLessThan(40);
        }
    }

    @Test
    void aMemberThatIsAloneInItsStageAcknowledgesAtOnce() {
        stage.actuators("a/damper-fan")
                .rules("""
                rule purge
                when
                  rd a/co2 ("v", 2)
                do
                  put a/damper-fan ("v", 80)
                then
                """
                        + IntStream.range(0, 30)
                                .mapToObj(n -> "put a/damper-" + n + " (\"v\", 9)\n")
                                .collect(joining()) + "end");
        stage.request(1_000, "briefs", Priority.NORMAL, "put a/damper-fan (\"v\", 1)");
        stage.sample(5_000, "a/co2", 2, "");

        Played played = stage.play(12);

        long fanUs = played.lines("a/damper-fan", ACT).get(1).atUs();
        for (int n = 0; n < 30; n++) {
            assertThat(played.lines("a/damper-" + n, ACT).get(0).atUs() - fanUs).isBetween(0L, 700_000L);
        }
    }
}
