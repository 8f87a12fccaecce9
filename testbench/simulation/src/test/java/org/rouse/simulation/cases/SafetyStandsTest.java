package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.simulation.cases.HeldOutputTest.HOLD;
import static org.rouse.simulation.cases.HeldOutputTest.RELEASE;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** A kitchen whose fan is held from 2 s on, and in which gas leaks at 20 s. A single quote stands for a double one. */
class SafetyStandsTest {
    private static final String COOK = "put a/fan ('v', 80); put a/gas ('v', 1)";

    @TempDir
    Path folder;

    @Test
    void aMatchThatBeginsUnderASafetyHoldGoesAheadWhenThatEnds() {
        Played played = kitchen("rd a/hob ('v', > 0)", COOK, "hold a/gas ('v', 0) for 30s")
                .sample(25_000, "a/hob", 1, "")
                .play(60);

        assertOpensOnlyAfter50s(played, "a/gas");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "hold"})
    void aStageThatAHoldKeptWaitingUndoesNoSafetyPut(String verb) {
        Played played = kitchen(
                        "rd a/hob ('v', > 0)",
                        "put b/gas ('v', 1); then; put a/fan ('v', 0); " + verb + " a/gas ('v', 1)",
                        "put a/gas ('v', 0)")
                .sample(5_000, "a/hob", 1, "")
                .fault("when: decided cook, after: 1s, do: jam, target: device b/gas, for: 5s")
                .request(7_000, "vent", Priority.SAFETY, lines("hold a/fan ('v', 9) for 20s"))
                .play(60);

        assertThat(played.commits("cook")).hasSize(1);
        assertThat(played.moves("a/gas")).containsExactly(0L);
    }

    private static void assertOpensOnlyAfter50s(Played played, String gas) {
        assertThat(played.moves(gas)).containsOnlyOnce(1L).endsWith(1L);
        assertThat(played.lines(gas, DeviceLine.Event.ACT)).last().matches(line -> line.atUs() > 50_000_000);
    }

    private Stage kitchen(String when, String cook, String shut) {
        return new Stage(folder)
                .device("a/hob", "sensor", "0")
                .device("a/leak", "sensor", "0")
                .eventLasting("a/button", 60)
                .actuators("a/fan", "a/gas", "b/gas")
                .rules(lines("bag a/notes holds ('token')"))
                .rules(lines("rule cook; when; " + when + "; do; " + cook + "; end"))
                .rules(lines("rule leak; priority safety; when; rd a/leak ('v', 1); do; " + shut + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(20_000, "a/leak", 1, "")
                .request(32_000, "release", MANUAL, lines(RELEASE));
    }
}
