package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;

/** A brief hold that reaches its device, or is acknowledged, long after the commit. */
class LateHoldTest {
    private static final long SENT_MS = 10_000;

    @TempDir
    Path folder;

    @Test
    void aLateHoldIsListedForAsLongAsItDrivesTheOutput() {
        long decidedMs = hold().play(60).result("stop").decidedUs() / 1000;
        Stage stage = hold().fault("at: " + (decidedMs + 1) + "ms, do: jam, target: device a/fan, for: 25s");
        CompletableFuture<Integer> late = stage.holdsAt(SENT_MS + 50_000, "a/fan");
        CompletableFuture<Integer> after = stage.holdsAt(SENT_MS + 70_000, "a/fan");

        assertThat(stage.play(100).lines("a/fan", DeviceLine.Event.ACT))
                .extracting(line -> line.atUs() / 1000 - SENT_MS)
                .as("when it took hold, and let go")
                .satisfiesExactly(ms -> assertThat(ms).isBetween(25_000L, 38_000L), ms -> assertThat(ms)
                        .isBetween(55_000L, 68_000L));
        assertThat(late.join()).as("listed while it drives the output").isOne();
        assertThat(after.join()).isZero();
    }

    @Test
    void aHoldWhoseAcknowledgementIsLateIsNotListedOnceItHasEnded() {
        long actedMs =
                hold().play(60).lines("a/fan", DeviceLine.Event.ACT).get(0).atUs() / 1000;
        Stage stage = hold().fault("at: " + (actedMs + 1) + "ms, do: kill, target: gateway a/gw, for: 32s");
        CompletableFuture<Integer> after = stage.holdsAt(SENT_MS + 50_000, "a/fan");

        assertThat(stage.play(100).lines("a/fan", DeviceLine.Event.ACT)).hasSize(2);
        assertThat(after.join()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "jam, target: device a/fan, for: 3s",
                "jam, target: device a/fan, for: 45s",
                "kill, target: device a/fan, for: 25s",
                "kill, target: gateway a/gw, for: 25s"
            })
    void aHoldLeavesTheListWhenItEnds(String fault) {
        long decidedMs = hold().play(60).result("stop").decidedUs() / 1000;
        String delay = "at: " + (decidedMs + 1) + "ms, do: " + fault;
        long heldMs = firstActMs(hold().fault(delay));
        assertThat(heldMs - decidedMs).isGreaterThan(2_000);

        assertListedUntilItsEnd(hold().fault(delay), heldMs);
        assertListedUntilItsEnd(
                hold().fault(delay).fault("at: " + (heldMs + 1) + "ms, do: kill, target: gateway a/gw, for: 10s"),
                heldMs);
        assertListedUntilItsEnd(
                hold().fault(delay).fault("at: " + (heldMs + 5_000) + "ms, do: kill, target: leader a, for: 5s"),
                heldMs);
    }

    @Test
    void aLateHoldIsListedThoughItsDevicesBacklogWasFull() {
        assertThat(listedBehind(5)).isOne();
        assertThat(listedBehind(400)).as("listed after a full backlog").isOne();
    }

    /** The gateway delivers the hold while no coordinator takes the fan's readings. */
    private int listedBehind(int readings) {
        long decidedMs = hold().withSensor("a/fan", "w").play(60).result("stop").decidedUs() / 1000;
        Stage stage = hold().withSensor("a/fan", "w")
                .fault("at: " + (decidedMs + 1) + "ms, do: jam, target: device a/fan, for: 25s")
                .fault("at: 34s, do: pause, target: coordinators, for: 10s");
        for (int reading = 1; reading <= readings; reading++) {
            stage.sample(decidedMs + reading * 50L, "a/fan", "w", reading);
        }
        long askedMs = SENT_MS + 52_000;
        CompletableFuture<Integer> listed = stage.holdsAt(askedMs, "a/fan");

        assertThat(stage.playUnjudged(100).lines("a/fan", DeviceLine.Event.ACT))
                .extracting(line -> line.atUs() / 1000 < askedMs)
                .containsExactly(true, false);
        return listed.join();
    }

    private static void assertListedUntilItsEnd(Stage stage, long heldMs) {
        CompletableFuture<Integer> before = stage.holdsAt(heldMs + 29_500, "a/fan");
        CompletableFuture<Integer> after = stage.holdsAt(heldMs + 30_500, "a/fan");

        assertThat(firstActMs(stage)).isEqualTo(heldMs);
        assertThat(before.join()).as("just before its end").isOne();
        assertThat(after.join()).as("just after its end").isZero();
    }

    private static long firstActMs(Stage stage) {
        return stage.play(150).lines("a/fan", DeviceLine.Event.HOLD).get(0).atUs() / 1000;
    }

    private Stage hold() {
        return new Stage(folder).actuators("a/fan").request(SENT_MS, "stop", 5_000, "hold a/fan (\"v\", 1) for 30s");
    }
}
