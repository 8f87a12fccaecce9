package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;

/** What a shard owes a device is done soon after an outage, however often it has been tried meanwhile. */
class OwedAfterAnOutageTest {
    private final Stage stage;

    OwedAfterAnOutageTest(@TempDir Path folder) {
        stage = new Stage(folder).actuators("a/fan").path(6, 0).actuators("a/damper");
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 515, 530})
    void aHoldWhoseDeviceLostCountEndsOnceItsGatewayIsBack(int backS) {
        stage.request(1_000, "boost", 5_000, "hold a/fan (\"v\", 1) for 300s")
                .fault("at: 10s, do: kill, target: device a/fan, for: 280s")
                .fault("at: 295s, do: kill, target: gateway a/gw, for: " + (backS - 295) + "s");
        Played played = stage.play(backS + 12);

        assertThat(played.moves("a/fan")).endsWith(1L, 0L);
        assertThat(played.lines("a/fan", DeviceLine.Event.ACT)).allMatch(act -> act.atUs() < (backS + 10) * 1_000_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 415, 430})
    void aLaterStageActsOnceItsDeviceIsBack(int backS) {
        stage.request(1_000, "airing", 5_000, "put a/damper (\"v\", 1); then; put a/fan (\"v\", 1)");
        long committedMs = stage.play(2).result("airing").decidedUs() / 1_000;
        stage.fault("at: " + (committedMs + 1) + "ms, do: kill, target: device a/fan, for: " + (backS - 1) + "s");
        Played played = stage.play(backS + 30);

        assertThat(played.lines("a/fan", DeviceLine.Event.ACT))
                .anyMatch(act -> act.atUs() > backS * 1_000_000L && act.atUs() < (backS + 10) * 1_000_000L);
    }
}
