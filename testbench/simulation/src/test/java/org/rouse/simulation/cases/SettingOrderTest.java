package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A setting's value and its changes are in the one serial order. */
class SettingOrderTest {
    private static final String SETTINGS = """
            setpoint a/wanted holds 0 in 0..99 ''
            schedule a/hours holds 'off'
            bag a/notes
            bag b/notes
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"a, normal, false", "a, safety, false", "a, normal, true", "b, normal, false", "b, safety, true"})
    void queuedPressesEachRaiseASetpointByOne(String building, String priority, boolean readsInWhen) {
        String read = "rd a/wanted (?now); ";
        Stage stage = stage().allowanceUa(600)
                .device(building + "/button", "event", "")
                .rules(lines("rule up; priority " + priority + (readsInWhen ? "; keep early events" : "")
                        + "; when; get " + building + "/button ('v', _); "
                        + (readsInWhen ? read + "do; " : "do; " + read) + "set a/wanted ('value', ?now + 1); put "
                        + building + "/notes ('v', ?now); end"));
        IntStream.range(0, 6).forEach(press -> stage.sample(2_000 + press, building + "/button", press, ""));

        assertThat(stage.play(20).valuesIn(building + "/notes"))
                .isEqualTo(LongStream.range(0, 6).boxed().toList());
    }

    @Test
    void aReadAfterEachOfManyChangesSeesThatChange() {
        Stage stage = stage();
        for (int turn = 1; turn <= 45; turn++) {
            String hours = turn % 2 == 0 ? "off" : "mon-sun 00:00-24:00";
            String change = "set a/wanted ('value', " + turn + "); set a/hours ('hours', '" + hours + "')";
            String read = "rd a/wanted (?x); rd a/hours (?on); put a/notes ('v', if ?on then ?x else 0 - ?x)";
            stage.request(200L * turn, "set" + turn, NORMAL, lines(change), "a trial")
                    .request(200L * turn + 100, "rd" + turn, NORMAL, lines(read));
        }

        assertThat(stage.play(20).valuesIn("a/notes"))
                .isEqualTo(LongStream.rangeClosed(1, 45)
                        .map(turn -> turn % 2 == 0 ? -turn : turn)
                        .sorted()
                        .boxed()
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {2_300, 2_800, 3_000, 3_200, 3_400})
    void aSlowReaderOfTheOldValueDoesNotSeeWhatElseTheChangeWrote(int changeMs) {
        String read = "rd a/wanted (?x); put a/fan ('v', ?x); rd a/notes (?y); put b/notes ('v', ?y - ?x)";
        Played played = stage().request(500, "first", NORMAL, "put a/notes (0)")
                .fault("at: 1s, do: jam, target: device a/fan, for: 2s")
                .request(2_000, "read", NORMAL, lines(read))
                .request(changeMs, "set", NORMAL, lines("set a/wanted ('value', 7); set a/notes (7)"), "a trial")
                .play(20);

        assertThat(played.result("set").committed()).isTrue();
        assertThat(played.valuesIn("b/notes")).containsExactly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "put b/notes (1); "})
    void aReadBelowTheTransactionsOwnChangeIsRefusedUnlessTheValueStays(String between) {
        String both = lines("set a/wanted ('value', %d); " + between + "rd a/wanted (?x); put a/notes ('v', ?x)");
        Played played = stage().request(1_000, "same", NORMAL, both.formatted(0), "a trial")
                .request(2_000, "other", NORMAL, both.formatted(5), "a trial")
                .play(10);

        assertThat(played.result("other").reason()).isEqualTo("nok");
        assertThat(played.valuesIn("a/notes")).isEqualTo(List.of(0L));
    }

    @Test
    void theTidyingOfAnOlderOrderNeverTakesAnEqualNewerOne() {
        Played played = stage().request(500, "first", NORMAL, lines("set a/wanted ('value', 1)"), "a trial")
                .fault("at: 1s, do: jam, target: device a/fan, for: 2s")
                .request(2_000, "slow", NORMAL, lines("rd a/wanted (?x); put a/fan ('v', ?x)"))
                .request(2_100, "second", NORMAL, lines("put a/wanted ('value', 2)"), "a trial")
                .request(2_200, "third", NORMAL, lines("set a/wanted ('value', 1)"), "a trial")
                .request(9_000, "read", NORMAL, lines("rd a/wanted (?x); put a/notes ('v', ?x)"))
                .play(12);

        assertThat(played.valuesIn("a/notes")).containsExactly(1L);
    }

    private Stage stage() {
        return new Stage(folder).actuators("a/fan", "b/fan").rules(lines(SETTINGS));
    }
}
