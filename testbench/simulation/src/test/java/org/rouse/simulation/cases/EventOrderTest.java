package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventOrderTest {
    private static final String SERVE = """
            bag b/served holds ("n", 0)
            rule serve for device latch in a/latch-*
              at most every 2s
            when
              get a/reader ("v", ?id)
            do
              get b/served ("n", ?n)
              put b/served ("n", ?n + 1)
              put {latch} ("v", ?id)
            end""";

    @Test
    void aRuleThatLosesItsEventToAnotherTakesTheNextAndNotALaterEqualOne(@TempDir Path folder) {
        Played played = new Stage(folder)
                .device("a/reader", "event", "")
                .actuators("a/latch-1", "a/latch-2")
                .rules(SERVE)
                .fault("at: 500ms, do: kill, target: gateway a/gw, for: 2s")
                .sample(1_000, "a/reader", 5, "")
                .sample(1_100, "a/reader", 1, "")
                .sample(1_200, "a/reader", 2, "")
                .sample(1_300, "a/reader", 5, "")
                .play(20);

        assertThat(played.moves("a/latch-1")).hasSize(2);
        assertThat(played.moves("a/latch-2")).hasSize(2);
        assertThat(played.moves("a/latch-1").get(0) + played.moves("a/latch-2").get(0))
                .as("the first two events")
                .isEqualTo(5 + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/log", "b/log"})
    void rulesThatShareOnlyAStoreBagSupersedeNothing(String log, @TempDir Path folder) {
        Played played = new Stage(folder)
                .eventLasting("a/switch", 600)
                .device("a/ready", "sensor", "0")
                .actuators("a/pump", "b/lamp")
                .rules("bag " + log)
                .rules(lines("rule start; keep early events; when; get a/switch ('v', 1); rd a/ready ('v', 1);"
                        + " do; put a/pump ('v', 1); put " + log + " ('v', 1); end"))
                .rules(lines("rule note; when; get a/switch ('v', 2); do; put " + log + " ('v', 2); end"))
                .sample(1_000, "a/switch", 1, "")
                .sample(3_000, "a/switch", 2, "")
                .sample(6_000, "a/ready", 1, "")
                .play(15);

        assertThat(played.moves("a/pump")).containsExactly(1L);
    }

    @Test
    void rivalsThatTakeTheSamePairOfEventsServeEachPairOnce(@TempDir Path folder) {
        Stage stage = new Stage(folder).eventLasting("a/switch", 600).actuators("a/pump");
        for (String name : List.of("first", "second", "third")) {
            stage.rules(lines("rule " + name + "; keep early events; when; get a/switch ('v', ?x);"
                    + " get a/switch ('v', ?y); do; put a/pump ('v', ?x + ?y); end"));
        }
        for (int press = 1; press <= 4; press++) {
            stage.sample(1_000L * press, "a/switch", press, "");
        }

        assertThat(stage.play(15).moves("a/pump")).containsExactly(1L + 2, 3L + 4);
    }

    /** Each rule has the older event of one switch, and the newer one of the next. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aCircleOfRivalsDoesNotWaitForEver(int rivals, @TempDir Path folder) {
        Stage stage = new Stage(folder)
                .device("a/ready", "sensor", "0")
                .actuators("a/pump")
                .sample(4_000, "a/ready", 1, "");
        for (int n = 0; n < rivals; n++) {
            stage.eventLasting("a/switch-" + n, 600)
                    .rules(lines("rule r" + n + "; keep early events; when; get a/switch-" + n + " ('v', 1);"
                            + " get a/switch-" + (n + 1) % rivals + " ('v', 2); rd a/ready ('v', 1);"
                            + " do; put a/pump ('v', " + (n + 1) + "); end"))
                    .sample(1_000, "a/switch-" + n, 1, "")
                    .sample(2_000, "a/switch-" + n, 2, "");
        }

        assertThat(stage.play(15).moves("a/pump")).isNotEmpty();
    }
}
