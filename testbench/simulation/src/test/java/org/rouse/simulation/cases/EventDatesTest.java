package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event is judged by when it occurred, whatever became of its report or its leader. */
class EventDatesTest {
    private static final String KEY_IS_ON = "rd a/key ('v', 1)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {KEY_IS_ON, "rd b/key ('v', 1)", "rd a/level ('v', < 50)", "rd a/fan ('v', 0)"})
    void aNewLeaderServesEveryPressThatWaited(String other) {
        Played played = lift("a/panel", other)
                .request(1_000, "hold", NORMAL, lines("hold a/fan ('v', 0)"))
                .fault("at: 4s, do: jam, target: device a/lift, for: 10s")
                .sample(5_000, "a/panel", 1, "")
                .sample(5_200, "a/panel", 2, "")
                .sample(5_400, "a/panel", 3, "")
                .sample(6_000, "a/level", 10, "")
                .fault("at: 7s, do: stop, target: leader a, for: 5s")
                .play(40);

        assertThat(played.moves("a/lift")).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aNewLeaderServesAnotherBuildingsPresses() {
        Played played = lift("b/panel", KEY_IS_ON)
                .fault("at: 4s, do: jam, target: device a/lift, for: 10s")
                .sample(5_000, "b/panel", 1, "")
                .sample(5_200, "b/panel", 2, "")
                .fault("at: 7s, do: stop, target: leader a, for: 5s")
                .play(40);

        assertThat(played.moves("a/lift")).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd b/key ('v', 1)", "rd a/fan ('v', 0)", "rd clock ('hour', >= 0)"})
    void aPressDuringAFailoverCounts(String other) {
        Played played = lift("a/panel", other)
                .request(1_000, "hold", NORMAL, lines("hold a/fan ('v', 0)"))
                .fault("at: 7s, do: kill, target: leader a, for: 5s")
                .sample(7_030, "a/panel", 1, "")
                .play(30);

        assertThat(played.moves("a/lift")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pause", "cut"})
    void aKeyAndThenAPressThatAreHeardTogetherCount(String fault) {
        Played played = lift("a/panel", KEY_IS_ON)
                .sample(2_000, "a/key", 0, "")
                .fault("at: 5s, do: " + fault + ", target: coordinators, for: 3s")
                .sample(5_500, "a/key", 1, "")
                .sample(7_000, "a/panel", 1, "")
                .play(30);

        assertThat(played.moves("a/lift")).containsExactly(1L);
    }

    @Test
    void aLatePressDoesNotCountByAKeyThatItsOwnDeviceTellsOfNext() {
        Played played = lift("a/both", "rd a/both ('key', 1); " + KEY_IS_ON)
                .eventLasting("a/both", 60)
                .withSensor("a/both", "key")
                .fault("at: 4s, do: jam, target: device a/both, for: 6s")
                .sample(5_000, "a/both", 1, "")
                .sample(7_000, "a/both", "key", 1)
                .play(30);

        assertThat(stories(played)).containsExactly("discarded");
    }

    @ParameterizedTest
    @CsvSource({"a/both, key", "a/apart, v"})
    void aPressDuringSmokeIsEarlyThoughItsKeyIsHeardAfterTheSmokeClears(String device, String point) {
        Played played = heardLate("rd " + device + " ('" + point + "', 1); rd a/level ('v', 0)")
                .sample(3_000, "a/level", 1, "")
                .sample(10_100, device, point, 1)
                .sample(11_200, "a/both", 1, "")
                .sample(12_500, "a/level", 0, "")
                .sample(20_000, "a/both", 2, "")
                .play(30);

        assertThat(played.moves("a/lift")).containsExactly(2L);
    }

    @Test
    void aPressDuringAHoldIsEarlyThoughItsKeyIsHeardAfterTheHoldEnds() {
        Played played = heardLate("rd a/both ('key', 1); rd a/fan ('v', 0)")
                .request(3_000, "hold", NORMAL, lines("hold a/fan ('v', 5) for 9s"))
                .sample(10_100, "a/both", "key", 1)
                .sample(11_200, "a/both", 1, "")
                .sample(20_000, "a/both", 2, "")
                .play(30);

        assertThat(played.moves("a/fan")).containsExactly(5L, 0L);
        assertThat(played.moves("a/lift")).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd a/level ('v', < 50)", "rd a/level ('v', ?x); if ?x < 50"})
    void aReadingThatFitsThroughoutDoesNotMakeALateKeyLater(String level) {
        Played played = heardLate("rd a/both ('key', 1); " + level)
                .sample(10_100, "a/both", "key", 1)
                .sample(11_200, "a/both", 1, "")
                .sample(12_500, "a/level", 10, "")
                .play(30);

        assertThat(played.moves("a/lift")).containsExactly(1L);
    }

    /** In the order in which they are heard, the readings meet the lines throughout. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "rd a/both ('key', 0); or a/level ('v', 1)",
                "rd a/both ('key', ?x); rd a/level ('v', ?y); if ?x <= ?y",
                "rd a/both ('key', ?x); rd a/level ('v', ?y); if ?x * ?n <= ?y"
            })
    void aPressBetweenTwoReadingsThatAreHeardInTheWrongOrderIsEarly(String other) {
        Played played = heardLate(other)
                .sample(10_100, "a/both", "key", 1)
                .sample(11_200, "a/both", 1, "")
                .sample(12_500, "a/level", 1, "")
                .sample(20_000, "a/both", 0, "")
                .play(30);

        assertThat(stories(played)).containsExactly("discarded", "committed");
    }

    @Test
    void aLeaderWithoutTimeKeepsAKeyBeforeItsPress() {
        Played played = lift("a/panel", KEY_IS_ON)
                .sample(2_000, "a/key", 0, "")
                .at(4_000, campus -> campus.withholdReports(true))
                .sample(5_000, "a/key", 1, "")
                .sample(8_000, "a/panel", 1, "")
                .at(10_000, campus -> campus.withholdReports(false))
                .play(30);

        assertThat(played.moves("a/lift")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aPressInAShortStallOfItsGatewayIsStillEarly(String building) {
        Played played = lift(building + "/apart", KEY_IS_ON)
                .eventLasting(building + "/apart", 60)
                .inItsOwnCell(building + "/gw-2")
                .sample(2_000, "a/key", 0, "")
                .fault("at: 10s, do: pause, target: gateway " + building + "/gw-2, for: 700ms")
                .sample(10_020, building + "/apart", 1, "")
                .sample(10_500, "a/key", 1, "")
                .play(30);

        assertThat(stories(played)).containsExactly("discarded");
    }

    @Test
    void aLongListDiscardsNoBadgeThatIsOnIt() {
        Stage stage = longList().fault("at: 4s, do: jam, target: device a/panel, for: 3s");
        for (int badge = 1; badge <= 3; badge++) {
            stage.sample(5_000 + 100 * badge, "a/panel", badge, "");
        }
        stage.request(6_000, "hire", NORMAL, "put a/staff (2000)");

        assertThat(stage.play(30).moves("a/lift")).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aLongListRemembersWhoWasMissing() {
        Played played = longList()
                .fault("at: 4s, do: jam, target: device a/panel, for: 6s")
                .sample(5_000, "a/panel", 2_000, "")
                .sample(5_100, "a/panel", 7, "")
                .sample(5_200, "a/panel", 8, "")
                .request(6_000, "hire", NORMAL, "put a/staff (2000)")
                .request(7_000, "fire", NORMAL, "get a/staff (7)")
                .request(8_000, "rehire", NORMAL, "put a/staff (7)")
                .play(40);

        assertThat(played.moves("a/lift")).containsExactly(8L);
    }

    @Test
    void aRestlessReadingThatAlwaysFitsDiscardsNothing() {
        Stage stage = lift("a/panel", "rd a/level ('v', < 500)")
                .fault("at: 4s, do: jam, target: device a/panel, for: 30s")
                .sample(5_000, "a/panel", 1, "");
        for (int reading = 1; reading <= 80; reading++) {
            stage.sample(6_000 + 300 * reading, "a/level", reading, "");
        }

        assertThat(stage.play(70).moves("a/lift")).containsExactly(1L);
    }

    /** What a/both and a/apart show from 10 s on is not heard before 13 s. */
    private Stage heardLate(String other) {
        return lift("a/both", other)
                .eventLasting("a/both", 60)
                .inItsOwnCell("a/gw-2")
                .withSensor("a/both", "key")
                .device("a/apart", "sensor", "0")
                .inItsOwnCell("a/gw-3")
                .fault("at: 10s, do: jam, target: device a/apart, for: 3s")
                .fault("at: 10s, do: jam, target: device a/both, for: " + (other.contains("apart") ? 6 : 3) + "s");
    }

    private Stage longList() {
        return lift("a/panel", "rd a/staff (?n)")
                .rules("bag a/staff holds "
                        + IntStream.rangeClosed(1, 600)
                                .mapToObj(id -> "(" + id + ")")
                                .collect(Collectors.joining(", ")));
    }

    private static List<String> stories(Played played) {
        return played.attempts("call").stream().map(Played::story).toList();
    }

    /** The rule runs in a, wherever its panel is. */
    private Stage lift(String panel, String other) {
        String get = "get " + panel + " ('v', ?n)";
        return new Stage(folder)
                .eventLasting("a/panel", 60)
                .device("a/key", "sensor", "1")
                .device("a/level", "sensor", "0")
                .actuators("a/lift", "a/fan")
                .device("b/key", "sensor", "1")
                .eventLasting("b/panel", 60)
                .rules(lines("rule call; discard early events; when; "
                        + (panel.startsWith("a") ? get + "; " + other : other + "; " + get)
                        + "; do; put a/lift ('v', ?n); end"));
    }
}
