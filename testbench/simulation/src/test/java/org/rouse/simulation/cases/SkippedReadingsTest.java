package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.record.RunRecord;
import org.rouse.simulation.rooms.RoomTrial;
import org.rouse.verification.Verifier;

/** The leader has no time for reports from 5 s to 60 s, so each waits for 20 s. */
class SkippedReadingsTest {
    private static final String HIGH = "rd a/s (\"v\", > 5)";

    private final Stage stage;

    SkippedReadingsTest(@TempDir Path folder) {
        stage = new Stage(folder)
                .device("a/s", "sensor", "0")
                .device("a/other", "sensor", "0")
                .actuators("a/fan")
                .at(5_000, campus -> campus.withholdReports(true))
                .at(60_000, campus -> campus.withholdReports(false));
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.rooms.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRandomRoomWhoseReportsWaitPassesEveryCheck(long seed) {
        RoomTrial trial = new RoomTrial(seed);
        RunRecord record = trial.playWithReportsWithheld();

        assertThat(Verifier.verify(trial.scenario(), record).violations())
                .as(() -> trial.tell(record))
                .isEmpty();
    }

    @Test
    void theNewestReadingFiresAndTheMatchesBeforeItShareOneRecordAndAnAlarm() {
        CompletableFuture<List<String>> alarms = stage.alarmsAt(40_000);
        Played played = rule("when; " + HIGH, 9, 0, 9, 0, 9).play(80);

        assertThat(summaries(played)).singleElement().matches(summary -> summary.count() == 4);
        assertThat(played.commits("purge")).hasSize(1);
        assertThat(played.attempts("purge"))
                .filteredOn(Attempt::missed)
                .singleElement()
                .matches(record -> record.doubt().mayHaveMissed());
        assertThat(alarms.join()).containsExactly("skipped a");
    }

    @Test
    void aMatchThatASkippedReadingEndedFiresAgain() {
        assertThat(rule("when; " + HIGH, 8, 0, 8, 9)
                        .sample(1_000, "a/s", 7, "")
                        .play(80)
                        .commits("purge"))
                .hasSize(2);
    }

    @Test
    void readingsThatCannotHaveFlippedALineLeaveItsTimerRunning() {
        Played played = rule("when for 40s; " + HIGH, 8, 6, 9, 8)
                .sample(1_000, "a/s", 7, "")
                .play(80);

        assertThat(summaries(played)).isNotEmpty();
        assertThat(played.attempts("purge"))
                .singleElement()
                .matches(commit -> commit.committed() && commit.decidedUs() < 42_000_000);
    }

    @Test
    void aSkippedBreakStartsATimerAgainUnderTheNextLeaderToo() {
        rule("when for 40s; " + HIGH, 8, 0, 9, 8).sample(1_000, "a/s", 7, "");
        Played played =
                stage.fault("at: 35s, do: kill, target: leader a, for: 2s").play(80);

        assertThat(played.commits("purge")).singleElement().matches(commit -> commit.decidedUs() > 54_000_000);
    }

    @Test
    void aTimedMatchThatBeganAmongSkippedReadingsIsOnRecordUnderTheNextLeader() {
        rule("when for 30s; " + HIGH, 1, 9, 8, 7, 9, 8, 7).sample(45_000, "a/s", 0, "");
        Played played =
                stage.fault("at: 35s, do: kill, target: leader a, for: 2s").play(90);

        assertThat(played.commits("purge")).isEmpty();
        assertThat(played.attempts("purge")).anyMatch(record -> record.doubt().mayHaveMissed());
    }

    @Test
    void aSummaryGetsNoRecordWhileAnotherLineRulesAMatchOut() {
        Played played =
                rule("when; " + HIGH + "; rd a/other (\"v\", 1)", 9, 0, 9, 0).play(80);

        assertThat(summaries(played)).isNotEmpty();
        assertThat(played.attempts("purge")).isEmpty();
    }

    @Test
    void aSummaryGetsItsRecordOnceALateLineTurnsOutToHaveHeld() {
        rule("when; " + HIGH + "; rd a/other (\"v\", 1)", 9, 0, 9, 8, 0).sample(13_000, "a/other", 1, "");

        assertThat(stage.play(80).attempts("purge")).singleElement().matches(Attempt::missed);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "priority safety; when; HIGH; do; put a/fan (\"v\", 2)",
                "when; HIGH; do; alarm \"hot\"",
                "when; HIGH; do; put a/notes (1); end; rule stop; priority safety; when; get a/notes (1); do; put a/fan (\"v\", 2)",
                "when; HIGH; do; put b/notes (1); end; rule tell; when; get b/notes (1); do; alarm \"hot\"",
                "when; rd a/s (\"v\", != 5); do; put a/notes (1)",
                "when; HIGH; or a/other (\"v\", 1); do; put a/notes (1)",
                "when; rd a/s (\"v\", ?x); if ?x > 5; do; put a/notes (1)"
            })
    void noReadingIsSkippedThatFeedsASafetyRuleOrAnAlarmOrThatExtremesCannotStandFor(String rule) {
        stage.rules("bag a/notes; bag b/notes; rule first; " + rule.replace("HIGH", HIGH) + "; end");

        assertThat(summaries(rule("when; " + HIGH, 9, 0, 9, 0).play(80))).isEmpty();
    }

    @Test
    void eachEventThatHasWaitedIsServed() {
        stage.eventLasting("a/button", 600)
                .rules("rule press; when; get a/button (\"v\", ?n); do; put a/fan (\"v\", ?n); end");
        LongStream.rangeClosed(1, 5).forEach(press -> stage.sample(10_000 + 1_000 * press, "a/button", press, ""));

        assertThat(stage.play(80).commits("press")).hasSize(5).allMatch(commit -> commit.decidedUs() > 30_000_000);
    }

    /** The sensor shows these from 10 s on, two seconds apart. */
    private Stage rule(String head, long... readings) {
        for (int index = 0; index < readings.length; index++) {
            stage.sample(10_000 + 2_000L * index, "a/s", readings[index], "");
        }
        return stage.rules("rule purge; " + head + "; do; put a/fan (\"v\", 1); end");
    }

    private static List<RecordLine.Skipped> summaries(Played played) {
        return played.record().extras(RecordLine.Skipped.class);
    }
}
