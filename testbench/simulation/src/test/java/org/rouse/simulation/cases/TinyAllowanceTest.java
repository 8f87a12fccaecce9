package org.rouse.simulation.cases;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TinyAllowanceTest {
    /** The pause teaches the sensor to listen long for each receipt. Every seed that was tried fails. */
    @Test
    void aLockedSensorThatReportsToADeadGatewayKeepsToItsAllowance(@TempDir Path folder) {
        for (long seed = 1; seed <= 6; seed++) {
            new Stage(folder)
                    .radio(seed, "")
                    .actuators("a/fan")
                    .allowanceUa(0.3)
                    .path(2, 0.15)
                    .device("a/sensor", "sensor", "0")
                    .fault("at: 100ms, do: pause, target: coordinators, for: 700ms")
                    .sample(120, "a/sensor", "v", 1)
                    .sample(400, "a/sensor", "v", 2)
                    .fault("at: 500ms, do: jam, target: device a/fan, for: 5s")
                    .request(1_000, "k", 5_000, "rd a/sensor (\"v\", _)\nput a/fan (\"v\", 1)")
                    .fault("at: 1800ms, do: kill, target: gateway a/gw, for: 84s")
                    .sample(2_000, "a/sensor", "v", 3)
                    .rules("rule r\nwhen\n rd a/sensor (\"v\", > 4)\ndo\n put a/fan (\"v\", 1)\nend")
                    .play(88);
        }
    }
}
