package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Limits;
import org.rouse.rules.Priority;

/** Transactions that meet holds. In the lines of these tests a single quote stands for a double one. */
class HeldOutputTest {
    static final String HOLD = "hold a/fan ('v', 0) as client:janitor";
    static final String RELEASE = "release a/fan ('v') as client:janitor";
    static final String PAIR = "put a/fan ('v', 80); put a/damper ('v', 100)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put a/fan ('v', 80); put a/damper ('v', 100)",
                "put a/fan ('v', 80); then; put a/damper ('v', 100)",
                "put a/damper ('v', 100); then; put a/fan ('v', 80)",
                "hold a/fan ('v', 80); put a/damper ('v', 100)",
                "put b/damper ('v', 100); put a/fan ('v', 80); put a/damper ('v', 100)"
            })
    void aRuleWaitsForAHoldWithoutWakingItsActuatorsAndGoesAheadAtTheRelease(String actions) {
        Stage stage = lab().rules(lines("rule purge; when; rd a/co2 ('v', > 1000); do; " + actions + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(10_000, "a/co2", 1_500, "")
                .request(40_000, "release", MANUAL, lines(RELEASE));
        Played played = stage.play(60);

        assertThat(played.attempts("purge").get(0))
                .extracting(Attempt::reason, Attempt::bag)
                .containsExactly("nok", "a/fan");
        assertThat(played.lines("a/damper", DeviceLine.Event.LOCK)).allMatch(line -> line.atUs() > 40_000_000);
        assertThat(played.commits("purge")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isBetween(
                        played.result("release").decidedUs(),
                        played.result("release").decidedUs() + 1_000_000));
        assertThat(played.moves("a/fan")).endsWith(80L);
        assertThat(played.moves("a/damper")).containsExactly(100L);
    }

    @Test
    void aRuleThatSendsAReadingOnLeavesItsSensorAsleepWhileItWaitsForAHoldThatNoRehearsalSees() {
        String actions = "hold a/damper ('v', ?x); put b/damper ('v', ?x); hold a/fan ('v', ?x)";
        Played played = lab().rules(lines("rule follow; when; rd a/co2 ('v', ?x > 1000); do; " + actions + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(10_000, "a/co2", 1_500, "")
                .request(40_000, "release", MANUAL, lines(RELEASE))
                .play(50);

        assertThat(played.lines("a/co2", DeviceLine.Event.LOCK))
                .noneMatch(line -> line.atUs() > 11_000_000 && line.atUs() < 40_000_000);
        assertThat(played.moves("a/fan")).containsExactly(0L, 0L, 1_500L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a/fan ('v', 80); release a/fan ('v')", "release a/fan ('v'); put a/fan ('v', 80)"})
    void aLaterStageThatEndsItsOwnHoldIsHeldUpByTheHoldBeneath(String stage) {
        Played played = lab().request(2_000, "hold", MANUAL, lines(HOLD))
                .request(10_000, "pair", MANUAL, lines("hold a/fan ('v', 50); put a/damper ('v', 100); then; " + stage))
                .play(30);

        assertThat(played.result("pair").reason()).isEqualTo("nok");
        assertThat(played.moves("a/damper")).isEmpty();
    }

    @Test
    void aRuleWhoseMatchEndsUnderTheHoldDoesNotFireAtTheRelease() {
        Played played = lab().rules(lines("rule purge; when; rd a/co2 ('v', > 1000); do; " + PAIR + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(10_000, "a/co2", 1_500, "")
                .sample(12_000, "a/co2", 400, "")
                .request(20_000, "release", MANUAL, lines(RELEASE))
                .play(40);

        assertThat(played.attempts("purge")).isNotEmpty().noneMatch(Attempt::committed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRequestAbortsAtItsDeadlineAndNamesTheHolderInWhateverBuilding(String building) {
        Stage stage = lab().request(
                        2_000, "hold", MANUAL, lines("hold " + building + "/damper ('v', 5) as client:janitor"))
                .request(10_000, "pair", NORMAL, lines("put a/fan ('v', 80); put " + building + "/damper ('v', 100)"));
        CompletableFuture<Decision> answer = stage.decisionAt(20_000, "pair");
        Played played = stage.play(30);

        assertThat(answer.join().getDetail())
                .isEqualTo("the output is held at 5 by the manual hold of client:janitor on v");
        assertThat(played.result("pair").decidedUs()).isBetween(14_900_000L, 15_200_000L);
        assertThat(played.moves("a/fan")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "true  | put a/fan ('v', 80)",
                "true  | rd a/co2 ('v', _); put a/fan ('v', 80)",
                "true  | put a/fan ('v', 0); put a/damper ('v', 100)",
                "true  | put a/fan ('v', 80) under holds; put a/damper ('v', 100)",
                "true  | put a/damper ('v', 100); then; put a/fan ('v', 80) under holds",
                "true  | hold a/fan ('v', 80) under holds; put a/damper ('v', 100)",
                "true  | put a/fan ('v', 20); hold a/fan ('v', 80)",
                "true  | release a/fan ('v'); put a/damper ('v', 100)",
                "false | put a/fan ('v', 80); put a/damper ('v', 100) under holds",
                "false | put a/fan ('v', 80); put a/notes ('on')",
                "false | get a/notes ('token'); put a/fan ('v', 80)",
                "false | put a/fan ('v', 80); alarm 'the fan runs'",
                "false | put a/fan ('v', 80); release a/damper ('v')",
                "false | put a/fan ('v', 80); then; put a/fan ('v', 0)"
            })
    void onlyACommandThatIsMaskedAndTiedToAnotherChangeIsHeldUp(boolean commits, String request) {
        Played played = lab().request(2_000, "hold", MANUAL, lines(HOLD))
                .request(10_000, "try", NORMAL, lines(request))
                .play(30);

        assertThat(played.result("try").committed()).isEqualTo(commits);
        assertThat(played.moves("a/fan")).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put a/fan ('v', 80); put b/damper ('v', 100); release a/fan ('v') as client:janitor",
                "release a/fan ('v') as client:janitor; put b/damper ('v', 100); then; put a/fan ('v', 80)",
                "put a/fan ('v', 20); put b/damper ('v', 100); hold a/fan ('v', 80)",
                "hold a/fan ('v', 80); put b/damper ('v', 100); then; put a/fan ('v', 20); then; put a/notes ('v', 1)"
            })
    void aTransactionThatItselfEndsOrOutranksTheHoldGoesAhead(String request) {
        Stage stage = lab().request(2_000, "hold", MANUAL, lines(HOLD)).request(10_000, "try", MANUAL, lines(request));
        CompletableFuture<List<String>> parts = stage.partsAt(20_000, "try");
        Played played = stage.play(30);

        assertThat(parts.join()).contains("a/fan APPLIED").allMatch(part -> part.endsWith("APPLIED"));
        assertThat(played.moves("a/fan")).endsWith(80L);
    }

    @ParameterizedTest
    @CsvSource({"'', true", "for 10m, false"})
    void aHigherHoldOfTheCommandedValueHidesALowerOneOnlyIfItHasNoTime(String time, boolean commits) {
        Played played = lab().request(2_000, "low", COMFORT, lines(HOLD))
                .request(4_000, "high", MANUAL, lines("hold a/fan ('v', 80) " + time))
                .request(10_000, "pair", NORMAL, lines(PAIR))
                .play(30);

        assertThat(played.result("pair").committed()).isEqualTo(commits);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRuleThatOnlyTakesItsEventAndCommandsOneOutputSetsTheBase(String building) {
        Played played = lab().device(building + "/button", "event", "")
                .rules(lines("rule press; when; rd a/co2 ('v', _); get " + building
                        + "/button ('v', ?x); do; put a/fan ('v', ?x); end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(10_000, building + "/button", 60, "")
                .request(20_000, "release", MANUAL, lines(RELEASE))
                .play(30);

        assertThat(played.commits("press")).singleElement().matches(commit -> commit.decidedUs() < 12_000_000);
        assertThat(played.moves("a/fan")).containsExactly(0L, 60L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put a/fan ('v', 80)",
                "put a/fan ('v', 80) under holds; put a/damper ('v', 100)",
                "put b/damper ('v', 100); put a/fan ('v', 80); then; put a/fan ('v', 80)",
                "put a/damper ('v', 100); then; put a/fan ('v', 80)"
            })
    void aSafetyPutEndsTheLowerHoldsInOneMoveAndTellsTheirOwners(String request) {
        Stage stage = lab().request(2_000, "low", COMFORT, lines("hold a/fan ('v', 10) for 10m"))
                .request(4_000, "hold", MANUAL, lines(HOLD))
                .request(10_000, "smoke", SAFETY, lines(request))
                .fault("at: 15s, do: kill, target: leader a, for: 5s");
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(25_000, "hold-ended");
        CompletableFuture<Integer> holds = stage.holdsAt(25_000, "a/fan");
        Played played = stage.play(30);

        assertThat(played.moves("a/fan").stream().distinct()).containsExactly(10L, 0L, 80L);
        assertThat(holds.join()).isZero();
        assertThat(played.record().transactions().stream().flatMap(attempt -> attempt.ops().stream()))
                .filteredOn(RecordedOp::preempts)
                .extracting("claim.owner")
                .containsExactly("client", "client:janitor");
        assertThat(alarms.join())
                .satisfiesExactly(
                        text -> assertThat(text)
                                .startsWith("a/fan: a safety put has ended the comfort hold of client on v"),
                        text -> assertThat(text).contains("the manual hold of client:janitor"));
    }

    @Test
    void aSafetyHoldOutranksALesserOneAndLeavesItStanding() {
        Played played = lab().request(2_000, "hold", MANUAL, lines(HOLD))
                .request(10_000, "smoke", SAFETY, lines("hold a/fan ('v', 80) for 5s; put a/damper ('v', 100)"))
                .play(30);

        assertThat(played.moves("a/fan")).containsExactly(0L, 80L, 0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "hold"})
    void aRuleThatWaitedForALesserHoldUndoesNoSafetyCommand(String verb) {
        Played played = lab().rules(lines("rule purge; when; rd a/co2 ('v', > 1000); do; " + PAIR + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(5_000, "a/co2", 1_500, "")
                .request(12_000, "smoke", SAFETY, lines(verb + " a/fan ('v', 5)"))
                .play(30);

        assertThat(played.moves("a/fan")).containsExactly(0L, 5L);
    }

    @Test
    void aSafetyRuleThatMeetsASafetyHoldRaisesBlockedAndNamesTheHolder() {
        Stage stage = lab().rules(
                        lines("rule purge; priority safety; when; rd a/co2 ('v', > 1000); do; " + PAIR + "; end"))
                .request(2_000, "hold", SAFETY, lines(HOLD))
                .sample(10_000, "a/co2", 1_500, "")
                .request(20_000, "release", SAFETY, lines(RELEASE));
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(12_000, "blocked");
        Played played = stage.play(30);

        assertThat(alarms.join()).singleElement().asString().contains("purge", "a/fan", "client:janitor");
        assertThat(played.commits("purge")).singleElement().matches(commit -> commit.decidedUs() > 20_000_000);
    }

    @Test
    void aSafetyPutEndsAsManyLesserHoldsAsADeviceMayHave() {
        Stage stage = lab();
        for (int owner = 0; owner <= Limits.LESSER_HOLDS; owner++) {
            stage.request(1_000 + 300L * owner, "hold-" + owner, MANUAL, lines(HOLD) + owner);
        }
        Played played = stage.request(40_000, "smoke", SAFETY, lines(PAIR)).play(50);

        assertThat(played.result("hold-" + (Limits.LESSER_HOLDS - 1)).committed())
                .isTrue();
        assertThat(played.result("hold-" + Limits.LESSER_HOLDS).reason()).isEqualTo("nok");
        assertThat(played.moves("a/fan")).endsWith(0L, 80L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hold", "put"})
    void lesserHoldsOfLongTextsLeaveRoomForASafetyCommand(String verb) {
        String leave = "LEAVE NOW BY THE NEAREST EXIT, AND NOT BY A LIFT";
        Stage stage = lab().textActuator("a/sign");
        for (int owner = 0; owner < 60; owner++) {
            String hold = "hold a/sign ('v', 'Cleaning in progress, please use the other door') as client:n" + owner;
            stage.request(1_000 + 400L * owner, "hold-" + owner, MANUAL, lines(hold));
        }
        Played played = stage.request(30_000, "smoke", SAFETY, lines(verb + " a/sign ('v', '" + leave + "')"))
                .play(40);

        assertThat(played.result("hold-38").committed()).isTrue();
        assertThat(played.lines("a/sign", DeviceLine.Event.ACT))
                .last()
                .asString()
                .contains(leave);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRuleWhoseAlarmAHoldKeepsBackRaisesBlockedAtAnyPriority(String building) {
        String actions = "put " + building + "/damper ('v', 100); alarm 'bad air'";
        Stage stage = lab().rules(lines("rule vent; when; rd a/co2 ('v', > 1000); do; " + actions + "; end"))
                .request(2_000, "hold", MANUAL, lines("hold " + building + "/damper ('v', 0) as client:janitor"))
                .sample(10_000, "a/co2", 1_500, "");
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(12_000, "blocked");
        stage.play(20);

        assertThat(alarms.join()).singleElement().asString().contains("vent", "raises an alarm", "client:janitor");
    }

    @ParameterizedTest
    @ValueSource(strings = {PAIR, "get a/notes ('none'); alarm 'bad air'"})
    void aLesserRuleThatHasNoAlarmOrWaitsForNoHoldRaisesNone(String actions) {
        Stage stage = lab().rules(lines("rule vent; when; rd a/co2 ('v', > 1000); do; " + actions + "; end"))
                .request(2_000, "hold", MANUAL, lines(HOLD))
                .sample(10_000, "a/co2", 1_500, "");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(18_000);
        stage.play(20);

        assertThat(alarms.join()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"COMFORT, NORMAL", "MANUAL, NORMAL", "NORMAL, NORMAL", "MANUAL, SAFETY", "SAFETY, SAFETY"})
    void aHoldThatRacesATransactionNeverEndsUpBeneathIt(Priority holder, Priority user) {
        Stage stage = lab();
        for (int race = 0; race < 20; race++) {
            long atMs = 2_000 + 8_000L * race;
            stage.request(atMs, "hold-" + race, holder, lines(HOLD))
                    .request(atMs + 12L * (race - 10), "pair-" + race, user, lines(PAIR))
                    .request(atMs + 2_000, "release-" + race, holder, lines(RELEASE));
        }
        Played played = stage.play(170);

        assertThat(played.moves("a/damper")).hasSize(20);
    }

    @Test
    void aHoldThatIsStillBeingVotedOnAlreadyKeepsATransactionFromWakingItsDevices() {
        Played played = lab().fault("at: 10s, do: jam, target: device a/fan, for: 200ms")
                .request(10_000, "hold", MANUAL, lines(HOLD))
                .request(10_020, "pair", NORMAL, lines(PAIR))
                .play(20);

        assertThat(played.result("hold").decidedUs()).isGreaterThan(10_200_000L);
        assertThat(played.lines("a/damper", DeviceLine.Event.LOCK)).isEmpty();
    }

    @Test
    void aStageOfOneCommandThatASafetyHoldHasOvertakenKeepsTheNextStageWaiting() {
        Played played = delayed(
                        lines("put b/damper ('v', 1); then; put a/fan ('v', 80); then; put a/damper ('v', 100)"),
                        NORMAL)
                .request(5_000, "hold", SAFETY, lines(HOLD))
                .request(60_000, "release", SAFETY, lines(RELEASE))
                .play(80);

        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(line -> line.atUs() > 60_000_000);
    }

    @Test
    void aCommandThatWasBoundBehindAReleaseFallsWithIt() {
        Played played = lab().request(2_000, "hold", MANUAL, lines(HOLD))
                .fault("at: 9s, do: jam, target: device b/damper, for: 20s")
                .request(10_000, "release", MANUAL, lines(RELEASE + "; put b/damper ('v', 1)"))
                .request(10_020, "pair", NORMAL, lines(PAIR))
                .play(40);

        assertThat(played.result("release").committed()).isFalse();
        assertThat(played.moves("a/damper")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 25})
    void aBriefHoldKeepsATransactionWaitingUntilItsDeviceHasEndedIt(int lateS) {
        String brief = lines(HOLD + " for 4s");
        long decidedMs = lab().request(2_000, "hold", MANUAL, brief)
                        .play(10)
                        .result("hold")
                        .decidedUs()
                / 1000;
        Played played = lab().rules(lines("rule purge; when; rd a/co2 ('v', > 1000); do; " + PAIR + "; end"))
                .request(2_000, "hold", MANUAL, brief)
                .fault("at: " + (decidedMs + 1) + "ms, do: jam, target: device a/fan, for: " + (1 + 1000L * lateS)
                        + "ms")
                .sample(3_000, "a/co2", 1_500, "")
                .play(70);

        assertThat(played.commits("purge")).singleElement().satisfies(commit -> assertThat(commit.decidedUs()
                        - played.lines("a/fan", DeviceLine.Event.LAPSE).get(0).atUs())
                .isBetween(0L, 4_000_000L));
    }

    @Test
    void aStageThatASafetyHoldHasOvertakenWaitsWholeAndSoDoTheStagesAfterIt() {
        String staged = lines("put b/damper ('v', 1); then; " + PAIR + "; then; put a/notes ('v', 1)");
        Stage stage = delayed(staged, NORMAL)
                .request(5_000, "hold", SAFETY, lines(HOLD))
                .request(60_000, "release", SAFETY, lines(RELEASE));
        CompletableFuture<List<Long>> notes = stage.valuesAt(55_000, "a/notes");
        Played played = stage.play(80);

        assertThat(notes.join()).isEmpty();
        assertThat(played.lines("a/damper", DeviceLine.Event.ACT))
                .singleElement()
                .matches(line -> line.atUs() > 60_000_000);
        assertThat(played.moves("a/fan")).endsWith(80L);
        assertThat(played.valuesIn("a/notes")).containsExactly(1L);
    }

    @Test
    void aLaterStageMayStillGoUnderAHoldAfterAChangeOfLeader() {
        String staged =
                lines("put b/damper ('v', 1); then; put a/fan ('v', 80) under holds; then; put a/notes ('v', 1)");
        Played played = delayed(staged, NORMAL)
                .request(5_000, "hold", SAFETY, lines(HOLD))
                .fault("at: 8s, do: kill, target: leader a, for: 5s")
                .play(60);

        assertThat(played.valuesIn("a/notes")).containsExactly(1L);
        assertThat(played.moves("a/fan")).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a/fan ('v', 80)", "put a/damper ('v', 100); then; put a/fan ('v', 80)"})
    void aSafetyPutSupersedesALesserHoldThatStillWaitsAfterThen(String request) {
        Played played = delayed(lines("put b/damper ('v', 1); then; " + HOLD), MANUAL)
                .request(5_000, "smoke", SAFETY, lines(request))
                .play(60);

        assertThat(played.moves("a/fan")).containsExactly(80L);
    }

    @Test
    void aValueThatFollowsASensorAwayFromTheHeldOneDoesNotCommit() {
        Stage stage = lab().rules(
                        lines(
                                "rule follow; when; rd a/co2 ('v', ?x > 1000); do; put a/fan ('v', ?x); put a/damper ('v', ?x); end"))
                .request(2_000, "hold", MANUAL, lines("hold a/fan ('v', 1500)"))
                .fault("at: 9s, do: jam, target: device a/damper, for: 1500ms")
                .sample(10_000, "a/co2", 1_500, "")
                .sample(10_200, "a/co2", 1_600, "");

        assertThat(stage.play(30).moves("a/damper")).doesNotContain(1_600L);
    }

    @Test
    void aSafetyPutEndsAHoldOnADeviceWhoseSensorItHasRead() {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .withSensor("a/fan", "hot")
                .rules(lines("rule cool; priority safety; when; rd a/fan ('hot', 1); do; put a/fan ('v', 80); end"))
                .request(500, "quiet", MANUAL, lines("hold a/fan ('v', 10)"))
                .sample(3_000, "a/fan", "hot", 1)
                .play(10);

        assertThat(played.moves("a/fan")).containsExactly(10L, 80L);
        assertThat(played.commits("cool").get(0).ops())
                .extracting(RecordedOp::id)
                .doesNotHaveDuplicates();
    }

    /** The first stage's device hears of the commit some 20 s late. */
    private Stage delayed(String request, Priority priority) {
        long decidedMs = lab().request(2_000, "staged", priority, request)
                        .play(10)
                        .result("staged")
                        .decidedUs()
                / 1000;
        return lab().request(2_000, "staged", priority, request)
                .fault("at: " + decidedMs + "ms, do: jam, target: device b/damper, for: 20s");
    }

    private Stage lab() {
        return lab(folder);
    }

    static Stage lab(Path folder) {
        return new Stage(folder)
                .device("a/co2", "sensor", "450")
                .actuators("a/fan", "a/damper", "b/damper")
                .rules(lines("bag a/notes holds ('token')"));
    }

    static String lines(String text) {
        return text.replace('\'', '"');
    }

    @Test
    void aHoldThatItsOwnPartReleasesIsNotApartAfterAPowerCut() {
        Stage stage = lab().request(
                        2_000,
                        "pulse",
                        NORMAL,
                        lines("hold a/fan ('v', 1) for 2s; hold a/damper ('v', 1) for 2s; release a/fan ('v')"))
                .fault("at: 3s, do: kill, target: device a/fan, for: 6s");
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(50_000, "apart");
        stage.play(100);

        assertThat(alarms.join()).isEmpty();
    }
}
