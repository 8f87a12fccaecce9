package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.HOLD;
import static org.rouse.simulation.cases.HeldOutputTest.RELEASE;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Explanation;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** A kitchen whose fan is held from 2 s on, and in which gas leaks at 20 s. A single quote stands for a double one. */
class SafetyStandsTest {
    private static final String COOK = "put a/fan ('v', 80); put a/gas ('v', 1)";
    private static final String SHUT = "put a/gas ('v', 0); put a/fan ('v', 80)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "a/gas | " + COOK + " | " + SHUT,
                "a/gas | " + COOK + " | put a/gas ('v', 0)",
                "a/gas | " + COOK + " | hold a/gas ('v', 0) for 5s",
                "a/gas | " + COOK + " | put a/fan ('v', 80); then; put a/gas ('v', 0)",
                "a/gas | put a/fan ('v', 80); then; put a/gas ('v', 1) | " + SHUT,
                "a/gas | put a/fan ('v', 80); hold a/gas ('v', 1) for 1h | " + SHUT,
                "b/gas | put a/fan ('v', 80); put b/gas ('v', 1) | put b/gas ('v', 0)",
                "b/gas | put a/fan ('v', 80); put b/gas ('v', 1) | put b/gas ('v', 0); put a/fan ('v', 80)"
            })
    void aRuleThatWaitedIsSupersededAndFiresForItsNextMatch(String gas, String cook, String shut) {
        Stage stage = kitchen("rd a/hob ('v', > 0)", cook, shut)
                .sample(5_000, "a/hob", 1, "")
                .sample(45_000, "a/hob", 0, "")
                .sample(50_000, "a/hob", 1, "");
        CompletableFuture<Explanation> why = stage.whyAt(40_000, "cook");
        Played played = stage.play(60);

        assertThat(why.join().getFacts(0)).contains("needs a new match", "the safety rule leak");
        assertThat(played.attempts("cook").stream().map(Played::story)).endsWith("superseded", "committed");
        assertOpensOnlyAfter50s(played, gas);
    }

    @ParameterizedTest
    @ValueSource(ints = {12_000, 19_900, 20_020, 20_060, 20_150, 20_400, 25_000})
    void aRuleThatWaitedIsSupersededWheneverTheLeaderDies(int atMs) {
        Played played = kitchen("rd a/hob ('v', > 0)", COOK, SHUT)
                .sample(5_000, "a/hob", 1, "")
                .fault("at: " + atMs + "ms, do: kill, target: leader a, for: 5s")
                .play(60);

        assertThat(played.moves("a/gas")).containsOnly(0L);
        assertThat(played.attempts("cook").stream().map(Played::story)).containsOnlyOnce("superseded");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "get a/button ('v', _)",
                "get a/button ('v', _); get a/notes ('token')",
                "get a/button ('v', _); rd b/gas ('v', _)"
            })
    void queuedEventsAreEachSupersededThroughAFailoverAndANewOneIsServed(String when) {
        Played played = kitchen(when, COOK, SHUT)
                .sample(5_000, "a/button", 1, "")
                .sample(7_000, "a/button", 2, "")
                .sample(19_500, "a/button", 3, "")
                .sample(50_000, "a/button", 4, "")
                .fault("at: 25s, do: kill, target: leader a, for: 5s")
                .play(120);

        assertThat(played.attempts("cook")).filteredOn("reason", "superseded").hasSize(3);
        assertThat(played.commits("cook"))
                .singleElement()
                .matches(commit -> commit.ops().get(0).toString().contains("4)"));
        assertOpensOnlyAfter50s(played, "a/gas");
    }

    @Test
    void aQueuedTupleThatIsSupersededIsNotRecordedAsMissedToo() {
        Played played = kitchen(
                        "rd a/hob ('v', > 0); get a/notes ('v', ?x)", "put a/fan ('v', 80); put a/gas ('v', ?x)", SHUT)
                .request(3_000, "orders", MANUAL, lines("put a/notes ('v', 0); put a/notes ('v', 1)"))
                .sample(5_000, "a/hob", 1, "")
                .play(60);

        assertThat(played.attempts("cook").stream().map(Played::story))
                .containsSubsequence("committed", "superseded")
                .doesNotContain("missed");
    }

    @Test
    void aQueuedEventIsSupersededThoughTheOneBeforeItAgreesWithTheSafetyCommand() {
        Played played = kitchen("get a/button ('v', ?x)", "put a/fan ('v', 80); put a/gas ('v', ?x)", SHUT)
                .sample(5_000, "a/button", 0, "")
                .sample(7_000, "a/button", 1, "")
                .play(60);

        assertThat(played.attempts("cook").stream().map(Played::story)).containsSubsequence("committed", "superseded");
        assertThat(played.moves("a/gas")).containsOnly(0L);
    }

    @Test
    void aSupersededRuleLeavesItsTokenForItsNextMatch() {
        Played played = kitchen("rd a/hob ('v', > 0); get a/notes ('token')", COOK, SHUT)
                .sample(5_000, "a/hob", 1, "")
                .sample(45_000, "a/hob", 0, "")
                .sample(50_000, "a/hob", 1, "")
                .play(60);

        assertOpensOnlyAfter50s(played, "a/gas");
    }

    @Test
    void anotherTokenBesideTheSameReadingWaitsForTheNextMatchToo() {
        Played played = kitchen("rd a/hob ('v', > 0); get a/notes ('token')", COOK, SHUT)
                .sample(5_000, "a/hob", 1, "")
                .request(50_000, "new", NORMAL, lines("put a/notes ('token')"))
                .sample(200_000, "a/hob", 0, "")
                .sample(205_000, "a/hob", 1, "")
                .play(220);

        assertThat(played.commits("cook"))
                .satisfiesExactly(
                        first -> assertThat(first.decidedUs()).isGreaterThan(205_000_000L),
                        second -> assertThat(second.decidedUs()).isGreaterThan(205_000_000L));
    }

    @Test
    void aSupersededEventIsNotServedWhenTheReadingBesideItMatchesAgain() {
        Played played = kitchen("rd a/hob ('v', > 0); get a/order ('v', _)", COOK, SHUT)
                .eventLasting("a/order", 600)
                .sample(5_000, "a/hob", 1, "")
                .sample(6_000, "a/order", 1, "")
                .sample(45_000, "a/hob", 0, "")
                .sample(50_000, "a/hob", 1, "")
                .play(200);

        assertThat(played.attempts("cook").stream().map(Played::story)).endsWith("superseded");
        assertThat(played.moves("a/gas")).containsOnly(0L);
    }

    @Test
    void ordersInAStoreBagStayThereOnceSupersededAndANewOneIsServed() {
        Played played = kitchen("get a/notes ('v', _)", COOK, SHUT)
                .request(5_000, "old", NORMAL, lines("put a/notes ('v', 1); put a/notes ('v', 2)"))
                .request(50_000, "new", NORMAL, lines("put a/notes ('v', 3)"))
                .play(200);

        assertThat(played.valuesIn("a/notes")).containsExactly(1L, 2L);
        assertOpensOnlyAfter50s(played, "a/gas");
    }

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

    @Test
    void aSupersededMatchWhoseEndIsLostWithItsSensorsFlashDoesNotFire() {
        Played played = kitchen("rd a/hob ('v', > 0)", COOK, SHUT)
                .sample(5_000, "a/hob", 1, "")
                .sample(26_000, "a/hob", 0, "")
                .sample(27_000, "a/hob", 1, "")
                .fault("at: 25s, do: jam, target: device a/hob, for: 5s")
                .fault("at: 28s, do: wipe, target: device a/hob, for: 1s")
                .play(150);

        assertThat(played.attempts("cook").stream().map(Played::story))
                .endsWith("superseded", "may have missed [a/hob]");
    }

    @Test
    void aRequestThatWaitedAbortsAndNamesTheSafetyRule() {
        Stage stage = kitchen("rd a/hob ('v', > 0)", COOK, SHUT).request(10_000, "cook", 25_000, lines(COOK));
        CompletableFuture<Decision> answer = stage.decisionAt(23_000, "cook");

        assertThat(stage.play(60).moves("a/gas")).containsOnly(0L);
        assertThat(answer.join().getDetail())
                .startsWith("it was kept waiting, and meanwhile the safety rule leak commanded (\"v\", 0)");
    }

    @Test
    void aRequestThatWaitedIsNotStartedAfreshByANewLeader() {
        Played played = kitchen("rd a/hob ('v', > 0)", COOK, SHUT)
                .request(10_000, "cook", 25_000, lines(COOK))
                .fault("at: 19900ms, do: kill, target: leader a, for: 5s")
                .play(60);

        assertThat(played.result("cook").reason()).isEqualTo("failover");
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
