package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Scenario;
import org.rouse.verification.Verifier;

/** A press of a reset counts only while the detector has been clear ever since. */
class EarlyEventsTest {
    private static final String CLEAR = "rd a/smoke ('v', 0)";

    @TempDir
    Path folder;

    @Test
    void aPressDuringSmokeIsDiscardedAndALaterOneCounts() {
        Stage stage = smokeFrom5To20(stage("discard", CLEAR))
                .sample(10_000, "a/panel", 1, "")
                .sample(21_000, "a/panel", 2, "");
        var alarms = stage.alarmsAt(28_000);
        var why = stage.whyAt(12_000, "reset");

        Played played = stage.play(30);

        assertThat(stories(played)).containsExactly("discarded", "committed");
        assertThat(played.moves("a/fan")).containsExactly(2L);
        assertThat(alarms.join()).isEmpty();
        assertThat(why.join().getFactsList().toString()).contains("discarded the event (\"v\", 1) of a/panel");
    }

    @Test
    void aPressThatMayWaitActsOnceTheSmokeClears() {
        Played played = smokeFrom5To20(stage("keep", CLEAR))
                .sample(10_000, "a/panel", 1, "")
                .play(30);

        assertThat(played.moves("a/fan")).containsExactly(1L);
    }

    @Test
    void theChecksSeeAnEarlyPressThatWasServed() {
        Played kept = smokeFrom5To20(stage("keep", CLEAR))
                .sample(10_000, "a/panel", 1, "")
                .play(30);
        Played discarded = smokeFrom5To20(stage("discard", CLEAR))
                .sample(10_000, "a/panel", 1, "")
                .play(30);

        assertThat(violations(discarded.scenario(), kept)).contains("had not held ever since");
        assertThat(violations(kept.scenario(), discarded)).contains("discarded an event that may wait");
    }

    @Test
    void aDiscardedPressLeavesItsDevice() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .sample(10_000, "a/panel", 1, "")
                .play(30);

