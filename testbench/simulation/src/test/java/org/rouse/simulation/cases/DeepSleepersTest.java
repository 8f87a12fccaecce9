package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.verification.Verifier;

/** Valves with no wake-up receiver, whose windows are far apart. */
class DeepSleepersTest {
    private static final int MATCH_S = 10;

    private final Stage stage;

    DeepSleepersTest(@TempDir Path folder) {
        stage = new Stage(folder);
    }

    @ParameterizedTest
    @CsvSource({
        "8, 300, 2, 0.2, 1",
        "8, 300, 2, 0.2, 2",
        "20, 300, 2, 0.1, 3",
        "20, 300, 3, 0.2, 4",
        "8, 900, 3, 0.2, 5"
    })
    void aMatchThatLastsTwoWakePeriodsIsServed(int valves, int periodS, int hops, double loss, long seed) {
        ward(valves, periodS, hops, loss, seed).sample(MATCH_S * 1_000, "a/stat", 15, "");

        Played played = stage.play(MATCH_S + 2L * periodS);

        assertThat(played.commits("heat")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void aRestartedGatewayFindsEachInItsFirstWindow(long seed) {
        ward(4, 20, 3, 0.2, seed).sample(MATCH_S * 1_000, "a/stat", 15, "");

        Played played =
                stage.fault("at: 7s, do: kill, target: gateway a/gw, for: 2s").play(MATCH_S + 30);

        assertThat(played.commits("heat"))
                .singleElement()
                .matches(commit -> commit.decidedUs() < (MATCH_S + 23) * 1_000_000L);
    }

    @Test
    @KnownBug(name = "sleepers-after-an-outage", failsWith = "lock-bound")
    void locksEndInTimeAfterALongOutage() {
        assertPromisesHold(ward(12, 240, 3, 0.2, 7), 200, 540);
    }

    @Test
    @KnownBug(name = "sleepers-after-an-outage", failsWith = "battery-bound")
    void aRoundThatAnOutageCutsShortWastesNoMoreThanItsShare() {
        assertPromisesHold(ward(20, 240, 3, 0.2, 5), 75, 400);
    }

    /** The gateway dies while the valves are locked. */
    private static void assertPromisesHold(Stage ward, int outageS, int durationS) {
        Played played = ward.sample(MATCH_S * 1_000, "a/stat", 15, "")
                .fault("when: locked heat, do: kill, target: gateway a/gw, for: " + outageS + "s")
                .playUnjudged(durationS);

        assertThat(Verifier.verify(played.scenario(), played.record()).violations())
                .isEmpty();
    }

    private Stage ward(int valves, int periodS, int hops, double loss, long seed) {
        stage.radio(seed, "").path(hops, loss).device("a/stat", "sensor", "21");
        stage.withoutWakeReceiver().wakePeriodS(periodS);
        for (int valve = 0; valve < valves; valve++) {
            stage.actuators("a/valve-" + valve);
        }
        return stage.rules("rule heat; when; rd a/stat (\"v\", < 18); do; put a/valve-* (\"v\", 100); end");
    }
}
