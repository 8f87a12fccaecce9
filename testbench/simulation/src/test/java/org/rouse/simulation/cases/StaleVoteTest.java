package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.RecordLine;
import org.rouse.verification.checks.Votes;
import org.rouse.verification.history.History;

/** A building loses its majority just as a commit enters its log, and the room changes meanwhile. */
class StaleVoteTest {
    private static final String RULE =
            "rule purge priority safety\nwhen\nrd a/smoke (\"v\", 1)\ndo\nput a/fan (\"v\", 1)\nend";

    /** The majority goes at each moment of the firing in turn, so that one of them falls between the proposal and the commit. */
    @Test
    void aSafetyCommitThatALaterLeaderCompletesOnAStaleVoteRaisesAnAlarm(@TempDir Path folder) {
        int staleCommits = 0;
        for (int atMs = 6_000; atMs < 6_300; atMs += 30) {
            Stage stage = smoke(folder).wireDelayMs(30);
            for (int follower = 2; follower <= 3; follower++) {
                stage.fault("at: " + atMs + "ms, do: pause, target: coordinator " + follower + ", for: 6s");
            }
            CompletableFuture<List<String>> alarms = stage.alarmsAt(25_000);

            Played played = stage.play(30);
            if (Votes.contradictions(new History(played.scenario(), played.record())).stream()
                    .anyMatch(contradiction -> contradiction.staleUs() > 2_000_000)) {
                staleCommits++;
                assertThat(alarms.join()).contains("stale-vote purge");
            }
        }
        assertThat(staleCommits).isPositive();
    }

    @Test
    void aPromptCommitIsNotReportedThoughEveryCoordinatorLosesPowerJustAfterIt(@TempDir Path folder) {
        Stage stage = smoke(folder);
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 7200ms, do: kill, target: coordinator " + node + ", for: 6s");
        }
        CompletableFuture<List<Long>> fan = stage.valuesAt(30_000, "a/fan");

        assertThat(stage.play(40).record().extras(RecordLine.StaleVote.class)).isEmpty();
        assertThat(fan.join()).containsExactly(1L);
    }

    /** One of these pauses falls between the decision and the log's next beat. */
    @Test
    void aVoteGoesOnAgingBeforeItsDecisionIsProposed(@TempDir Path folder) {
        long decidedMs = unhurried(folder).play(15).commits("note").get(0).decidedUs() / 1000;

        int reported = 0;
        for (long atMs = decidedMs - 4; atMs <= decidedMs; atMs++) {
            Stage stage = unhurried(folder);
            for (int node = 1; node <= 3; node++) {
                stage.fault("at: " + atMs + "ms, do: pause, target: coordinator " + node + ", for: 4s");
            }
            reported +=
                    stage.play(30).record().extras(RecordLine.StaleVote.class).size();
        }
        assertThat(reported).isPositive();
    }

    /** Only a safety rule's decision is written at once. */
    private static Stage unhurried(Path folder) {
        return new Stage(folder)
                .device("a/probe", "sensor", "0")
                .actuators("b/fan")
                .rules("rule note; when; rd a/probe (\"v\", 1); do; put b/fan (\"v\", 2); end")
                .sample(6_000, "a/probe", 1, "");
    }

    private static Stage smoke(Path folder) {
        return new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .actuators("a/fan")
                .rules(RULE)
                .sample(6_000, "a/smoke", 1, "")
                .sample(7_000, "a/smoke", 0, "");
    }
}
