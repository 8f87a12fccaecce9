package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RunRecord;
import org.rouse.verification.Verifier;

/** A valve and its pump, one of which hears of the commit late. The pump is in the valve's building or in another. */
class HeldTogetherTest {
    private static final long SENT_MS = 10_000;
    private static final String VALVE = "hold a/valve (\"v\", 1) for 10s; ";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "a/pump, 'jam, target: device a/pump'",
        "b/pump, 'jam, target: device b/pump'",
        "a/pump, 'kill, target: device a/pump'",
        "b/pump, 'kill, target: leader b'",
        "b/pump, 'kill, target: leader a'",
        "b/pump, 'pause, target: gateway a/gw'",
        "a/pump, 'kill, target: gateway a/gw'"
    })
    void aPumpThatHearsLateStopsWithItsValve(String pump, String fault) {
        Played played = afterTheVotes(VALVE + timed(pump), fault + ", for: 4s").play(60);

        assertThat(played.moves(pump)).containsExactly(1L, 0L);
        assertThat(moveMs(played, pump, 1)).isCloseTo(moveMs(played, "a/valve", 1), within(300L));
        assertThat(moveMs(played, pump, 1)).isCloseTo(SENT_MS + 10_000, within(500L));
    }

    @ParameterizedTest
    @CsvSource({"a/pump, jam", "b/pump, jam", "a/pump, kill", "b/pump, kill"})
    void aPumpThatHearsAfterTheEndMovesNothingAndStopsLaterStages(String pump, String fault) {
        Stage stage = afterTheVotes(
                VALVE + timed(pump) + "; then; put a/lamp (\"v\", 1)",
                fault + ", target: device " + pump + ", for: 13s");
        CompletableFuture<List<String>> parts = stage.partsAt(50_000, "dose");
        Played played = stage.play(70);

        assertThat(played.moves(pump)).isEmpty();
        assertThat(played.moves("a/lamp")).isEmpty();
        assertThat(parts.join()).contains("a/valve APPLIED", pump + " DROPPED");
        assertThat(alarms(played)).singleElement().asString().contains(pump, "was over before its output had taken it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/pump", "b/pump"})
    void theHoldsOfALaterStageShareItsStart(String pump) {
        String lines = "put a/lamp (\"v\", 1); then; " + VALVE + timed(pump);
        Played played = afterTheVotes(lines, "jam, target: device " + pump + ", for: 4s")
                .play(60);

        assertThat(moveMs(played, pump, 0)).isGreaterThan(moveMs(played, "a/valve", 0) + 1_000);
        assertThat(moveMs(played, pump, 1)).isCloseTo(moveMs(played, "a/valve", 1), within(300L));
    }

    @Test
    void aLaterStageStartsOnlyWhenThoseBeforeItAreOver() {
        String lines = "put a/lamp (\"v\", 1); then; " + VALVE + timed("b/pump");
        Played played =
                afterTheVotes(lines, "jam, target: device a/lamp, for: 13s").play(60);

        assertThat(moveMs(played, "b/pump", 1) - moveMs(played, "b/pump", 0)).isBetween(9_000L, 10_000L);
    }

    @Test
    void aLaterStageInAnotherBuildingStartsOnlyWhenItsHomeSaysSo() {
        String lines = "put a/lamp (\"v\", 1); then; " + timed("b/sign") + "; " + timed("b/pump");
        Played played =
                afterTheVotes(lines, "jam, target: device a/lamp, for: 13s").play(60);

        assertThat(played.moves("b/pump")).containsExactly(1L, 0L);
        assertThat(moveMs(played, "b/pump", 1) - moveMs(played, "b/pump", 0)).isBetween(9_000L, 10_000L);
    }

    @Test
    void aLoneHoldLastsItsWholeTimeHoweverLateItIsHeard() {
        Played played = afterTheVotes(VALVE + "put a/pump (\"v\", 1)", "jam, target: device a/valve, for: 13s")
                .play(70);

        assertThat(moveMs(played, "a/valve", 1) - moveMs(played, "a/valve", 0)).isCloseTo(10_000, within(50L));
        assertThat(alarms(played)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"a/pump, ''", "b/pump, ''", "b/pump, '; hold a/lamp (\"v\", 1) for 10s'"})
    void aCommandThatComesAfterTheHoldIsAppliedAndReported(String pump, String more) {
        Stage stage = afterTheVotes(
                VALVE + "put " + pump + " (\"v\", 1)" + more, "jam, target: device " + pump + ", for: 13s");
        stage.fault("at: 40s, do: kill, target: leader a, for: 5s");
        CompletableFuture<List<String>> parts = stage.partsAt(60_000, "dose");
        Played played = stage.play(70);

        assertThat(played.moves(pump)).containsExactly(1L);
        assertThat(parts.join()).contains("a/valve APPLIED", pump + " APPLIED apart");
        assertThat(alarms(played))
                .singleElement()
                .asString()
                .contains(pump, "a/valve", "so the two never stood together");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/pump", "b/pump"})
    void aLoneHoldAndACommandThatAreBothLateRaiseNoAlarm(String pump) {
        Played played = afterTheVotes(VALVE + "put " + pump + " (\"v\", 1)", "kill, target: gateway a/gw, for: 13s")
                .play(70);

        assertThat(moveMs(played, pump, 0)).isGreaterThan(SENT_MS + 13_000);
        assertThat(alarms(played)).isEmpty();
    }

    @Test
    void aLateAcknowledgementOfAPromptPartRaisesNoAlarm() {
        String lines = VALVE + timed("a/pump") + "; put a/lamp (\"v\", 1)";
        Played calm = stage(lines).play(30);
        long actedMs = List.of("a/valve", "a/pump", "a/lamp").stream()
                .mapToLong(device -> moveMs(calm, device, 0))
                .max()
                .orElseThrow();
        Stage stage = stage(lines).fault("at: " + (actedMs + 1) + "ms, do: kill, target: gateway a/gw, for: 20s");
        CompletableFuture<List<String>> before = stage.partsAt(25_000, "dose");
        CompletableFuture<List<String>> after = stage.partsAt(50_000, "dose");

        assertThat(alarms(stage.play(70))).isEmpty();
        assertThat(before.join()).anyMatch(part -> !part.endsWith(" APPLIED"));
        assertThat(after.join()).allMatch(part -> part.endsWith(" APPLIED"));
    }

    @Test
    void aBriefHoldThatWaitedThroughAPowerCutOfAllCoordinatorsIsDropped() {
        Played played = powerCut(afterTheVotes(VALVE + timed("a/pump"), "jam, target: device a/pump, for: 13s"))
                .play(90);

        assertThat(played.moves("a/pump")).isEmpty();
        assertThat(alarms(played)).singleElement().asString().contains("a/pump", "without power");
    }

    @Test
    void aLongHoldThatWaitedThroughAPowerCutOfAllCoordinatorsIsReported() {
        String lines = (VALVE + timed("a/pump")).replace("10s", "70s");
        Played played = powerCut(afterTheVotes(lines, "jam, target: device a/pump, for: 13s"))
                .play(130);

        assertThat(played.moves("a/pump")).containsExactly(1L, 0L);
        assertThat(alarms(played)).singleElement().asString().contains("a/pump", "may not end together");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill, target: device a/valve, for: 1s", "wipe, target: device a/valve, for: 1s"})
    void aValveThatRestartsWhileItsPumpRunsOnIsReportedThoughTheLeaderHasChanged(String fault) {
        Played played = stage((VALVE + timed("b/pump")).replace("10s", "40s"))
                .fault("at: 14s, do: kill, target: leader a, for: 3s")
                .fault("at: 25s, do: " + fault)
                .play(70);

        assertThat(alarms(played)).singleElement().asString().contains("a/valve", "held with it ran on");
    }

    /** At 10.3 s the pump runs and has yet to acknowledge that. */
    @ParameterizedTest
    @CsvSource({
        "kill, 10300, 10",
        "kill, 16000, 10",
        "wipe, 16000, 10",
        "kill, 10300, 70",
        "kill, 16000, 70",
        "wipe, 16000, 70"
    })
    void aPumpThatIsWithoutPowerWhenItsValveClosesIsReported(String fault, int atMs, int holdS) {
        Played played = pumpOutlasts(fault, atMs, holdS);

        assertThat(moveMs(played, "b/pump", 0)).isLessThan(atMs);
        assertThat(alarms(played)).singleElement().asString().contains("b/pump", "may have stayed held");
    }

    @Test
    void aValveThatRestartsBeforeItHasAcknowledgedIsReported() {
        Played played = stage(VALVE + timed("b/pump"))
                .fault("at: 10300ms, do: kill, target: device a/valve, for: 1s")
                .play(40);

        assertThat(alarms(played)).singleElement().asString().contains("a/valve", "held with it ran on");
    }

    @Test
    void aRestartAfterADroppedHoldAddsNoAlarm() {
        Played played = afterTheVotes(VALVE + timed("a/pump"), "jam, target: device a/pump, for: 13s")
                .fault("at: 45s, do: kill, target: device a/pump, for: 1s")
                .play(70);

        assertThat(alarms(played)).singleElement().asString().contains("dropped");
    }

    @Test
    void theCheckFailsAPumpThatOutlastsItsValveWithNoAlarm() {
        Played played = pumpOutlasts("kill", 16_000, 10);

        assertThat(failedChecks(played, line -> line, withoutAlarms(played))).containsExactly("held-together");
    }

    @ParameterizedTest
    @CsvSource({"true, 25", "false, 14"})
    void aRestartAfterASharedHoldOrInALoneOneRaisesNoAlarm(boolean shared, int atS) {
        Played played = stage(shared ? VALVE + timed("b/pump") : timed("a/valve"))
                .fault("at: " + atS + "s, do: kill, target: device a/valve, for: 1s")
                .play(50);

        assertThat(alarms(played)).isEmpty();
    }

    @Test
    void theCheckFailsAPumpThatRunsOnBehindItsValve() {
        Played played = afterTheVotes(VALVE + timed("a/pump"), "jam, target: device a/pump, for: 4s")
                .play(60);
        long endUs = played.lines("a/pump", DeviceLine.Event.LAPSE).get(0).atUs();

        assertThat(failedChecks(
                        played,
                        line -> line.device().equals("a/pump") && line.atUs() >= endUs
                                ? line.joined(3_000_000, line.txn())
                                : line,
                        played.record().bags()))
                .containsExactly("held-together");
    }

    @Test
    void theCheckFailsALateCommandWithNoAlarm() {
        Played played = afterTheVotes(VALVE + "put a/pump (\"v\", 1)", "jam, target: device a/pump, for: 13s")
                .play(70);

        assertThat(failedChecks(played, line -> line, withoutAlarms(played))).containsExactly("held-together");
    }

    @Test
    void aPumpOutlastsAValveThatLosesPowerForASecondOnlyWithAnAlarm() {
        Played played = stage(VALVE + timed("a/pump"))
                .fault("at: 12s, do: kill, target: device a/valve, for: 1s")
                .play(40);

        assertThat(played.moves("a/valve")).containsExactly(1L, 0L);
        assertThat(played.moves("a/pump")).containsExactly(1L, 0L);
        assertThat(alarms(played)).singleElement().asString().contains("a/valve", "lost power");
    }

    /** timed-holds-never-stand-together */
    @ParameterizedTest
    @CsvSource({"a/pump", "b/pump", "a/p*"})
    void timedHoldsOnTwoDevicesAreRefusedUnlessTheyMayEndApart(String pump) {
        Played played = new Stage(folder)
                .actuators("a/valve", "a/pump", "b/pump")
                .request(SENT_MS, "dose", 5_000, VALVE + timed(pump))
                .play(20);

        assertThat(played.moves("a/valve")).isEmpty();
        assertThat(played.result("dose").reason()).isEqualTo("invalid");
    }

    @Test
    void aPumpThatIsTimedAfterItsValveIsPutNeverRunsAgainstIt() {
        Played played = new Stage(folder)
                .actuators("a/valve", "a/pump")
                .request(SENT_MS, "dose", 5_000, "put a/valve (\"v\", 1); then; " + timed("a/pump"))
                .fault("at: 12s, do: kill, target: device a/valve, for: 1s")
                .play(40);

        assertThat(played.moves("a/valve")).containsOnly(1L);
        assertThat(played.moves("a/pump")).containsExactly(1L, 0L);
    }

    private Played pumpOutlasts(String fault, int atMs, int holdS) {
        return stage((VALVE + timed("b/pump")).replace("10s", holdS + "s"))
                .fault("at: " + atMs + "ms, do: " + fault + ", target: device b/pump, for: " + (holdS + 5) + "s")
                .play(holdS + 70);
    }

    private static List<RecordLine.Bag> withoutAlarms(Played played) {
        return played.record().bags().stream()
                .filter(bag -> !bag.bag().endsWith("/:alarms"))
                .toList();
    }

    private static List<String> failedChecks(
            Played played, UnaryOperator<DeviceLine> change, List<RecordLine.Bag> bags) {
        RunRecord was = played.record();
        RunRecord record = new RunRecord(
                was.run(),
                was.uncertaintyUs(),
                was.devices().stream().map(change).toList(),
                was.transactions(),
                was.answers(),
                bags,
                was.energy(),
                was.faults(),
                was.extras());
        return Verifier.verify(played.scenario(), record).violations().stream()
                .map(violation -> violation.check())
                .distinct()
                .toList();
    }

    private static Stage powerCut(Stage stage) {
        return stage.fault("at: 11s, do: kill, target: coordinators, for: 20s");
    }

    private static List<String> alarms(Played played) {
        return played.record().bags().stream()
                .filter(bag -> bag.bag().endsWith("/:alarms"))
                .flatMap(bag -> bag.tuples().stream())
                .map(Object::toString)
                .filter(alarm -> alarm.contains("\"dropped\"") || alarm.contains("\"apart\""))
                .toList();
    }

    private static long moveMs(Played played, String device, int move) {
        return played.lines(device, DeviceLine.Event.ACT).get(move).atUs() / 1000;
    }

    private static String timed(String pump) {
        return "hold " + pump + " (\"v\", 1) for 10s";
    }

    private Stage afterTheVotes(String lines, String fault) {
        long decidedMs = stage(lines).playUnjudged(12).result("dose").decidedUs() / 1000;
        return stage(lines).fault("at: " + (decidedMs + 1) + "ms, do: " + fault);
    }

    private Stage stage(String lines) {
        return new Stage(folder)
                .actuators("a/valve", "a/pump", "a/lamp", "b/pump", "b/sign")
                .request(SENT_MS, "dose", 5_000, "may end apart; " + lines);
    }
}
