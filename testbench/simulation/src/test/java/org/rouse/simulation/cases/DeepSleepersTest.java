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
    private static final int OUTAGE_SEEDS = 24;

    private final Path folder;

    DeepSleepersTest(@TempDir Path folder) {
        this.folder = folder;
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
        Stage stage = ward(valves, periodS, hops, loss, seed).sample(MATCH_S * 1_000, "a/stat", 15, "");

        Played played = stage.play(MATCH_S + 2L * periodS);

        assertThat(played.commits("heat")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void aRestartedGatewayFindsEachInItsFirstWindow(long seed) {
        Stage stage = ward(4, 20, 3, 0.2, seed).sample(MATCH_S * 1_000, "a/stat", 15, "");

        Played played =
                stage.fault("at: 7s, do: kill, target: gateway a/gw, for: 2s").play(MATCH_S + 30);

        assertThat(played.commits("heat"))
                .singleElement()
                .matches(commit -> commit.decidedUs() < (MATCH_S + 23) * 1_000_000L);
    }

    @Test
    @KnownBug(name = "sleepers-after-an-outage", failsWith = "lock-bound")
    void locksEndInTimeAfterALongOutage() {
        assertPromisesHold(30, 200, 540, "battery-bound");
    }

    @Test
    @KnownBug(name = "sleepers-after-an-outage", failsWith = "battery-bound")
    void aRoundThatAnOutageCutsShortWastesNoMoreThanItsShare() {
        assertPromisesHold(40, 90, 660, "lock-bound");
    }

    /** The gateway dies while the valves are locked. About one seed in three shows each bug, and {@code otherBug} has its own test. */
    private void assertPromisesHold(int valves, int outageS, int durationS, String otherBug) {
        for (long seed = 1; seed <= OUTAGE_SEEDS; seed++) {
            Played played = ward(valves, 240, 3, 0.2, seed)
                    .sample(MATCH_S * 1_000, "a/stat", 15, "")
                    .fault("when: locked heat, do: kill, target: gateway a/gw, for: " + outageS + "s")
                    .playUnjudged(durationS);

            assertThat(Verifier.verify(played.scenario(), played.record()).violations())
                    .as("seed " + seed)
                    .filteredOn(violation -> !violation.check().equals(otherBug))
                    .isEmpty();
        }
    }

    private Stage ward(int valves, int periodS, int hops, double loss, long seed) {
        Stage stage = new Stage(folder.resolve("seed-" + seed));
        stage.radio(seed, "").path(hops, loss).device("a/stat", "sensor", "21");
        stage.withoutWakeReceiver().wakePeriodS(periodS);
        for (int valve = 0; valve < valves; valve++) {
            stage.actuators("a/valve-" + valve);
        }
        return stage.rules("rule heat; when; rd a/stat (\"v\", < 18); do; put a/valve-* (\"v\", 100); end");
    }
}
