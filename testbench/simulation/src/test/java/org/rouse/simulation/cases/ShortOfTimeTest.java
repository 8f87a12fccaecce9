package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.FaultLine;
import org.rouse.scenario.Fault;

/** For two minutes the gateway and every coordinator have a tenth of a core, which is too little for the cell's 20 presses a second. */
class ShortOfTimeTest {
    private static final int ROOMS = 60;
    private static final long PRESS_EVERY_MS = 3_000;
    private static final long ENDS_MS = 130_000;
    private static final String PRESS = """
            rule press-N
            when
              get a/button-N ("v", ?id)
            do
              get a/census ("count", ?n)
              put a/census ("count", ?n + 1)
              put a/damper-N ("v", ?id)
              put b/fan-N ("v", ?id)
            end
            """;

    private final Stage stage;

    ShortOfTimeTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    @Test
    void noRuleIsHeldBackForABatteryHalfAMinuteAfterItsEnd() {
        stage.rules("bag a/census holds (\"count\", 0)");
        for (int room = 0; room < ROOMS; room++) {
            stage.eventLasting("a/button-" + room, 3_600).actuators("a/damper-" + room);
            stage.allowanceUa(2).actuators("b/fan-" + room).allowanceUa(6);
            stage.rules(PRESS.replace("N", String.valueOf(room)));
            for (long atMs = 5_000 + room * PRESS_EVERY_MS / ROOMS; atMs < ENDS_MS; atMs += PRESS_EVERY_MS) {
                stage.sample(atMs, "a/button-" + room, atMs, "");
            }
        }
        stage.at(10_000, campus -> campus.strike(FaultLine.Target.GATEWAY, Stage.CELL, Fault.Action.SLOW, true));
        stage.at(ENDS_MS, campus -> campus.strike(FaultLine.Target.GATEWAY, Stage.CELL, Fault.Action.SLOW, false));
        Played played = stage.fault("at: 10s, do: slow, target: coordinators, for: 120s")
                .play(ENDS_MS / 1_000 + 35);

        assertThat(IntStream.range(0, ROOMS).filter(room -> isHeldBack(played, room)))
                .as("the rooms whose rules are held back")
                .isEmpty();
    }

    private static boolean isHeldBack(Played played, int room) {
        return played.attempts("press-" + room).stream()
                .filter(attempt -> attempt.decidedUs() > (ENDS_MS + 30_000) * 1_000)
                .anyMatch(attempt -> "budget".equals(attempt.reason()));
    }
}
