package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that would open the gas begins before 20 s, when a safety put shuts that. No hold is in its way. */
class OlderThanSafetyTest {
    @TempDir
    Path folder;

    enum Wait {
        DEAD_FAN,
        TOKEN,
        TIMER,
        LATE_REPORT
    }

    static List<Arguments> waits() {
        List<Arguments> all = new ArrayList<>();
        for (Wait wait : Wait.values()) {
            for (String gas : List.of("a/gas", "b/gas")) {
                all.add(Arguments.of(wait, gas, "put", false));
                all.add(Arguments.of(wait, gas, "put", true));
                all.add(Arguments.of(wait, gas, "hold", false));
                all.add(Arguments.of(wait, gas, "then; put", true));
            }
        }
        return all;
    }

    @ParameterizedTest
    @MethodSource("waits")
    void aRuleIsSupersededWhateverItWaitedForAndServesItsNextMatch(
            Wait wait, String gas, String verb, boolean failover) {
        Stage stage = kitchen(gas)
                .rules(lines("rule cook; when" + (wait == Wait.TIMER ? " for 25s" : "") + "; rd a/hob ('v', 1); do; "
                        + (wait == Wait.TOKEN ? "get a/notes ('token'); " : "")
                        + "put a/fan ('v', 80); " + verb + " " + gas + " ('v', 1); end"))
                .sample(5_000, "a/hob", 1, "")
                .request(32_000, "token", NORMAL, lines("put a/notes ('token')"))
                .sample(70_000, "a/hob", 0, "")
                .sample(75_000, "a/hob", 1, "");
        if (wait == Wait.DEAD_FAN || wait == Wait.LATE_REPORT) {
            stage.fault("at: 3s, do: jam, target: device a/" + (wait == Wait.DEAD_FAN ? "fan" : "hob") + ", for: 27s");
        }
        if (failover) {
            stage.fault("at: 21s, do: kill, target: leader a, for: 5s");
        }
        Played played = stage.play(110);

        assertThat(played.result("shut").committed()).isTrue();
        assertThat(played.commits("cook")).singleElement().matches(commit -> commit.decidedUs() > 75_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aRequestThatWaitedForATokenAborts(String gas) {
        Played played = kitchen(gas)
                .request(10_000, "cook", 25_000, lines("get a/notes ('token'); put " + gas + " ('v', 1)"))
                .request(30_000, "token", NORMAL, lines("put a/notes ('token')"))
                .play(50);

        assertThat(played.result("cook").reason()).isEqualTo("nok");
    }

    @Test
    void aNewLeaderDoesNotStartAWaitingRequestAfresh() {
        Played played = kitchen("a/gas")
                .request(10_000, "cook", 25_000, lines("get a/notes ('token'); put a/gas ('v', 1)"))
                .fault("at: 22s, do: kill, target: leader a, for: 5s")
                .request(30_000, "token", NORMAL, lines("put a/notes ('token')"))
                .play(50);

        assertThat(played.moves("a/gas")).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 35_000})
    void aTokenThatIsBorrowedAndPutBackMakesNoNewerMatch(int borrowedMs) {
        Played played = kitchen("a/gas")
                .rules(lines("rule cook; when; rd a/hob ('v', 1); get a/notes ('token', _);"
                        + " do; put a/fan ('v', 80); put a/gas ('v', 1); end"))
                .request(1_000, "first", NORMAL, lines("put a/notes ('token', 1)"))
                .fault("at: 3s, do: jam, target: device a/fan, for: 27s")
                .sample(5_000, "a/hob", 1, "")
                .request(borrowedMs, "borrow", NORMAL, lines("get a/notes ('token', _)"))
                .fault("at: 38s, do: kill, target: leader a, for: 5s")
                .request(45_000, "return", NORMAL, lines("put a/notes ('token', 2)"))
                .sample(70_000, "a/hob", 0, "")
                .sample(75_000, "a/hob", 1, "")
                .play(90);

        assertThat(played.commits("cook")).singleElement().matches(commit -> commit.decidedUs() > 75_000_000);
    }

    @Test
    void ofQueuedEventsOnlyThoseFromAfterTheSafetyCommandMayChangeItsOutput() {
        Played played = kitchen("a/gas")
                .eventLasting("a/button", 120)
                .rules(lines(
                        "rule cook; when; get a/button ('v', ?x); do; put a/fan ('v', 80); put a/gas ('v', ?x); end"))
                .fault("at: 3s, do: jam, target: device a/fan, for: 27s")
                .sample(5_000, "a/button", 0, "")
                .sample(10_000, "a/button", 1, "")
                .sample(25_000, "a/button", 2, "")
                .play(90);

        assertThat(played.moves("a/gas")).doesNotContain(1L).endsWith(2L);
    }

    @Test
    void aMatchThatTheSafetyCommitItselfMakesIsServed() {
        Played played = kitchen("a/gas")
                .rules(lines("rule vent; when; rd a/notes ('leak'); do; put a/fan ('v', 30); end"))
                .request(5_000, "stop", SAFETY, lines("put a/fan ('v', 5); put a/notes ('leak')"))
                .play(30);

        assertThat(played.moves("a/fan")).containsExactly(5L, 30L);
    }

    @Test
    void aMatchThatBeganInAnOutageAfterTheSafetyCommandIsServed() {
        Stage stage = kitchen("a/gas")
                .rules(lines("rule cook; when; rd a/hob ('v', 1); do; put a/gas ('v', 1); end"))
                .sample(25_000, "a/hob", 1, "");
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 22s, do: kill, target: coordinator " + node + ", for: 30s");
        }

        assertThat(stage.play(90).moves("a/gas")).endsWith(1L);
    }

