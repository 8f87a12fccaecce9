package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;

/** A rule on several sensors whose readings reach the shard in another order than they were taken in. */
class LateReadingsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"a/hood, when", "b/hood, when", "a/hood, when for 30s", "a/hood, when; get a/token (1)"})
    void aMatchThatCameAndWentInAnOutageIsMissedOnce(String hood, String when) {
        Stage stage = smokeAnd(hood, when)
                .fault("at: 10s, do: kill, target: gateway a/gw, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(21_000, hood, 1, "")
                .sample(65_000, "a/smoke", 0, "")
                .sample(66_000, hood, 0, "");

        assertOutcome(stage, List.of("missed"), List.of("missed purge"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/hood", "b/hood"})
    void readingsThatNeverStoodTogetherAreNoMatch(String hood) {
        Stage stage = smokeAnd(hood, "when")
                .fault("at: 10s, do: jam, target: device a/smoke, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(30_000, "a/smoke", 0, "")
                .sample(60_000, hood, 1, "");

        assertOutcome(stage, List.of(), List.of());
    }

    @ParameterizedTest
    @CsvSource({"get, 10", "rd, 10", "get, 600"})
    void anEventThatCameWhileTheOtherLineHeldIsMissedThoughThatHasEnded(String verb, int expiresS) {
        Stage stage = call(verb, expiresS).request(28_000, "disarm", 5_000, "get a/mode (\"armed\")");

        assertOutcome(stage, List.of("missed"), List.of("missed purge"));
    }

    @Test
    void anEventThatCameAfterTheOtherLineEndedIsNotMissed() {
        Stage stage = call("get", 10).request(15_000, "disarm", 5_000, "get a/mode (\"armed\")");

        assertOutcome(stage, List.of(), List.of());
    }

    @Test
    void anEventThatExpiredWhileTheOtherLineWentOnIsMissedOnce() {
        assertOutcome(call("get", 10), List.of("missed"), List.of("missed purge"));
    }

    @Test
    void anEventThatExpiredBeforeTheOtherLineEndedIsMissedOnce() {
        Stage stage = call("get", 3).request(28_000, "disarm", 5_000, "get a/mode (\"armed\")");

        assertOutcome(stage, List.of("missed"), List.of("missed purge"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEventIsOneMatchHoweverOftenTheOtherLineCameAndWent(boolean holdsInTheEnd) {
        Stage stage = call("get", 600);
        for (int change = 0; change < (holdsInTheEnd ? 6 : 7); change++) {
            stage.request(
                    25_000 + change * 5_000L,
                    "k" + change,
                    5_000,
                    (change % 2 == 0 ? "get" : "put") + " a/mode (\"armed\")");
        }
        CompletableFuture<List<String>> standing = stage.alarmsAt(240_000);
        Played played = stage.play(250);

        assertThat(played.attempts("purge")).hasSize(1);
        assertThat(played.commits("purge")).hasSize(holdsInTheEnd ? 1 : 0);
        assertThat(standing.join()).hasSize(holdsInTheEnd ? 0 : 1);
    }

    @Test
    void anEventThatNeverMatchedHidesNoOther() {
        Stage stage = new Stage(folder)
                .eventLasting("a/reader", 600)
                .actuators("a/fan")
                .rules("bag a/allowed holds (3)")
                .rules(
                        "rule purge; priority safety; keep early events; when; get a/reader (\"v\", ?id); rd a/allowed (?id); do; put a/fan (\"v\", 1); end")
                .sample(2_000, "a/reader", 9, "")
                .sample(4_000, "a/reader", 3, "")
                .fault("at: 10s, do: kill, target: gateway a/gw, for: 75s")
                .request(15_000, "allow", 5_000, "put a/allowed (2)")
                .sample(20_000, "a/reader", 2, "")
                .request(28_000, "forbid", 5_000, "get a/allowed (2)");

        assertOutcome(stage, Arrays.asList(null, "missed"), List.of("missed purge"));
    }

    @ParameterizedTest
    @CsvSource({"when, 40, 0, 1", "when, 40, 70, 1", "when for 4s, 40, 70, 1", "when, 55, 0, 2"})
    void aMatchThatPassesToADetectorWhichIsHeardLateFiresOnce(String when, int fromS, int untilS, int matches) {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; priority safety; " + when
                        + "; rd any a/smoke-* (\"v\", 1); do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .fault("at: 30s, do: jam, target: device a/smoke-2, for: 55s")
                .sample(fromS * 1000L, "a/smoke-2", 1, "")
                .sample(50_000, "a/smoke-1", 0, "");
        if (untilS > 0) {
            stage.sample(untilS * 1000L, "a/smoke-2", 0, "");
        }

        assertOutcome(stage, Collections.nCopies(matches, null), List.of());
    }

    @Test
    void aMatchThatPassesToADetectorWhichIsHeardLateFiresOnceUnderANewLeader() {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; when; rd any a/smoke-* (\"v\", 1); do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .fault("at: 30s, do: jam, target: device a/smoke-2, for: 55s")
                .sample(40_000, "a/smoke-2", 1, "")
                .sample(50_000, "a/smoke-1", 0, "")
                .fault("at: 60s, do: kill, target: leader a, for: 5s");

        assertThat(stage.play(250).commits("purge")).as("commits for one match").hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"49200, 1", "49700, 1", "50300, 2", "50800, 2"})
    void howeverBrieflyTheyOverlapped(long fromMs, int matches) {
        Stage stage = threeDetectors()
                .fault("at: 30s, do: jam, target: device a/smoke-2, for: 55s")
                .sample(fromMs, "a/smoke-2", 1, "")
                .sample(50_000, "a/smoke-1", 0, "");

        assertOutcome(stage, Collections.nCopies(matches, null), List.of());
    }

    @Test
    void aDetectorThatClearsForAnInstantBeginsANewMatch() {
        Stage stage = threeDetectors()
                .fault("at: 30s, do: jam, target: device a/smoke-1, for: 55s")
                .sample(50_000, "a/smoke-1", 0, "")
                .sample(50_000, "a/smoke-1", 1, "");

        assertOutcome(stage, Collections.nCopies(2, null), List.of());
    }

    @Test
    void aSecondFireIsNotTakenForTheFirstAfterTimeThatNoCoordinatorCounted() {
        Stage stage = threeDetectors()
                .sample(50_000, "a/smoke-1", 0, "")
                .fault("at: 55s, do: kill, target: coordinators, for: 60s")
                .sample(60_000, "a/smoke-2", 1, "");

        assertOutcome(stage, Collections.nCopies(2, null), List.of());
    }

    @Test
    void aMatchThatOnlyACutOffDetectorBridgedFiresAgainInDoubtAndIsLaterNamedARepeat() {
        Stage stage = threeDetectors()
                .fault("at: 30s, do: jam, target: device a/smoke-2, for: 55s")
                .sample(40_000, "a/smoke-2", 1, "")
                .sample(50_000, "a/smoke-1", 0, "")
                .sample(60_000, "a/smoke-3", 1, "");

        CompletableFuture<List<String>> early = stage.alarmsAt(80_000);
        CompletableFuture<List<String>> late =
                stage.fault("at: 70s, do: kill, target: leader a, for: 5s").alarmsAt(240_000);

        assertThat(stage.play(250).attempts("purge"))
                .extracting(Played::story)
                .containsExactly("committed", "may be a repeat [a/smoke-2]");
        assertThat(early.join()).doesNotContain("repeat purge");
        assertThat(late.join()).containsExactly("repeat purge");
    }

    @Test
    void aSecondFireSoonAfterTheFirstIsInNoDoubtIfEveryDetectorAnswers() {
        Stage stage = threeDetectors().sample(20_000, "a/smoke-1", 0, "").sample(22_000, "a/smoke-3", 1, "");

        assertThat(stage.play(60).attempts("purge"))
                .extracting(Played::story)
                .containsExactly("committed", "committed");
    }

    @Test
    void aMatchThatPassedOnInAnOutageBeforeItFiredIsNotMissedToo() {
        Played played = threeDetectors()
                .fault("at: 5s, do: jam, target: device a/smoke-1, for: 55s")
                .fault("at: 5s, do: jam, target: device a/smoke-2, for: 57s")
                .sample(40_000, "a/smoke-2", 1, "")
                .sample(50_000, "a/smoke-1", 0, "")
                .request(60_010, "calls 1", 5_000, "rd a/smoke-1 (\"v\", _)")
                .request(62_010, "calls 2", 5_000, "rd a/smoke-2 (\"v\", _)")
                .play(150);

        assertThat(played.commits("purge")).hasSize(1);
        assertThat(played.attempts("purge").stream().filter(attempt -> "missed".equals(attempt.reason())))
                .as("the records beside its commit")
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"when, 55", "when for 4s, 55", "when, 45", "when for 4s, 45"})
    void aFireBehindACutOffCarrierFiresInDoubtAndIsARepeatOnlyIfTheyOverlapped(String when, int fromS) {
        Stage stage = threeDetectors(when)
                .fault("at: 30s, do: jam, target: device a/smoke-1, for: 55s")
                .sample(50_000, "a/smoke-1", 0, "")
                .sample(fromS * 1000L, "a/smoke-2", 1, "")
                .fault("at: 70s, do: kill, target: leader a, for: 5s");
        CompletableFuture<List<String>> standing = stage.alarmsAt(240_000);

        assertThat(stage.play(250).attempts("purge"))
                .extracting(Played::story)
                .containsExactly("committed", "may be a repeat [a/smoke-1]");
        assertThat(standing.join()).isEqualTo(fromS < 50 ? List.of("repeat purge") : List.of());
    }

    @Test
    void aTrueEndIsNotMadeUpFromTimeThatNoCoordinatorCounted() {
        Stage stage = threeDetectors()
                .sample(40_000, "a/smoke-2", 1, "")
                .fault("at: 45s, do: kill, target: coordinators, for: 60s")
                .sample(60_000, "a/smoke-1", 0, "");

        assertOutcome(stage, Collections.nCopies(1, null), List.of());
    }

    /** The detectors are heard again a second and a half apart, in the order given. */
    @ParameterizedTest
    @ValueSource(strings = {"123", "132", "213", "231", "312", "321"})
    void theOrderInWhichThreeBacklogsComeDoesNotMatter(String order) {
        for (int middleUntilS : List.of(45, 65)) {
            Stage stage = threeDetectors()
                    .sample(40_000, "a/smoke-2", 1, "")
                    .sample(50_000, "a/smoke-1", 0, "")
                    .sample(60_000, "a/smoke-3", 1, "")
                    .sample(middleUntilS * 1000L, "a/smoke-2", 0, "");
            for (int turn = 0; turn < 3; turn++) {
                String detector = "a/smoke-" + order.charAt(turn);
                stage.fault("at: 30s, do: jam, target: device %s, for: %dms".formatted(detector, 50_000 + 1_500 * turn))
                        .request(80_010 + 1_500L * turn, "calls " + turn, 5_000, "rd " + detector + " (\"v\", _)");
            }

            assertThat(stage.play(250).commits("purge")).hasSize(middleUntilS < 50 ? 2 : 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEndFromBeforeTheFiringIsNotThatOfItsMatch(boolean firstTakesOver) {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules("bag a/mode")
                .rules("rule purge; when; rd any a/smoke-* (\"v\", 1); rd a/mode (1); do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .fault("at: 15s, do: jam, target: device a/smoke-1, for: 70s")
                .sample(20_000, "a/smoke-1", 0, "")
                .sample(25_000, "a/smoke-2", 1, "")
                .request(30_000, "arm", 5_000, "put a/mode (1)")
                .sample(70_000, "a/smoke-2", 0, "");
        if (firstTakesOver) {
            stage.sample(65_000, "a/smoke-1", 1, "");
        }
        Played played = stage.play(250);

        assertThat(played.commits("purge")).hasSize(1);
        assertThat(played.attempts("purge")).extracting(Attempt::reason).doesNotContain("missed");
    }

    @ParameterizedTest
    @CsvSource({"30, 90000", "15, 70000"})
    void aTimerDoesNotRunThroughABreakThatIsHeardLate(int secondFromS, long dueMs) {
        Played played = threeDetectors("when for 60s")
                .fault("at: 18s, do: jam, target: device a/smoke-1, for: 22s")
                .sample(20_000, "a/smoke-1", 0, "")
                .sample(secondFromS * 1000L, "a/smoke-2", 1, "")
                .play(150);

        assertThat(played.attempts("purge")).singleElement().satisfies(attempt -> {
            assertThat(attempt.reason()).isNull();
            assertThat(attempt.decidedUs() / 1000).isBetween(dueMs, dueMs + 2_000);
        });
    }

    /** The second detector is clear from 30 s to 36 s, and the first from 20 s. */
    @ParameterizedTest
    @CsvSource({"a/smoke-1, 24, 70000", "a/smoke-3, 24, 70000", "a/smoke-1, 33, 93000", "a/smoke-3, 33, 93000"})
    void aTimerHasItsTimeBackOnceThatBreakIsFilled(String filler, int fromS, long dueMs) {
        Played played = threeDetectors("when for 60s")
                .sample(12_000, "a/smoke-2", 1, "")
                .fault("at: 18s, do: jam, target: device a/smoke-1, for: 22s")
                .fault("at: 18s, do: jam, target: device a/smoke-3, for: 32s")
                .sample(20_000, "a/smoke-1", 0, "")
                .sample(fromS * 1000L, filler, 1, "")
                .sample(30_000, "a/smoke-2", 0, "")
                .sample(36_000, "a/smoke-2", 1, "")
                .request(40_010, "calls 1", 5_000, "rd a/smoke-1 (\"v\", _)")
                .request(50_010, "calls 3", 5_000, "rd a/smoke-3 (\"v\", _)")
                .play(150);

        assertThat(played.attempts("purge")).singleElement().satisfies(attempt -> {
            assertThat(attempt.reason()).isNull();
            assertThat(attempt.decidedUs() / 1000).isBetween(dueMs - 500, dueMs + 2_000);
        });
    }

    @Test
    void aTimerRunsOnThroughAFlickerThatIsHeardAfterTheOtherDetectorHasCleared() {
        Played played = threeDetectors("when for 60s")
                .sample(12_000, "a/smoke-2", 1, "")
                .fault("at: 18s, do: jam, target: device a/smoke-1, for: 22s")
                .sample(20_000, "a/smoke-1", 0, "")
                .sample(24_000, "a/smoke-1", 1, "")
                .sample(30_000, "a/smoke-2", 0, "")
                .request(40_010, "calls 1", 5_000, "rd a/smoke-1 (\"v\", _)")
                .sample(75_000, "a/smoke-1", 0, "")
                .play(150);

        assertThat(played.commits("purge")).as("its attempts").hasSize(1);
    }

    @Test
    void aMatchFiresOnceThoughASensorInsideItsBandReportsOftenWhileItPassesOn() {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .device("a/temp", "sensor", "20")
                .actuators("a/fan")
                .rules(
                        "rule purge; when; rd any a/smoke-* (\"v\", 1); rd a/temp (\"v\", > 10); rd a/temp (\"v\", < 90);"
                                + " do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .fault("at: 18s, do: jam, target: device a/smoke-2, for: 90s")
                .sample(20_000, "a/smoke-2", 1, "")
                .sample(25_000, "a/smoke-1", 0, "")
                .request(108_010, "calls", 5_000, "rd a/smoke-2 (\"v\", _)");
        for (int reading = 0; reading < 70; reading++) {
            stage.sample(30_000 + 1_000L * reading, "a/temp", 21 + reading % 2, "");
        }

        assertThat(stage.play(200).commits("purge")).hasSize(1);
    }

    @Test
    void aLateMatchIsMissedOnceThoughItsOtherLineHoldsAgain() {
        Stage stage = new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .actuators("a/fan")
                .rules("bag a/mode holds (1)")
                .rules(
                        "rule purge; priority safety; when; rd a/smoke (\"v\", 1); rd a/mode (1); do; put a/fan (\"v\", 1); end")
                .fault("at: 10s, do: kill, target: gateway a/gw, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .request(30_000, "disarm", 5_000, "get a/mode (1)")
                .sample(40_000, "a/smoke", 0, "")
                .request(50_000, "arm", 5_000, "put a/mode (1)");

        assertOutcome(stage, List.of("missed"), List.of("missed purge"));
    }

    @Test
    void aMatchThatFiredIsNotMissedOnceItsBeginningIsForgotten() {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .device("a/hood", "sensor", "0")
                .actuators("a/fan")
                .rules(
                        "rule purge; priority safety; when; rd a/hood (\"v\", 1); rd any a/smoke-* (\"v\", 1); do; put a/fan (\"v\", 1); end")
                .sample(5_000, "a/hood", 1, "")
                .sample(10_000, "a/smoke-1", 1, "")
                .fault("at: 30s, do: jam, target: device a/smoke-2, for: 25s")
                .sample(34_000, "a/smoke-2", 1, "")
                .sample(37_000, "a/smoke-2", 0, "")
                .sample(50_000, "a/smoke-1", 0, "")
                .sample(70_000, "a/smoke-2", 1, "")
                .sample(75_000, "a/hood", 0, "")
                .fault("at: 80s, do: jam, target: device a/smoke-1, for: 20s")
                .sample(85_000, "a/smoke-1", 1, "")
                .sample(95_000, "a/smoke-2", 0, "");

        assertOutcome(stage, Collections.nCopies(2, null), List.of());
    }

    @Test
    void aFireThatBeginsAfterALateEndWasHeardDoesNotWait() {
        Stage stage = threeDetectors()
                .fault("at: 30s, do: jam, target: device a/smoke-1, for: 10s")
                .sample(32_000, "a/smoke-1", 0, "")
                .request(40_010, "calls", 5_000, "rd a/smoke-1 (\"v\", _)")
                .sample(41_000, "a/smoke-2", 1, "")
                .sample(43_000, "a/smoke-2", 0, "");

        assertOutcome(stage, Collections.nCopies(2, null), List.of());
    }

    @Test
    void aLateEndBreaksNoMatchAheadOfTheRestOfItsBacklog() {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .rules("bag a/log")
                .rules("rule purge; when; rd any a/smoke-* (\"v\", 1); do; put a/log (1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .sample(12_000, "a/smoke-2", 1, "")
                .fault("at: 30s, do: jam, target: device a/smoke-1, for: 40s");
        for (int reading = 0; reading < 30; reading++) {
            stage.sample(32_000 + 200L * reading, "a/smoke-1", 2 + reading, "");
        }
        stage.sample(45_000, "a/smoke-1", 1, "")
                .sample(50_000, "a/smoke-2", 0, "")
                .sample(60_000, "a/smoke-2", 1, "");

        assertOutcome(stage, Collections.nCopies(1, null), List.of());
    }

    @Test
    void aLateBeginningDoesNotSwallowAMatchWhoseTimerRuns() {
        Stage stage = threeDetectors("when for 20s")
                .fault("at: 35s, do: kill, target: coordinators, for: 2s")
                .fault("at: 60s, do: jam, target: device a/smoke-2, for: 25s")
                .sample(62_000, "a/smoke-2", 1, "")
                .sample(66_000, "a/smoke-1", 0, "")
                .sample(70_000, "a/smoke-2", 0, "")
                .sample(80_000, "a/smoke-1", 1, "");

        assertThat(stage.play(250).commits("purge")).hasSize(2);
    }

    private Stage threeDetectors() {
        return threeDetectors("when");
    }

    /** The first has seen smoke since 10 s. */
    private Stage threeDetectors(String when) {
        return new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .device("a/smoke-3", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; priority safety; " + when
                        + "; rd any a/smoke-* (\"v\", 1); do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "");
    }

    private Stage call(String verb, int expiresS) {
        return new Stage(folder)
                .eventLasting("a/button", expiresS)
                .actuators("a/fan")
                .rules("bag a/mode holds (\"armed\")")
                .rules("rule purge; priority safety; " + (verb.equals("get") ? "keep early events; " : "") + "when; "
                        + verb + " a/button (\"v\", _); rd a/mode (\"armed\"); do; put a/fan (\"v\", 1); end")
                .fault("at: 10s, do: kill, target: gateway a/gw, for: 75s")
                .sample(20_000, "a/button", 1, "");
    }

    @Test
    void eachTimeThatTheyStoodTogetherIsAMatch() {
        Stage stage = smokeAnd("a/hood", "when")
                .fault("at: 10s, do: jam, target: device a/smoke, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(25_000, "a/hood", 1, "")
                .sample(30_000, "a/hood", 0, "")
                .sample(40_000, "a/hood", 1, "")
                .sample(45_000, "a/hood", 0, "")
                .sample(50_000, "a/smoke", 0, "")
                .sample(70_000, "a/hood", 1, "");

        assertOutcome(stage, List.of("missed", "missed"), List.of("missed purge"));
    }

    @Test
    void aThirdSensorThatHasNothingNewIsTakenToHaveStayedAsItWas() {
        Stage stage = smokeAnd("a/hood", "when; rd a/door (\"v\", 0)")
                .device("a/door", "sensor", "0")
                .fault("at: 10s, do: kill, target: gateway a/gw, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(21_000, "a/hood", 1, "")
                .sample(65_000, "a/smoke", 0, "")
                .sample(66_000, "a/hood", 0, "");

        assertOutcome(stage, List.of("missed"), List.of("missed purge"));
    }

    @Test
    void aNewLeaderCallsAPersonToo() {
        Stage stage = acrossAFailover();
        CompletableFuture<List<String>> alarms = stage.alarmsAt(240_000);
        stage.play(250);

        assertThat(alarms.join()).containsExactly("missed purge");
    }

    @Test
    void aMatchWhoseReadingsCameToTwoLeadersIsOnRecord() {
        assertThat(acrossAFailover().play(250).attempts("purge"))
                .as("the attempts on record")
                .hasSize(1);
    }

    @Test
    void aMatchThatOneLeaderPutOnRecordIsNotPutThereByTheNext() {
        Stage stage = smokeAnd("a/hood", "when")
                .fault("at: 10s, do: jam, target: device a/smoke, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(25_000, "a/hood", 1, "")
                .sample(30_000, "a/hood", 0, "")
                .sample(50_000, "a/smoke", 0, "")
                .fault("at: 200s, do: kill, target: leader a, for: 5s");

        assertOutcome(stage, List.of("missed"), List.of("missed purge"));
    }

    @Test
    void readingsThatNeverStoodTogetherAreNoMatchForTheNextLeaderEither() {
        Stage stage = smokeAnd("a/hood", "when")
                .fault("at: 10s, do: jam, target: device a/smoke, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(30_000, "a/smoke", 0, "")
                .sample(60_000, "a/hood", 1, "")
                .fault("at: 75s, do: kill, target: leader a, for: 5s");

        assertOutcome(stage, List.of(), List.of());
    }

    private Stage acrossAFailover() {
        return smokeAnd("a/hood", "when")
                .fault("at: 10s, do: jam, target: device a/smoke, for: 75s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(21_000, "a/hood", 1, "")
                .sample(65_000, "a/smoke", 0, "")
                .sample(68_000, "a/hood", 0, "")
                .fault("at: 75s, do: kill, target: leader a, for: 5s");
    }

    private Stage smokeAnd(String hood, String when) {
        return new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .device(hood, "sensor", "0")
                .actuators("a/fan")
                .rules("bag a/token holds (1)")
                .rules(
                        "rule purge; priority safety; %s; rd a/smoke (\"v\", 1); rd %s (\"v\", 1); do; put a/fan (\"v\", 1); end"
                                .formatted(when, hood));
    }

    private static void assertOutcome(Stage stage, List<String> reasons, List<String> alarms) {
        CompletableFuture<List<String>> standing = stage.alarmsAt(240_000);

        assertThat(stage.play(250).attempts("purge"))
                .extracting(Attempt::reason)
                .isEqualTo(reasons);
        assertThat(standing.join()).isEqualTo(alarms);
    }
}
