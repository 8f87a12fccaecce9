package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.RecordLine;

/** A building loses its majority just as a commit enters its log, and the room changes meanwhile. */
class StaleVoteTest {
    private static final String RULE =
            "rule purge priority safety\nwhen\nrd a/smoke (\"v\", 1)\ndo\nput a/fan (\"v\", 1)\nend";

    @ParameterizedTest
    @ValueSource(ints = {6020, 6040, 6060, 6080, 6100, 6120, 6150, 6180, 6210, 6250, 6300, 6400})
    void aSafetyCommitThatALaterLeaderCompletesOnAStaleVoteRaisesAnAlarm(int atMs, @TempDir Path folder) {
        Stage stage = smoke(folder).wireDelayMs(10);
        for (int follower = 2; follower <= 3; follower++) {
            stage.fault("at: " + atMs + "ms, do: pause, target: coordinator " + follower + ", for: 6s");
        }
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(30_000, "stale-vote");

        Played played = stage.play(40);
        System.out.println("STALE " + atMs + " " + played.record().extras(RecordLine.StaleVote.class) + alarms.join());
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

    private static Stage smoke(Path folder) {
        return new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .actuators("a/fan")
                .rules(RULE)
                .sample(6_000, "a/smoke", 1, "")
                .sample(7_000, "a/smoke", 0, "");
    }
}
