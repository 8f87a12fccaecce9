package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Reason;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** Timed holds on a fan that has lost power. */
class HoldAfterPowerCutTest {
    @TempDir
    Path folder;

    /** The boot waits behind the fan's readings, and its acknowledgement does not. */
    @ParameterizedTest
    @CsvSource({"0, false", "40, false", "400, false", "0, true", "40, true", "400, true"})
    void aBriefHoldThatArrivesAfterTheBootStaysListed(int readings, boolean unheard) {
        Supplier<Stage> hold = () -> fan().request(10_000, "stop", 5_000, "hold a/fan (\"v\", 1) for 50s");
        long decidedMs = hold.get().play(80).result("stop").decidedUs() / 1000;
        Stage stage = hold.get()
                .fault("at: " + (decidedMs + 1) + "ms, do: jam, target: device a/fan, for: 25s")
                .fault("at: 32s, do: kill, target: device a/fan, for: 1s");
        if (unheard) {
            stage.fault("at: 34s, do: pause, target: coordinators, for: 10s");
        }

        assertListedWhileItDrives(sensing(stage, decidedMs, readings), 70_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 400})
    void aBriefHoldThatIsMadeBeforeTheBootIsLoggedStaysListed(int readings) {
        Stage stage = fan().fault("at: 10s, do: jam, target: device a/fan, for: 25s")
                .fault("at: 32s, do: kill, target: device a/fan, for: 1s")
                .request(35_000, "stop", 5_000, "hold a/fan (\"v\", 1) for 50s");

        assertListedWhileItDrives(sensing(stage, 10_000, readings), 70_000);
    }

    @Test
    void aLongHoldEndsOnTimeThoughAStageWaitsForItsOutput() {
        Supplier<Stage> staged = () -> longHold()
                .actuators("a/damper")
                .request(68_000, "later", 5_000, "put a/damper (\"v\", 1)\nthen\nput a/fan (\"v\", 2) under holds");
        long decidedMs = staged.get().play(80).result("later").decidedUs() / 1000;

        assertEndsOnTime(
                staged.get().fault("at: " + (decidedMs + 1) + "ms, do: jam, target: device a/damper, for: 40s"));
    }

    @Test
    void aLongHoldEndsOnTimeThoughItsDeviceHasOverspent() {
        Stage stage = new Stage(folder)
                .path(2, 0.1)
                .allowanceUa(1)
                .actuators("a/fan")
                .request(1_000, "stop", 5_000, "hold a/fan (\"v\", 1) for 700s")
                .fault("at: 5s, do: kill, target: device a/fan, for: 60s")
                .request(695_000, "probe", Priority.NORMAL, "put a/fan (\"v\", 0) under holds");
        for (int command = 1; command <= 2_800; command++) {
            stage.request(70_000 + command * 250L, "k" + command, Priority.NORMAL, "put a/fan (\"v\", 0) under holds");
        }
        var probe = stage.decisionAt(700_500, "probe");

        List<DeviceLine> acts = stage.playUnjudged(800).lines("a/fan", DeviceLine.Event.ACT);

        assertThat(probe.join().getReason()).isEqualTo(Reason.BUDGET);
        assertThat((acts.get(1).atUs() - acts.get(0).atUs()) / 1000).isBetween(700_000L, 705_000L);
    }

    private Stage fan() {
        return new Stage(folder).actuators("a/fan").withSensor("a/fan", "w");
    }

    private Stage longHold() {
        return fan().request(10_000, "stop", 5_000, "hold a/fan (\"v\", 1) for 61s")
                .fault("at: 12s, do: kill, target: device a/fan, for: 17s");
    }

    private static Stage sensing(Stage stage, long fromMs, int readings) {
        for (int reading = 1; reading <= readings; reading++) {
            stage.sample(fromMs + reading * 50L, "a/fan", "w", reading);
        }
        return stage;
    }

    private static void assertListedWhileItDrives(Stage stage, long askedMs) {
        CompletableFuture<Integer> listed = stage.holdsAt(askedMs, "a/fan");

        assertThat(actsMs(stage)).map(ms -> ms < askedMs).containsExactly(true, false);
        assertThat(listed.join()).as("the holds that are listed").isOne();
    }

    private static void assertEndsOnTime(Stage stage) {
        List<Long> actsMs = actsMs(stage);

        assertThat(actsMs.get(1) - actsMs.get(0)).isBetween(61_000L, 63_000L);
    }

    private static List<Long> actsMs(Stage stage) {
        return stage.playUnjudged(130).lines("a/fan", DeviceLine.Event.ACT).stream()
                .map(line -> line.atUs() / 1000)
                .toList();
    }
}
