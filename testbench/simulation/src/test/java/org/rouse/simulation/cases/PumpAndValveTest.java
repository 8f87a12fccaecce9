package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Explanation;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RunRecord;
import org.rouse.rules.Priority;
import org.rouse.scenario.Scenario;
import org.rouse.verification.Verifier;

/** A pump that must never run against a shut valve. Both start at 0. A single quote stands for a double one. */
class PumpAndValveTest {
    private static final String OPEN = "put a/valve ('v', 100)";
    private static final String SHUT = "put a/valve ('v', 0)";
    private static final String RUN = "put a/pump ('v', 80)";
    private static final String START = OPEN + "; then; " + RUN;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                RUN + " | while a/valve stands at ('v', 0); first take a/valve to a safe value",
                OPEN + "; " + RUN + " | write the line for a/valve first, with a then between",
                RUN + "; then; " + OPEN + " | write the line for a/valve first, with a then between",
                "hold a/valve ('v', 100) for 1h; then; " + RUN + " | falls to ('v', 0) when its timed hold ends",
                "hold a/pump ('v', 5) for 1s | forbids a/pump at ('v', 5)"
            })
    void anUnsafeRequestAbortsAtOnceWakesNobodyAndSaysWhatToDo(String request, String advice) {
        Stage stage = plant("").request(2_000, "try", SAFETY, lines(request));
        CompletableFuture<Decision> answer = stage.decisionAt(2_200, "try");
        Played played = stage.play(10);

        assertThat(played.result("try").reason()).isEqualTo("nok");
        assertThat(answer.join().getDetail())
                .startsWith("the interlock dead-head ")
                .contains(lines(advice));
        assertThat(played.lines("a/pump", DeviceLine.Event.LOCK)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                START,
                "put b/lamp ('v', 1); " + START,
                OPEN + "; put b/lamp ('v', 1); then; " + RUN,
                "hold a/valve ('v', 50); then; hold a/pump ('v', 80) for 5s",
                START + "; then; put a/pump ('v', 0); then; " + SHUT
            })
    void aSafeOrderCommits(String request) {
        Played played = plant("").request(2_000, "try", NORMAL, lines(request)).play(20);

        assertThat(played.moves("a/pump")).startsWith(80L);
        assertThat(played.record().transactions()).allMatch(Attempt::committed);
    }

    @Test
    void aReleaseThatWouldShutTheValveIsRefused() {
        Played played = plant("")
                .request(2_000, "start", MANUAL, lines("hold a/valve ('v', 50); then; " + RUN))
                .request(6_000, "release", MANUAL, lines("release a/valve ('v')"))
                .play(12);

        assertThat(played.result("release").reason()).isEqualTo("nok");
    }

    @ParameterizedTest
    @CsvSource({"NORMAL, run", "SAFETY, shut"})
    void ofTwoRequestsThatAreSafeOnlyAloneTheOlderOrTheSafetyOneCommits(Priority second, String winner) {
        Played played = plant("")
                .request(2_000, "open", NORMAL, lines(OPEN))
                .request(6_000, "run", NORMAL, lines(RUN))
                .request(6_005, "shut", second, lines(SHUT))
                .play(15);

        assertThat(Stream.of("run", "shut").filter(key -> played.result(key).committed()))
                .containsExactly(winner);
    }

    @Test
    void aSafetyStopIsNotRefusedForAnUndecidedCommandBeneathTheHoldThatItEnds() {
        Played played = plant("")
                .request(2_000, "hold", MANUAL, lines("hold a/pump ('v', 0)"))
                .request(6_000, "run", NORMAL, lines(RUN))
                .request(6_005, "stop", SAFETY, lines("put a/pump ('v', 0)"))
                .play(15);

        assertThat(played.result("stop").committed()).isTrue();
    }

    @Test
    void theValveStaysOpenThroughAFailoverUntilThePumpHasAppliedItsStop() {
        Played played = plant("")
                .rules(rule("stop", "put a/pump ('v', 0)"))
                .request(2_000, "start", NORMAL, lines(START))
                .sample(6_000, "a/s", 1, "")
                .fault("when: decided stop, after: 1s, do: jam, target: device a/pump, for: 12s")
                .fault("at: 8s, do: kill, target: leader a, for: 3s")
                .request(10_000, "shut", 25_000, lines(SHUT))
                .play(40);

        assertThat(played.result("shut")).matches(shut -> shut.committed() && shut.decidedUs() > 18_000_000);
    }

    @ParameterizedTest
    @CsvSource({"b/lamp, 8", "a/pump, 20"})
    void aBriefHoldCountsUntilItsDeviceHasBeenHeardAfterItsEnd(String unpowered, long fromS) {
        Played played = plant("")
                .request(2_000, "dose", NORMAL, lines(OPEN + "; then; hold a/pump ('v', 80) for 5s"))
                .fault("at: 5s, do: kill, target: device " + unpowered + ", for: 15s")
                .request(8_000, "shut", 25_000, lines(SHUT))
                .play(40);

        assertThat(played.result("shut").committed()).isTrue();
        assertThat(played.result("shut").decidedUs() / 1_000_000).isBetween(fromS, fromS + 3);
    }

    @Test
    void aDeviceThatStaysAttentiveIsAskedWhetherItsBriefHoldHasEnded() {
        Played played = new Stage(folder)
                .actuators("a/valve")
                .withoutWakeReceiver()
                .allowanceUa(600)
                .actuators("a/pump")
                .rules(never(""))
                .request(2_000, "open", 15_000, lines(OPEN + "; put a/pump ('v', 0)"))
                .request(22_000, "dose", 15_000, lines("hold a/pump ('v', 80) for 5s"))
                .request(45_000, "shut", 10_000, lines(SHUT))
                .play(60);

        assertThat(played.moves("a/pump")).endsWith(80L, 0L);
        assertThat(played.result("shut").committed()).isTrue();
    }

    @Test
    void aRefusedRuleGoesAheadOnceTheValveIsOpenAndASafetyOneRaisesBlockedMeanwhile() {
        Stage stage = plant("binds fire; ")
                .rules(rule("fire; priority safety", RUN))
                .sample(2_000, "a/s", 1, "")
                .request(20_000, "open", NORMAL, lines(OPEN));
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(5_000, "blocked");
        Played played = stage.play(30);

        assertThat(alarms.join()).singleElement().asString().contains("the interlock dead-head");
        assertThat(played.attempts("fire"))
                .hasSizeLessThan(7)
                .last()
                .matches(last -> last.committed() && last.decidedUs() < 21_000_000);
    }

    @Test
    void aRuleThatAnInterlockKeptWaitingUndoesNoSafetyCommand() {
        Played played = plant("")
                .rules(rule("heat", RUN))
                .sample(2_000, "a/s", 1, "")
                .request(8_000, "drain", SAFETY, lines("put a/pump ('v', 0); " + OPEN))
                .play(20);

        assertThat(played.moves("a/pump")).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {SHUT, "put b/lamp ('v', 1); then; " + SHUT})
    void anExemptRuleBreaksItWithAnAlarmAndThenOnlyCommandsTowardsSafeCommit(String leak) {
        Stage stage = plant("exempt leak; ")
                .rules(rule("leak; priority safety", leak))
                .request(2_000, "start", NORMAL, lines(START))
                .sample(6_000, "a/s", 1, "")
                .fault("when: decided leak, after: 1s, do: kill, target: leader a, for: 2s")
                .request(12_000, "faster", SAFETY, lines("put a/pump ('v', 90)"))
                .request(14_000, "same", NORMAL, lines(RUN))
                .request(16_000, "slower", NORMAL, lines("put a/pump ('v', 40)"))
                .request(20_000, "stop", NORMAL, lines("put a/pump ('v', 0)"));
        CompletableFuture<List<String>> during = stage.alarmsAt(11_000);
        CompletableFuture<Explanation> why = stage.whyAt(18_000, "dead-head");
        CompletableFuture<List<String>> after = stage.alarmsAt(24_000);
        Played played = stage.play(30);

        assertThat(played.moves("a/pump")).containsExactly(80L, 40L, 0L);
        assertThat(during.join()).containsExactly("interlock dead-head", "exempted dead-head");
        assertThat(why.join().getFacts(0)).contains("It is broken", lines("a/pump stands at ('v', 40)"));
        assertThat(after.join()).containsExactly("exempted dead-head");
    }

    @Test
    void aValveInManualOverrideMayStandAnywhere() {
        Stage stage = plant("")
                .request(2_000, "open", NORMAL, lines(OPEN))
                .fault("at: 4s, do: override, target: device a/valve, for: 10s")
                .request(8_000, "run", NORMAL, lines(RUN));
        CompletableFuture<Decision> answer = stage.decisionAt(9_000, "run");
        stage.play(20);

        assertThat(answer.join().getDetail()).contains("a/valve may stand anywhere, since it is in manual override");
    }

    @Test
    void theVerifierFindsABreachInARunThatHadNoInterlock() {
        Stage stage = new Stage(folder)
                .actuators("a/pump", "a/valve")
                .request(2_000, "run", NORMAL, lines("hold a/valve ('v', 100) for 3s; then; " + RUN));
        RunRecord unguarded = stage.play(10).record();
        Scenario guarded = stage.rules(never("")).playUnjudged(10).scenario();

        assertThat(Verifier.verify(guarded, unguarded).violations())
                .singleElement()
                .asString()
                .contains("the interlock dead-head was broken");
    }

    private static String never(String choices) {
        return lines("never dead-head; a/pump ('v', > 0); a/valve ('v', < 10); " + choices + "end");
    }

    private static String rule(String heading, String actions) {
        return lines("rule " + heading + "; when; rd a/s ('v', 1); do; " + actions + "; end");
    }

    private Stage plant(String choices) {
        return new Stage(folder)
                .device("a/s", "sensor", "0")
                .actuators("a/pump", "a/valve", "b/lamp")
                .rules(never(choices));
    }
}
