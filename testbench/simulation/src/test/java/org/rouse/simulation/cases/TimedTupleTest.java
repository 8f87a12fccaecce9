package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A rule takes a request that nobody has cancelled for 10 s. The first comes at 1 s, and is cancelled at 9 s. */
class TimedTupleTest {
    @TempDir
    Path folder;

    static Stream<Arguments> requests() {
        return Stream.of("a/asks", "a/shelf", "b/asks").flatMap(bag -> Stream.of("?x", "_")
                .flatMap(field -> Stream.of(false, true).map(failsOver -> Arguments.of(bag, field, failsOver))));
    }

    @ParameterizedTest
    @MethodSource("requests")
    void aLaterRequestWaitsTheWholeTime(String bag, String field, boolean failsOver) {
        Stage stage = stage(bag, field).request(8_000, "second", NORMAL, lines("put " + bag + " ('v', 20)"));
        if (failsOver) {
            stage.fault("at: 10500ms, do: kill, target: leader a, for: 2s");
        }
        Played played = stage.play(40);

        assertThat(played.commits("act")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isBetween(18_000_000L, 24_000_000L));
    }

    /** The check {@code no-silent-miss} takes both tuples for one match, and so cannot judge this. */
    @Test
    void twoRequestsThatAreEachCancelledInTimeAreNoMiss() {
        Played played = stage("a/asks", "?x")
                .request(8_000, "second", NORMAL, lines("put a/asks ('v', 20)"))
                .request(15_000, "too", NORMAL, lines("get a/asks ('v', 20)"))
                .playUnjudged(40);

        assertThat(played.attempts("act")).isEmpty();
    }

    @Test
    void aTupleThatWasThereFromTheStartKeepsTheTimer() {
        Played played = stage("a/asks", "?x")
                .request(100, "shut", NORMAL, "get a/open (1)")
                .request(1_500, "second", NORMAL, lines("put a/asks ('v', 20)"))
                .request(2_000, "open", NORMAL, "put a/open (1)")
                .play(40);

        assertThat(played.commits("act").get(0).decidedUs()).isBetween(12_000_000L, 13_000_000L);
    }

    private Stage stage(String bag, String field) {
        return new Stage(folder)
                .device("a/shelf", "slot", "")
                .actuators("b/lamp")
                .rules("bag a/asks\nbag b/asks\nbag a/done\nbag a/open holds (1)")
                .rules(lines("rule act; when for 10s; rd a/open (1); get " + bag + " ('v', " + field
                        + "); do; put a/done (1); end"))
                .request(1_000, "first", NORMAL, lines("put " + bag + " ('v', 10)"))
                .request(9_000, "cancel", NORMAL, lines("get " + bag + " ('v', 10)"));
    }
}
