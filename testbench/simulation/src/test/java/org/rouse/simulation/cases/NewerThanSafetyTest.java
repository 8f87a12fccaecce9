package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A safety put shuts the gas at 20 s. Work that begins after that is served, though older work is in its way. */
class NewerThanSafetyTest {
    private static final String COOK =
            "rule cook; when; get a/button ('v', ?x); do; rd a/notes ('lit'); put a/fan ('v', 80); put %s ('v', ?x); end";

    @TempDir
    Path folder;

    static Stream<Arguments> queues() {
        return Stream.of("a/gas", "b/gas").flatMap(gas -> Stream.of(0, 1)
                .flatMap(older -> Stream.of(0, 21, 26).map(killedS -> Arguments.of(gas, older, killedS))));
    }

    @ParameterizedTest
    @MethodSource("queues")
    void anEventIsServedThoughItWaitedBehindOlderOnes(String gas, int older, int killedS) {
        Stage stage = kitchen(gas)
                .eventLasting("a/button", 120)
                .rules(lines(COOK.formatted(gas)))
                .sample(5_000, "a/button", older, "")
                .sample(10_000, "a/button", older, "")
                .sample(25_000, "a/button", 2, "")
                .request(35_000, "light", NORMAL, lines("put a/notes ('lit')"));
        if (killedS > 0) {
            stage.fault("at: " + killedS + "s, do: kill, target: leader a, for: 5s");
        }

        assertThat(stage.play(90).moves(gas)).doesNotContain(1L).endsWith(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void anEventThatNeverExpiresIsServedBehindAnOlderOne(String gas) {
        assertThat(lastingEvents(gas).play(90).moves(gas)).doesNotContain(1L).endsWith(2L);
    }

    @Test
    void anEventThatNeverExpiresKeepsItsDateThroughAFailover() {
        Stage stage = lastingEvents("b/gas").fault("at: 26s, do: kill, target: leader a, for: 5s");

        assertThat(stage.play(90).moves("b/gas")).as("the moves of the gas").endsWith(2L);
    }

    @ParameterizedTest
    @CsvSource({"a/gas, leader a", "b/gas, leader a", "b/gas, leader b", "a/gas, all", "b/gas, all"})
    void onlyTheEventThatIsNewerThanTheCommandIsServedAfterAFault(String gas, String target) {
        Stage stage = lastingEvents(gas);
        for (String each :
                target.equals("all") ? List.of("coordinator 1", "coordinator 2", "coordinator 3") : List.of(target)) {
            stage.fault("at: 27s, do: kill, target: " + each + ", for: 3s");
        }

        assertThat(stage.play(90).moves(gas)).doesNotContain(1L).endsWith(2L);
    }

    @ParameterizedTest
    @CsvSource({"15000, 0", "19500, 0", "25000, 25100", "25000, 29000", "25000, 60000"})
    void aMatchThatIsOlderThanACommandInAnotherBuildingStaysSoThroughAnOutage(int matchMs, int againMs) {
        Stage stage = throughAnOutage("b/gas", matchMs);
        if (againMs > 0) {
            stage.request(againMs, "again", SAFETY, lines("put b/gas ('v', 0)"));
        }

        assertThat(stage.play(100).moves("b/gas")).doesNotContain(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventFromAfterAnOutageCountsFromItsOwnDateThoughItsQueueIsOlder(boolean failsOver) {
        Stage stage = kitchen("b/gas")
                .eventForGood("a/button")
                .rules(lines(
                        "rule cook; when; get a/button ('v', ?x); do; rd a/notes (?n); put b/gas ('v', ?x + ?n); end"))
                .sample(25_000, "a/button", 1, "")
                .sample(45_000, "a/button", 2, "")
                .request(48_000, "again", SAFETY, lines("put b/gas ('v', 0)"))
                .sample(48_600, "a/button", 3, "")
                .request(70_000, "light", NORMAL, lines("put a/notes (0)"));
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 30s, do: kill, target: coordinator " + node + ", for: 5s");
        }
        if (failsOver) {
            stage.fault("at: 56s, do: kill, target: leader a, for: 5s");
        }

        assertThat(stage.play(110).moves("b/gas")).doesNotContain(1L, 2L).endsWith(3L);
    }

    private Stage lastingEvents(String gas) {
        return kitchen(gas)
                .eventForGood("a/button")
                .rules(lines(COOK.formatted(gas)))
                .sample(5_000, "a/button", 0, "")
                .sample(10_000, "a/button", 1, "")
                .sample(25_000, "a/button", 2, "")
                .request(35_000, "light", NORMAL, lines("put a/notes ('lit')"));
    }

    @Test
    void aMatchIsServedThoughItWaitedThroughAnOutage() {
        assertServedAfterAnOutage("a/gas");
    }

    @Test
    void aMatchForAnotherBuildingIsServedThoughItWaitedThroughAnOutage() {
        assertServedAfterAnOutage("b/gas");
    }

    private void assertServedAfterAnOutage(String gas) {
        assertThat(throughAnOutage(gas, 25_000).play(100).moves(gas)).endsWith(1L);
    }

    private Stage throughAnOutage(String gas, int matchMs) {
        Stage stage = kitchen(gas)
                .rules(lines(
                        "rule cook; when; rd a/hob ('v', 1); do; rd a/notes ('lit'); put " + gas + " ('v', 1); end"))
                .sample(matchMs, "a/hob", 1, "")
                .request(70_000, "light", NORMAL, lines("put a/notes ('lit')"));
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 30s, do: kill, target: coordinator " + node + ", for: 20s");
        }

        return stage;
    }

    private Stage kitchen(String gas) {
        return new Stage(folder)
                .device("a/hob", "sensor", "0")
                .actuators("a/fan", "a/gas", "b/gas")
                .rules("bag a/notes")
                .request(20_000, "shut", SAFETY, lines("put " + gas + " ('v', 0)"));
    }
}
