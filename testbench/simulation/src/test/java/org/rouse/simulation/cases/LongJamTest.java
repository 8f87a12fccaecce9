package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongJamTest {
    private static final List<String> DEVICES = List.of("a/d0", "a/d1", "a/d2", "a/d3", "a/d4", "a/d5");
    private static final int AFTER_THE_JAM_S = 101;

    @Test
    void devicesThatWereSoughtThroughALongJamAreReachedSoonAfterIt(@TempDir Path folder) {
        for (long seed = 1; seed <= 12; seed++) {
            Stage stage = new Stage(folder)
                    .radio(seed, "duplicate: 0.2\n")
                    .path(2, 0.2)
                    .fault("at: 1s, do: jam, target: gateway a/gw, for: 83s");
            for (String device : DEVICES) {
                stage.actuators(device);
                for (int atS : List.of(1, 11, 31, 51, 71, AFTER_THE_JAM_S)) {
                    stage.request(atS * 1000L, device + ":" + atS, 15_000, "put " + device + " (\"v\", 3)");
                }
            }
            Played played = stage.play(120);

            assertThat(DEVICES)
                    .filteredOn(device ->
                            !played.result(device + ":" + AFTER_THE_JAM_S).committed())
                    .as("the devices that were not reached")
                    .isEmpty();
        }
    }
}
