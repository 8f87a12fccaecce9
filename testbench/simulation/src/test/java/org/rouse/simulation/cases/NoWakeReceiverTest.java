package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Devices without a wake-up receiver. */
class NoWakeReceiverTest {
    private final Stage stage;

    NoWakeReceiverTest(@TempDir Path folder) {
        stage = new Stage(folder);
    }

    @Test
    void aDeviceWithTheShortestPeriodThatASiteMayHaveIsReached() {
        stage.withoutWakeReceiver().wakePeriod("0.3").actuators("a/quick");
        stage.request(20_000, "k", 25_000, "put a/quick (\"v\", 1)");

        assertThat(stage.play(50).result("k").committed()).isTrue();
    }

    @Test
    void aRestartedGatewayFindsTheWindowsOfTwentyAtOnce() {
        stage.withoutWakeReceiver()
                .wakePeriodS(1)
                .fault("at: 1s, do: kill, target: gateway " + Stage.CELL + ", for: 1s");
        for (int index = 0; index < 20; index++) {
            stage.path(1 + index % 3, 0.1)
                    .actuators("a/valve-" + index)
                    .request(5_000, "k" + index, 25_000, "put a/valve-" + index + " (\"v\", 1)");
        }

        assertThat(stage.play(6).record().transactions()).hasSize(20).allMatch(attempt -> attempt.committed());
    }

    @Test
    void aRuleGetsOneDeadlineFromItsMeetingHoweverManyRoundsItMakes() {
        stage.device("a/alarm", "sensor", "0")
                .device("a/chatter", "sensor", "0")
                .withoutWakeReceiver()
                .actuators("a/valve")
                .rules("""
                        rule slow
                          deadline 2s
                        when
                          rd a/alarm ("v", 1)
                        do
                          rd a/chatter ("v", ?n)
                          put a/valve ("v", ?n)
                          put a/gate ("v", 1)
                        end""")
                .actuators("a/gate")
                .sample(100, "a/alarm", 1, "");
        for (int tick = 1; tick < 3_000; tick++) {
            stage.sample(tick * 10L, "a/chatter", tick, "");
        }
        Played played = stage.play(31);

        assertThat(played.attempts("slow")).isNotEmpty().allSatisfy(attempt -> assertThat(
                        attempt.decidedUs() - attempt.begunUs())
                .as("two wake periods and a second to meet, and then the deadline")
                .isLessThan(13_100_000));
    }

    @Test
    void aSearchForAWindowDoesNotKeepOtherDevicesAwake() {
        for (int index = 0; index < 6; index++) {
            stage.path(1, 0.2).device("a/co2-" + index, "sensor", "0");
        }
        stage.withoutWakeReceiver()
                .path(3, 0.2)
                .wakePeriodS(1)
                .actuators("a/valve")
                .fault("at: 1s, do: kill, target: gateway " + Stage.CELL + ", for: 1s")
                .request(5_000, "sought", 25_000, "put a/valve (\"v\", 1)");
        for (int index = 0; index < 6; index++) {
            stage.request(5_000 + 100 * index, "k" + index, 5_000, "none a/co2-" + index + " (\"v\", 9)");
        }

        Played played = stage.play(8);

        assertThat(played.result("sought").decidedUs())
                .as("the end of the search")
                .isGreaterThan(5_500_000);
        for (int index = 0; index < 6; index++) {
            assertThat(played.result("k" + index).committed()).isTrue();
            assertThat(played.totalEnergy("a/co2-" + index).wakeCalls()).isLessThan(15);
        }
    }
}
