package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine;
import org.rouse.site.SiteFiles;

/** A silence hides where a match began or ended, and the rule forgets its steps before the readings come that would tell. */
class HiddenMatchesTest {
    private static final String EITHER = "rd a/x (\"v\", > 0); or a/y (\"v\", > 0)";

    /** What makes a rule forget its steps. */
    enum Forgetting {
        EDIT,
        OUTAGE
    }

    private final Path folder;

    HiddenMatchesTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @ParameterizedTest
    @EnumSource
    void anUnservedMatchWhoseSensorWentUnheardIsNotCoveredByALaterCommit(Forgetting how) {
        Stage stage = room("for 4s; " + EITHER)
                .sample(12_000, "a/x", 2, "")
                .fault("at: 14s, do: jam, target: device a/x, for: 48s")
                .sample(24_000, "a/x", 0, "")
                .sample(36_000, "a/y", 2, "");
        forget(stage, 38_000, how);
        CompletableFuture<List<String>> alarms = stage.alarmsAt(78_000);

        Played played = stage.play(80);

        assertThat(played.commits("purge")).hasSize(1);
        assertThat(alarms.join()).contains("missed purge");
    }

    @ParameterizedTest
    @EnumSource
    void anUnservedMatchBeforeItsSensorsPowerCutIsNotCoveredByALaterCommit(Forgetting how) {
        Stage stage = room("; rd a/x (\"v\", > 0)")
                .fault("at: 5s, do: jam, target: device a/fan, for: 25s")
                .sample(6_000, "a/x", 1, "")
                .fault("at: 8s, do: kill, target: device a/x, for: 4s")
                .sample(9_000, "a/x", 0, "")
                .sample(11_000, "a/x", 2, "");
        forget(stage, 20_000, how);
        CompletableFuture<List<String>> alarms = stage.alarmsAt(58_000);

        Played played = stage.play(60);

        assertThat(played.commits("purge")).hasSize(1);
        assertThat(alarms.join()).contains("missed purge");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none a/x (\"v\", 0)", "rd a/x (\"v\", > 0)"})
    void aFirstReadingAfterAPowerCutThatFitsOnlyBrieflyIsOnRecord(String line) {
        Played played = room("; " + line)
                .sample(6_000, "a/x", 1, "")
                .fault("at: 10s, do: kill, target: device a/x, for: 10s")
                .sample(12_000, "a/x", 0, "")
                .sample(14_000, "a/x", 3, "")
                .sample(20_020, "a/x", 0, "")
                .play(40);

        assertThat(stories(played)).endsWith("committed", "may have missed [a/x]");
    }

    @Test
    void aLateValueThatJoinsReadingsWhichWereCrowdedOutIsOnRecord() {
        Played played = crowdedOut(600).playUnjudged(70);

        assertThat(stories(played)).contains("may have missed [a/y]");
    }

    @Test
    void aLateValueThatJoinsAHundredReadingsHasARecordForEachMatch() {
        assertThat(stories(crowdedOut(100).playUnjudged(70))).hasSize(50).containsOnly("missed");
    }

    @Test
    void aLateAlternativeThatOnlyProlongedAServedMatchIsNotCalledMissedAfterAnOutage() {
        Played played = room("; " + EITHER)
                .sample(12_000, "a/y", 2, "")
                .fault("at: 14s, do: jam, target: device a/x, for: 24s")
                .sample(24_000, "a/x", 1, "")
                .sample(36_000, "a/y", 0, "")
                .fault("at: 38s, do: kill, target: coordinators, for: 36s")
                .sample(42_000, "a/y", 2, "")
                .sample(48_000, "a/x", 0, "")
                .fault("at: 50s, do: jam, target: device a/y, for: 25s")
                .sample(54_000, "a/x", 1, "")
                .sample(60_000, "a/x", 0, "")
                .sample(66_000, "a/y", 0, "")
                .play(100);

        assertThat(stories(played)).containsOnlyOnce("committed").doesNotContain("missed");
    }

    @Test
    void aLateAlternativeThatStillProlongsAServedMatchAfterAnOutageCommitsNoUnmarkedRepeat() {
        Played played = room("; " + EITHER)
                .sample(12_000, "a/y", 2, "")
                .fault("at: 14s, do: jam, target: device a/x, for: 36s")
                .sample(24_000, "a/x", 1, "")
                .sample(36_000, "a/y", 0, "")
                .fault("at: 38s, do: kill, target: coordinators, for: 6s")
                .play(100);

        assertThat(stories(played)).containsExactly("committed", "may be a repeat [a/x]");
    }

    @Test
    void aTimerThatMayHaveRunOutInAnOutageIsOnRecordThoughAnEditStartsItAgain() {
        Stage stage = room("for 10s; " + EITHER)
                .sample(12_000, "a/x", 1, "")
                .fault("at: 14s, do: kill, target: coordinators, for: 20s")
                .sample(43_000, "a/x", 0, "");
        forget(stage, 37_000, Forgetting.EDIT);

        assertThat(stories(stage.play(100))).containsExactly("may have missed []");
    }