        assertThat(played.lines("a/panel", DeviceLine.Event.TAKE))
                .singleElement()
                .matches(take -> take.atUs() < 15_000_000);
    }

    @Test
    void aPressThatWaitsForItsFanDoesNotOutlastNewSmoke() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .fault("at: 2s, do: jam, target: device a/fan, for: 22s")
                .sample(3_000, "a/panel", 1, "")
                .play(50);

        assertThat(stories(played)).contains("discarded");
        assertThat(played.moves("a/fan")).isEmpty();
    }

    @Test
    void aPressThatIsHeardAfterTheSmokeHasClearedIsDatedByItsDevice() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .fault("at: 9s, do: jam, target: device a/panel, for: 14s")
                .sample(10_000, "a/panel", 1, "")
                .play(50);

        assertThat(stories(played)).containsExactly("discarded");
    }

    @Test
    void aLatePressCountsIfTheLinesHaveHeldEverSince() {
        Played played = stage("discard", CLEAR)
                .fault("at: 9s, do: jam, target: device a/panel, for: 14s")
                .sample(10_000, "a/panel", 1, "")
                .play(50);

        assertThat(played.moves("a/fan")).containsExactly(1L);
    }

    @Test
    void smokeThatIsHeardOfAfterThePressStillDiscardsIt() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .fault("at: 4s, do: jam, target: device a/smoke, for: 20s")
                .sample(10_000, "a/panel", 1, "")
                .play(60);

        assertThat(stories(played)).contains("discarded");
        assertThat(played.moves("a/fan")).isEmpty();
    }

    @Test
    void aPressWhileTheDetectorHadNoPowerIsDiscardedWithAnAlarm() {
        Stage stage = stage("discard", CLEAR)
                .fault("at: 4s, do: kill, target: device a/smoke, for: 20s")
                .sample(10_000, "a/panel", 1, "");
        var alarms = stage.alarmTextsAt(50_000, "missed");

        assertThat(stage.play(60).moves("a/fan")).isEmpty();
        assertThat(alarms.join().toString()).contains("nothing shows");
    }

    @Test
    void aNewLeaderServesAPressThatItsLogVouchesFor() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .fault("at: 24s, do: kill, target: leader a, for: 5s")
                .sample(24_050, "a/panel", 1, "")
                .play(50);

        assertThat(played.moves("a/fan")).containsExactly(1L);
    }

    @Test
    void aNewLeaderDiscardsAnEarlyPressThatItIsTheFirstToHear() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .fault("at: 9s, do: jam, target: device a/panel, for: 21s")
                .fault("at: 24s, do: kill, target: leader a, for: 5s")
                .sample(10_000, "a/panel", 1, "")
                .play(60);

        assertThat(stories(played)).containsExactly("discarded");
    }

    @Test
    void anEarlyPressIsLeftToARuleThatWantsIt() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .actuators("a/buzzer")
                .rules(
                        lines(
                                "rule refuse; discard early events; when; get a/panel ('v', ?n); rd a/smoke ('v', 1); do; put a/buzzer ('v', ?n); end"))
                .sample(10_000, "a/panel", 1, "")
                .sample(25_000, "a/panel", 2, "")
                .play(30);

        assertThat(played.moves("a/buzzer")).containsExactly(1L);
        assertThat(played.moves("a/fan")).containsExactly(2L);
        assertThat(played.record().transactions()).noneMatch(Attempt::discarded);
    }

    @Test
    void anEarlyPressMayStillWaitForAnotherRule() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .actuators("a/buzzer")
                .rules(
                        lines(
                                "bag a/go; rule later; when; get a/panel ('v', ?n); rd a/go (1); do; put a/buzzer ('v', ?n); end"))
                .sample(10_000, "a/panel", 1, "")
                .request(30_000, "go", NORMAL, "put a/go (1)")
                .play(40);

        assertThat(stories(played)).containsExactly("discarded");
        assertThat(played.moves("a/buzzer")).containsExactly(1L);
    }

    @Test
    void eachEventIsJudgedWithItsOwnValues() {
        Played played = stage("discard", "rd a/staff (?n)")
                .rules("bag a/staff holds (2)")
                .sample(10_000, "a/panel", 1, "")
                .sample(11_000, "a/panel", 2, "")
                .request(15_000, "hire", NORMAL, "put a/staff (1)")
                .sample(20_000, "a/panel", 1, "")
                .play(30);

        assertThat(stories(played)).containsExactly("discarded", "committed", "committed");
    }

    @Test
    void aReadingThatItsOwnDeviceTookJustBeforeItCounts() {
        Played played = stage("discard", "rd a/panel ('key', 1)")
                .withSensor("a/panel", "key")
                .sample(10_000, "a/panel", "key", 1)
                .sample(10_001, "a/panel", 3, "")
                .play(20);

        assertThat(stories(played)).containsExactly("committed");
    }

    @Test
    void twoEventsMayWaitForEachOther() {
        Played played = stage("discard", "get a/second ('v', _); " + CLEAR)
                .eventLasting("a/second", 60)
                .sample(10_000, "a/panel", 1, "")
                .sample(12_000, "a/second", 1, "")
                .play(20);

        assertThat(stories(played)).containsExactly("committed");
    }

    @Test
    void aPressInAnotherBuildingIsJudgedByItsOwnTime() {
        Played played = smokeFrom5To20(stage("discard", CLEAR))
                .eventLasting("b/panel", 60)
                .actuators("a/lamp")
                .rules(lines("bag a/mode holds (1); rule far; discard early events; when; get a/mode (1); " + CLEAR
                        + "; get b/panel ('v', ?n); do; put a/lamp ('v', ?n); end"))
                .fault("at: 9s, do: jam, target: device b/panel, for: 14s")
                .sample(10_000, "b/panel", 1, "")
                .sample(40_000, "b/panel", 2, "")
                .play(50);

        assertThat(played.attempts("far").stream().map(Played::story)).containsExactly("discarded", "committed");
        assertThat(played.moves("a/lamp")).containsExactly(2L);
    }

    private static String violations(Scenario scenario, Played played) {
        return Verifier.verify(scenario, played.record()).violations().toString();
    }

    private static List<String> stories(Played played) {
        return played.attempts("reset").stream().map(Played::story).toList();
    }

    @Test
    void aPressThatIsHeardOnlyAfterItsLinesHaveFailedCallsAPerson() {
        Stage stage = stage("discard", "rd a/smoke ('v', 0)")
                .fault("at: 3s, do: jam, target: device a/panel, for: 22s")
                .sample(5_000, "a/panel", 1, "")
                .sample(15_000, "a/smoke", 1, "");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(50_000);

        assertThat(stage.play(60).commits("reset")).isEmpty();
        assertThat(alarms.join()).contains("missed reset");
    }

    @Test
    void aPressOfUnknownStandingIsOnRecordThoughAnotherRuleMeansToTakeIt() {
        Played played = stage("discard", "rd b/smoke ('v', 0)")
                .device("b/smoke", "sensor", "0")
                .actuators("a/lamp")
                .rules(lines("rule note; when; get a/panel ('v', _); do; put a/lamp ('v', 1); end"))
                .fault("at: 3s, do: jam, target: device a/lamp, for: 80s")
                .fault("at: 3s, do: jam, target: device a/fan, for: 80s")
                .sample(5_000, "a/panel", 1, "")
                .fault("at: 6s, do: kill, target: device b/smoke, for: 5s")
                .play(120);

        assertThat(played.attempts("reset")).anyMatch(attempt -> attempt.discarded());
    }

    @Test
    void anEventThatAnIfRulesOutIsNotEarly() {
        Played played = stage("discard", "if ?n > 5; rd a/smoke ('v', 0)")
                .sample(5_000, "a/panel", 1, "")
                .play(60);

        assertThat(played.attempts("reset")).isEmpty();
    }

    private static Stage smokeFrom5To20(Stage stage) {
        return stage.sample(5_000, "a/smoke", 1, "").sample(20_000, "a/smoke", 0, "");
    }

    private Stage stage(String verb, String others) {
        return new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .eventLasting("a/panel", 60)
                .actuators("a/fan")
                .rules(lines("rule reset; priority safety; " + verb + " early events; when; get a/panel ('v', ?n); "
                        + others + "; do; put a/fan ('v', ?n); end"));
    }
}
