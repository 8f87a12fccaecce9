package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.verification.checks.Votes;
import org.rouse.verification.history.History;

/** Every coordinator loses power while a commit waits in the log, so only their dates tell how long it waited. */
class MisdatedVoteTest {
    private static final long ROUNDING_MS = 500;

    @Test
    void aStaleVoteIsReportedWithItsWholeAgeAfterEveryCoordinatorRestarts(@TempDir Path folder) {
        assertThat(untoldAgesMs(folder, 0)).allMatch(untoldMs -> untoldMs < ROUNDING_MS);
    }

    @Test
    void aStaleVoteIsReportedWithItsWholeAgeThoughTheDatesWereAheadBeforeTheRestart(@TempDir Path folder) {
        assertThat(untoldAgesMs(folder, 2)).as("the age that went untold").allMatch(untoldMs -> untoldMs < ROUNDING_MS);
    }

    /** vote-age-told-too-low, and soak seed 86000335. */
    @Test
    void aStaleVoteIsReportedWithItsWholeAgeThoughTheDatesWentAheadInAnEarlierOutage(@TempDir Path folder) {
        assertThat(untoldAgesMs(folder, 2, "at: 500ms, do: kill, target: coordinators, for: 499ms"))
                .as("the age that went untold")
                .allMatch(untoldMs -> untoldMs < ROUNDING_MS);
    }

    /** The power goes at each moment of the firing in turn, so that one of them falls between the proposal and the commit. */
    private static List<Long> untoldAgesMs(Path folder, long aheadS, String... earlierFaults) {
        List<Long> untoldMs = new ArrayList<>();
        for (int atMs = 6_000; atMs < 6_400 && untoldMs.isEmpty(); atMs += 20) {
            Stage stage = new Stage(folder)
                    .wireDelayMs(30)
                    .device("a/smoke", "sensor", "0")
                    .actuators("a/fan")
                    .rules("rule purge; priority safety; when; rd a/smoke (\"v\", 1); do; put a/fan (\"v\", 1); end")
                    .sample(6_000, "a/smoke", 1, "")
                    .sample(6_500, "a/smoke", 0, "")
                    .fault("at: " + atMs + "ms, do: kill, target: coordinators, for: 6s");
            List.of(earlierFaults).forEach(stage::fault);
            moveDates(stage, 1_000, aheadS);
            moveDates(stage, 9_000, -aheadS);
            Played played = stage.playUnjudged(20);
            History history = new History(played.scenario(), played.record());
            for (Votes.Contradiction stale : Votes.contradictions(history)) {
                RecordLine.StaleVote report = history.staleVote(stale.commit());
                untoldMs.add((stale.staleUs() - (report == null ? 0 : report.ageUs())) / 1000);
            }
        }
        assertThat(untoldMs).as("the commits that outlasted the power cut").isNotEmpty();
        return untoldMs;
    }

    private static void moveDates(Stage stage, long atMs, long byS) {
        stage.at(atMs, campus -> {
            for (String node : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
                campus.note(FaultLine.Target.COORDINATOR, node, "clock-jump", true);
                campus.jumpWallClock(node, byS * 1_000_000);
            }
        });
    }
}