    @Test
    void aTimerDoesNotGoBackBeforeAWipedSensorsGapWhenAThirdAlternativeJoinsIn() {
        Played played = room("for 10s; " + EITHER + "; or a/z (\"v\", > 0)")
                .device("a/z", "sensor", "0")
                .sample(12_000, "a/y", 1, "")
                .fault("at: 14s, do: wipe, target: device a/y, for: 18s")
                .sample(24_000, "a/y", 0, "")
                .sample(30_000, "a/x", 2, "")
                .sample(36_000, "a/z", 1, "")
                .play(100);

        assertThat(played.commits("purge")).singleElement().matches(commit -> commit.decidedUs() >= 40_000_000);
    }

    @Test
    void lateReadingsFromBeforeAnEditMakeNoSureMatchWithALineThatHeldOnlyAfterThem() {
        Stage stage = room("; rd a/x (\"v\", > 0); rd a/y (\"v\", > 0)")
                .fault("at: 8s, do: jam, target: device a/y, for: 32s")
                .sample(12_000, "a/y", 1, "")
                .sample(24_000, "a/y", 0, "")
                .sample(30_000, "a/x", 1, "");
        forget(stage, 36_000, Forgetting.EDIT);

        assertThat(stories(stage.play(100))).doesNotContain("missed");
    }

    @Test
    void aMatchThatAnEditFindsAndALateReadingEndsBlamesTheLateSensor() {
        Stage stage = room("; rd a/x (\"v\", > 0); none a/y (\"v\", > 0)")
                .fault("at: 8s, do: jam, target: device a/y, for: 32s")
                .sample(12_000, "a/y", 1, "")
                .sample(30_000, "a/x", 1, "");
        forget(stage, 36_000, Forgetting.EDIT);

        assertThat(stories(stage.play(100))).noneMatch(story -> story.contains("a/x") || story.equals("committed"));
    }

    @Test
    void aLateMatchThatLastsThroughAnEditIsSurelyMissed() {
        Stage stage = room("; rd a/x (\"v\", > 0); rd a/y (\"v\", > 0)")
                .fault("at: 8s, do: jam, target: device a/y, for: 37s")
                .sample(12_000, "a/y", 1, "")
                .sample(30_000, "a/x", 1, "")
                .sample(41_000, "a/y", 0, "");
        forget(stage, 36_000, Forgetting.EDIT);

        // The edited rule does not know how x stood before it came to fit, so it also doubts that time.
        assertThat(stories(stage.play(100))).containsExactly("may have missed [a/y]", "missed");
    }

    @Test
    void aDebtFromBeforeAnEditOutlastsAFailoverWhileItsVerdictWaits() {
        Stage stage = room("for 4s; rd a/x (\"v\", > 0); none a/y (\"v\", > 0)")
                .fault("at: 8s, do: jam, target: device a/y, for: 32s")
                .sample(12_000, "a/x", 1, "")
                .sample(19_000, "a/x", 0, "")
                .fault("at: 21s, do: kill, target: leader a, for: 5s");
        forget(stage, 17_000, Forgetting.EDIT);
        CompletableFuture<List<String>> alarms = stage.alarmsAt(98_000);
        stage.play(100);

        assertThat(alarms.join()).contains("missed purge");
    }

    /** The sensor x changes so many times, while the value of y that half of them equal goes unheard. */
    private Stage crowdedOut(int changes) {
        Stage stage = room("; rd a/x (\"v\", ?v > 0); rd a/y (\"v\", ?v)")
                .fault("at: 5s, do: jam, target: device a/y, for: 35s")
                .sample(6_000, "a/y", 1, "")
                .sample(36_000, "a/y", 0, "");
        for (int change = 1; change <= changes; change++) {
            stage.sample(8_000 + 25_000L * change / changes, "a/x", change % 2, "");
        }
        return stage;
    }

    private Stage room(String when) {
        return new Stage(folder)
                .allowanceUa(60)
                .device("a/x", "sensor", "0")
                .device("a/y", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; priority safety; when " + when + "; do; put a/fan (\"v\", 80); end");
    }

    private void forget(Stage stage, long atMs, Forgetting how) {
        if (how == Forgetting.OUTAGE) {
            stage.fault("at: " + atMs + "ms, do: kill, target: coordinators, for: 2s");
            return;
        }
        stage.at(atMs, campus -> {
            Map<String, String> files =
                    new TreeMap<>(SiteFiles.read(folder.resolve("site")).files());
            files.replaceAll((name, text) -> text.replace("safety;", "safety; deadline 5001ms;"));
            campus.note(FaultLine.Target.RULE, "purge", "edit", true);
            CompletableFuture<?> unused = campus.apply(SiteFiles.of(files), 1)
                    .thenRun(() -> campus.note(FaultLine.Target.RULE, "purge", "edit", false));
        });
    }

    private static List<String> stories(Played played) {
        return played.attempts("purge").stream().map(Played::story).toList();
    }
}
