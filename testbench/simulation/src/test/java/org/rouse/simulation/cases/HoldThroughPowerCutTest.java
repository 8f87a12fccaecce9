package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;

/** A rule holds a valve from just after 5 s, and the valve then loses its power or its memory. */
class HoldThroughPowerCutTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {5_300, 6_000, 6_600, 12_000})
    void aLongHoldEndsOnTimeWhetherOrNotItHadBeenAcknowledged(int cutMs) {
        Stage stage = valve("65s").fault("at: " + cutMs + "ms, do: kill, target: device a/valve, for: 35s");

        assertEndsOnTime(stage.play(120));
    }

    @ParameterizedTest
    @ValueSource(ints = {5_300, 6_000, 6_600, 12_000})
    void aBriefHoldThatAPowerCutEndedIsNotListed(int cutMs) {
        Stage stage = valve("60s").fault("at: " + cutMs + "ms, do: kill, target: device a/valve, for: 1s");
        CompletableFuture<Integer> listed = stage.holdsAt(25_000, "a/valve");
        stage.play(30);

        assertThat(listed.join()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeviceThatJoinsInTheLastMinuteEndsALongHoldByItself(boolean losesPowerToo) {
        Stage stage = valve("65s")
                .fault("at: 45s, do: wipe, target: device a/valve, for: 1s")
                .fault("at: 60s, do: kill, target: gateway a/gw, for: 55s");
        if (losesPowerToo) {
            stage.fault("at: 55s, do: kill, target: device a/valve, for: 10ms");
        }

        assertEndsOnTime(stage.play(130));
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 25})
    void aLongHoldEndsOnTimeWithoutItsGatewayAfterAPowerCutThatIsOver(int cutS) {
        Stage stage = valve("65s")
                .fault("at: " + cutS + "s, do: kill, target: device a/valve, for: 30s")
                .fault("at: 62s, do: kill, target: gateway a/gw, for: 55s");

        assertEndsOnTime(stage.play(130));
    }

    @Test
    void aLongHoldEndsOnTimeAfterAWipeThatFollowsAnOutage() {
        Stage stage = valve("65s")
                .fault("at: 10s, do: kill, target: coordinators, for: 25s")
                .fault("at: 55s, do: wipe, target: device a/valve, for: 1s");

        assertEndsOnTime(stage.play(130));
    }

    /** A device that loses power forgets up to a twentieth of the time. */
    private static void assertEndsOnTime(Played played) {
        assertThat(played.moves("a/valve")).endsWith(0L);
        assertThat(played.lines("a/valve", DeviceLine.Event.ACT)).last().satisfies(end -> assertThat(end.atUs())
                .isBetween(70_000_000L, 76_000_000L));
    }

    private Stage valve(String time) {
        return new Stage(folder)
                .eventLasting("a/button", 60)
                .actuators("a/valve")
                .rules(lines(
                        "rule fill; when; get a/button ('v', _); do; hold a/valve ('v', 100) for " + time + "; end"))
                .sample(5_000, "a/button", 1, "");
    }
}