    @ParameterizedTest
    @CsvSource({
        "a/gas, 1, false",
        "a/gas, 0, false",
        "a/gas, 1, true",
        "a/gas, 0, true",
        "b/gas, 1, false",
        "b/gas, 0, false",
        "b/gas, 1, true",
        "b/gas, 0, true"
    })
    void eachEventThatIsReportedLateCountsFromWhenItOccurred(String gas, int first, boolean besideAReading) {
        Stage stage = kitchen(gas)
                .path(3, 0.2)
                .eventLasting("a/button", 120)
                .rules(lines("rule cook; when; " + (besideAReading ? "rd a/hob ('v', 0); " : "")
                        + "get a/button ('v', ?x); do; put " + gas + " ('v', ?x); end"))
                .fault("at: 3s, do: jam, target: device a/button, for: 27s")
                .sample(4_000, "a/button", first, "")
                .sample(100_000, "a/button", 2, "");
        for (int atMs = 5_000; atMs < 15_000; atMs += 300) {
            stage.sample(atMs, "a/button", 1, "");
        }

        assertThat(stage.play(110).moves(gas)).doesNotContain(1L).endsWith(2L);
    }

    @Test
    void aMatchThatAnUnheardAlternativeMayHaveKeptUpStaysSuperseded() {
        Played played = kitchen("a/gas")
                .device("a/oven", "sensor", "0")
                .rules(
                        lines(
                                "rule cook; when; rd a/hob ('v', 1); or a/oven ('v', 1); do; put a/fan ('v', 80); put a/gas ('v', 1); end"))
                .fault("at: 3s, do: jam, target: device a/fan, for: 27s")
                .sample(5_000, "a/hob", 1, "")
                .fault("at: 30s, do: jam, target: device a/oven, for: 60s")
                .sample(35_000, "a/oven", 1, "")
                .sample(40_000, "a/hob", 0, "")
                .sample(50_000, "a/hob", 1, "")
                .play(120);

        assertThat(played.moves("a/gas")).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aTokenThatReturnsBesideLateReadingsOfAlternativesMakesNoNewerMatch(String gas) {
        Stage stage = withALentToken(gas, "rd a/hob ('v', 1); or a/oven ('v', 1)")
                .device("a/oven", "sensor", "0")
                .sample(12_000, "a/oven", 1, "")
                .sample(16_000, "a/oven", 0, "");

        assertThat(stage.play(120).moves(gas)).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aTokenThatReturnsBesideAReadingFromBeforeAnOutageMakesNoNewerMatch(String gas) {
        Stage stage = withALentToken(gas, "rd a/hob ('v', 1)");
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 23s, do: kill, target: coordinator " + node + ", for: 10s");
        }

        assertThat(stage.play(120).moves(gas)).containsOnly(0L);
    }

    @Test
    void aReadingThatAWipedSensorGivesAgainMakesNoNewerMatch() {
        Played played = kitchen("a/gas")
                .rules(lines("rule cook; when; rd a/hob ('v', 1); do; put a/gas ('v', 1); end"))
                .fault("at: 3s, do: jam, target: device a/hob, for: 27s")
                .sample(5_000, "a/hob", 1, "")
                .fault("at: 10s, do: wipe, target: device a/hob, for: 1s")
                .play(120);

        assertThat(played.moves("a/gas")).as("the moves of the gas").containsOnly(0L);
    }

    @ParameterizedTest
    @CsvSource({"kill, a/grill", "wipe, a/grill", "kill, b/grill", "wipe, b/grill"})
    void aMatchThatBeginsAfreshJustAfterItsSensorsRestartIsServed(String fault, String grill) {
        Played played = kitchen("a/gas")
                .device(grill, "sensor", "0")
                .rules(lines(
                        "rule cook; when; rd " + grill + " ('v', 1); do; put a/fan ('v', 80); put a/gas ('v', 1); end"))
                .sample(5_000, grill, 1, "")
                .fault("at: 25s, do: " + fault + ", target: device " + grill + ", for: 1s")
                .sample(26_500, grill, 0, "")
                .sample(26_900, grill, 1, "")
                .play(120);

        assertThat(played.moves("a/gas")).endsWith(0L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"rd, a/grill", "rd, b/grill", "get, a/grill", "get, b/grill"})
    void aSampleThatIsKeptThroughARestartAndAnOutageMakesNoNewerMatch(String verb, String grill) {
        Stage stage = verb.equals("get")
                ? kitchen("a/gas").eventForGood(grill)
                : kitchen("a/gas").device(grill, "sensor", "0");
        Played played = stage.rules(lines("rule cook; when; " + verb + " " + grill
                        + " ('v', 1); do; put a/fan ('v', 80); put a/gas ('v', 1); end"))
                .fault("at: 4s, do: jam, target: device " + grill + ", for: 20s")
                .sample(15_000, grill, 1, "")
                .fault("at: 17s, do: kill, target: device " + grill + ", for: 40s")
                .fault("at: 30s, do: kill, target: coordinators, for: 15s")
                .play(120);

        assertThat(played.moves("a/gas")).as("the moves of the gas").doesNotContain(1L);
        assertThat(played.attempts("cook")).map(Played::story).contains("superseded");
    }

    @ParameterizedTest
    @CsvSource({"a/gas, 2, 0, false", "b/gas, 2, 0, false", "a/gas, 0, 2, true", "b/gas, 0, 2, true"})
    void aSafetyPutStandsUntilALesserCommitsLastWordDiffers(String gas, int first, int last, boolean cooks) {
        Played played = kitchen(gas)
                .request(10_000, "cook", 25_000, lines("get a/notes ('token'); put " + gas + " ('v', 1)"))
                .request(
                        25_000,
                        "both",
                        NORMAL,
                        lines("put %s ('v', %d); put %s ('v', %d)".formatted(gas, first, gas, last)))
                .request(30_000, "token", NORMAL, lines("put a/notes ('token')"))
                .play(50);

        assertThat(played.result("both").committed()).isTrue();
        assertThat(played.result("cook").committed()).isEqualTo(cooks);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aSupersededEventMeetsNoLineForAnotherFromBeforeASafetyPut(String gas) {
        Played played = kitchen(gas)
                .eventLasting("a/button", 120)
                .rules(lines("rule cook; when; get a/button ('v', ?x); rd a/button ('v', > 5);"
                        + " do; put a/fan ('v', 80); put " + gas + " ('v', ?x); end"))
                .fault("at: 3s, do: jam, target: device a/fan, for: 27s")
                .sample(5_000, "a/button", 1, "")
                .sample(6_000, "a/button", 7, "")
                .sample(7_000, "a/button", 8, "")
                .sample(40_000, "a/button", 9, "")
                .request(50_000, "shut again", SAFETY, lines("put " + gas + " ('v', 0)"))
                .sample(60_000, "a/button", 2, "")
                .play(90);

        assertThat(played.moves(gas)).containsOnly(0L, 2L);
    }

    @ParameterizedTest
    @CsvSource({
        "kill, 19000, 3500",
        "kill, 20400, 9000",
        "isolate, 20300, 3500",
        "cut, 17400, 2400",
        "cut, 18800, 2400",
        "cut, 17400, 3500",
        "cut, 20000, 3500",
        "cut, 17400, 6000",
        "cut, 22000, 6000"
    })
    void aReadingThatWaitedForAPausedGatewayMakesNoNewerMatch(String fault, int atMs, int pausedMs) {
        Played played = kitchen("b/gas")
                .device("a/grill", "sensor", "0")
                .inItsOwnCell("a/gw2")
                .rules(lines("rule cook; when; rd a/grill ('v', 1); do; put b/gas ('v', 1); end"))
                .fault("at: 17s, do: pause, target: gateway a/gw2, for: " + pausedMs + "ms")
                .sample(17_500, "a/grill", 1, "")
                .fault("at: " + atMs + "ms, do: " + fault + ", target: leader a, for: 5s")
                .playUnjudged(100);

        assertThat(played.result("shut").committed()).isTrue();
        assertThat(played.moves("b/gas")).as("the moves of the gas").endsWith(0L);
    }

    /** The hob goes on while the token is there, but is heard only when that is out on loan. */
    private Stage withALentToken(String gas, String readings) {
        return kitchen(gas)
                .rules(lines(
                        "rule cook; when; " + readings + "; get a/notes ('token'); do; put " + gas + " ('v', 1); end"))
                .request(1_000, "first", NORMAL, lines("put a/notes ('token')"))
                .fault("at: 3s, do: jam, target: device a/hob, for: 27s")
                .sample(5_000, "a/hob", 1, "")
                .request(10_000, "borrow", NORMAL, lines("get a/notes ('token')"))
                .request(90_000, "return", NORMAL, lines("put a/notes ('token')"));
    }

    private Stage kitchen(String gas) {
        return new Stage(folder)
                .device("a/hob", "sensor", "0")
                .actuators("a/fan", "a/gas", "b/gas")
                .rules("bag a/notes")
                .request(20_000, "shut", SAFETY, lines("put " + gas + " ('v', 0)"));
    }
}
