package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.DeviceLine;

/** A brief hold that reaches its device, or is acknowledged, long after the commit. */
class LateHoldTest {
    private static final long SENT_MS = 10_000;

    @TempDir
    Path folder;

    @Test
    @KnownBug(name = "late-brief-hold-is-not-listed", failsWith = "listed while it drives the output")
    void itIsListedForAsLongAsItDrivesTheOutput() {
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
    void oneWhoseAcknowledgementIsLateIsNotListedOnceItHasEnded() {
        long actedMs =
                hold().play(60).lines("a/fan", DeviceLine.Event.ACT).get(0).atUs() / 1000;
        Stage stage = hold().fault("at: " + (actedMs + 1) + "ms, do: kill, target: gateway a/gw, for: 32s");
        CompletableFuture<Integer> after = stage.holdsAt(SENT_MS + 50_000, "a/fan");

        assertThat(stage.play(100).lines("a/fan", DeviceLine.Event.ACT)).hasSize(2);
        assertThat(after.join()).isZero();
    }

    private Stage hold() {
        return new Stage(folder).actuators("a/fan").request(SENT_MS, "stop", 5_000, "hold a/fan (\"v\", 1) for 30s");
    }
}
