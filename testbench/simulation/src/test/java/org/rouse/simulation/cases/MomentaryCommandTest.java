package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A door's release is momentary, and so is given once. */
class MomentaryCommandTest {
    private static final String OPEN = lines("put a/door ('v', 1)");
    private static final String LOCK_DOWN = lines("hold a/door ('v', 0)");

    private final Stage stage;

    MomentaryCommandTest(@TempDir Path folder) {
        stage = new Stage(folder).momentaryActuator("a/door").rules("bag a/notes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " for 2s"})
    void theEndOfAHoldDoesNotGiveItAgain(String time) {
        stage.request(2_000, "open", NORMAL, OPEN)
                .request(5_000, "hold", NORMAL, LOCK_DOWN + time)
                .request(10_000, "release", NORMAL, lines("release a/door ('v')"))
                .fault("at: 15s, do: kill, target: device a/door, for: 2s");

        assertThat(stage.play(30).moves("a/door")).containsOnlyOnce(1L);
    }

    @Test
    void aSafetyPutThatEndsAHoldGivesIt() {
        stage.request(2_000, "hold", NORMAL, LOCK_DOWN).request(5_000, "open", SAFETY, OPEN);

        assertThat(stage.play(15).moves("a/door")).endsWith(1L);
    }

    @Test
    void aPowerCutEndsABriefHoldOfIt() {
        stage.request(2_000, "pulse", NORMAL, lines("hold a/door ('v', 1) for 20s"))
                .fault("at: 5s, do: kill, target: device a/door, for: 2s");

        assertThat(stage.play(15).moves("a/door")).containsExactly(1L, 0L);
    }
}
