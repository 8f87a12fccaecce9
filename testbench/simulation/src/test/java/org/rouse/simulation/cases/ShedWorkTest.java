package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** For 80 s a gateway has processor time for only a few of its cell's 20 presses a second. */
class ShedWorkTest {
    private static final int ROOMS = 60;
    private static final long PRESS_EVERY_MS = 3_000;
    private static final long FROM_MS = 30_000;
    private static final long UNTIL_MS = 110_000;
    private static final long HOLD_ENDS_MS = 72_000;
    private static final double CORES = 0.005;

    private static Played played;

    @BeforeAll
    static void play(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .request(2_000, "boost", Priority.COMFORT, "hold a/fan (\"v\", 7) for 70s")
                .fault("at: 5s, do: kill, target: device a/fan, for: 22s")
                .at(FROM_MS, campus -> campus.starve(Stage.CELL, CORES, true))
                .at(UNTIL_MS, campus -> campus.starve(Stage.CELL, CORES, false));
        for (int room = 0; room < ROOMS; room++) {
            stage.eventLasting("a/button-" + room, 3_600).actuators("a/damper-" + room);
            stage.rules("rule press-N; when; get a/button-N (\"v\", ?id); do; put a/damper-N (\"v\", ?id); end"
                    .replace("N", String.valueOf(room)));
            for (long atMs = FROM_MS + room * PRESS_EVERY_MS / ROOMS; atMs < UNTIL_MS; atMs += PRESS_EVERY_MS) {
                stage.sample(atMs, "a/button-" + room, atMs, "");
            }
        }
        played = stage.play(UNTIL_MS / 1_000 + 20);
    }

    /** The fan's own timer stood still while it had no power. */
    @Test
    void theEndOfAHoldDoesNotWaitBehindNewWork() {
        List<DeviceLine> acts = played.lines("a/fan", DeviceLine.Event.ACT);

        assertThat(played.moves("a/fan")).endsWith(7L, 0L);
        assertThat(acts.get(acts.size() - 1).atUs() / 1_000).isBetween(HOLD_ENDS_MS, HOLD_ENDS_MS + 10_000);
    }

    /** Each would be refused every 4 s if it tried again at once. */
    @Test
    void rulesThatWereShedAreRefusedFarLessOftenThanTheirDeadlinesPass() {
        long refusals = IntStream.range(0, ROOMS)
                .mapToLong(room -> attempts(room, UNTIL_MS - 60_000, UNTIL_MS).stream()
                        .filter(attempt -> "deadline".equals(attempt.reason()))
                        .count())
                .sum();

        assertThat(refusals).isBetween((long) ROOMS, ROOMS * 7L);
    }

    @Test
    void everyRuleIsTriedInEachHalfMinuteOfTheShortageAndWithinTenSecondsOfItsEnd() {
        for (int room = 0; room < ROOMS; room++) {
            assertThat(attempts(room, UNTIL_MS - 60_000, UNTIL_MS - 30_000)).isNotEmpty();
            assertThat(attempts(room, UNTIL_MS - 30_000, UNTIL_MS)).isNotEmpty();
            assertThat(attempts(room, UNTIL_MS, 2 * UNTIL_MS).stream().limit(1))
                    .allMatch(first -> first.begunUs() < (UNTIL_MS + 10_000) * 1_000);
        }
    }

    private static List<Attempt> attempts(int room, long fromMs, long untilMs) {
        return played.attempts("press-" + room).stream()
                .filter(attempt -> attempt.decidedUs() >= fromMs * 1_000 && attempt.begunUs() < untilMs * 1_000)
                .toList();
    }
}
