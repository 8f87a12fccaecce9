package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell serves its other devices while a {@code safety} rule seeks one that has no wake-up receiver. */
class BesideASafetySearchTest {
    @ParameterizedTest
    @ValueSource(longs = {2_000, 5_000})
    void aDeadDamperCostsNoOtherRequestItsDeadline(long deadlineMs, @TempDir Path folder) {
        Played played = new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .actuators("a/lamp")
                .withoutWakeReceiver()
                .wakePeriodS(1)
                .actuators("a/damper")
                .rules("rule shut; priority safety; when; rd a/smoke (\"v\", 1); do; put a/damper (\"v\", 1); end")
                .fault("at: 9s, do: kill, target: device a/damper, for: 20s")
                .sample(10_000, "a/smoke", 1, "")
                .request(10_500, "light", deadlineMs, "put a/lamp (\"v\", 1)")
                .play(50);

        assertThat(played.result("light").committed()).isTrue();
        assertThat(played.moves("a/damper")).containsExactly(1L);
    }
}
