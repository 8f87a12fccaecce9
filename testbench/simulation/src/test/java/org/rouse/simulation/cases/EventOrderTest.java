package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
