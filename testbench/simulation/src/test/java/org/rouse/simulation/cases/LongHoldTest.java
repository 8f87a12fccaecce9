package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** A hold of over a minute lasts its whole time. */
class LongHoldTest {
    private static final String HOLD = "hold a/fan (\"v\", 7) for 2m";

    @TempDir
    Path folder;

    @Test
    void aLongHoldsTimeRunsFromWhenItReachesItsDevice() {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .request(6_000, "stop", Priority.SAFETY, HOLD)
                .fault("at: 5s, do: slow-disk, target: coordinator 2, for: 3s")
                .fault("at: 5s, do: slow-disk, target: coordinator 3, for: 3s")
                .fault("at: 6500ms, do: kill, target: gateway a/gw, for: 130s")
                .play(280);

        assertThat(heldForMs(played)).isBetween(119_900L, 120_100L);
    }

    @Test
    void anOutageBetweenItsProposalAndItsCommitTakesNothingFromIt() {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .request(6_000, "stop", Priority.SAFETY, HOLD)
                .fault("at: 5s, do: slow-disk, target: coordinator 2, for: 3s")
                .fault("at: 5s, do: slow-disk, target: coordinator 3, for: 3s")
                .fault("at: 6500ms, do: kill, target: coordinators, for: 130s")
                .play(280);

        assertThat(heldForMs(played)).isBetween(119_900L, 120_100L);
    }

    @Test
    void aLeaderWithAnotherDateThanTheLastDoesNotEndALongHold() {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .request(3_000, "stop", Priority.SAFETY, HOLD)
                .at(8_000, campus -> campus.jumpWallClock("coordinator-1", -3_600_000_000L))
                .fault("at: 10s, do: kill, target: coordinator 2, for: 1s")
                .fault("at: 14s, do: kill, target: coordinator 1, for: 1s")
                .play(140);

        assertThat(heldForMs(played)).isBetween(119_900L, 120_100L);
    }

    @Test
    void aLongHoldsEndLeavesAloneARenewalThatWaitsAfterThen() {
        Played played = new Stage(folder)
                .actuators("a/fan", "a/damper")
                .device("a/button", "event", "")
                .rules("rule boost; when; get a/button (\"v\", ?n); do; put a/damper (\"v\", ?n); then; " + HOLD
                        + "; end")
                .sample(1_000, "a/button", 1, "")
                .fault("at: 30s, do: kill, target: device a/fan, for: 20s")
                // The news of what is left dies with the gateway, so it is the shard that ends the hold.
                .fault("at: 49s, do: slow-disk, target: coordinator 2, for: 4s")
                .fault("at: 49s, do: slow-disk, target: coordinator 3, for: 4s")
                .fault("at: 50300ms, do: kill, target: gateway a/gw, for: 5s")
                .fault("at: 109s, do: slow-disk, target: coordinator 2, for: 3s")
                .fault("at: 109s, do: slow-disk, target: coordinator 3, for: 3s")
                .sample(110_000, "a/button", 2, "")
                .fault("at: 110500ms, do: kill, target: device a/damper, for: 40s")
                .play(200);

        assertThat(played.commits("(end of hold)")).hasSize(1);
        assertThat(played.moves("a/fan")).containsExactly(7L, 0L, 7L);
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("rouse.hold.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noMixOfClocksAndFaultsShortensItOrAddsMoreThanTheShardsOutages(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Stage stage = new Stage(folder).actuators("a/fan").request(3_000, "stop", Priority.SAFETY, HOLD);
        List<String> faults = List.of(
                "kill, target: coordinators",
                "kill, target: leader a",
                "wipe, target: leader a",
                "pause, target: leader a",
                "stop, target: leader a",
                "kill, target: device a/fan",
                "wipe, target: device a/fan",
                "kill, target: gateway a/gw");
        long shardOffMs = 0;
        for (long atMs = 3_000 + random.nextLong(500, 9_000); atMs < 100_000; ) {
            String coordinator = "coordinator-" + random.nextInt(1, 4);
            long byUs = random.nextLong(-7_200_000_000L, 7_200_000_000L);
            stage.at(atMs + 50, campus -> campus.jumpWallClock(coordinator, byUs));
            int kind = random.nextInt(faults.size());
            long forMs = random.nextLong(200, 10_000);
            stage.fault("at: " + atMs + "ms, do: " + faults.get(kind) + ", for: " + forMs + "ms");
            shardOffMs += kind == 0 ? forMs + 1_000 : 0;
            atMs += forMs + random.nextLong(6_000, 9_000);
        }

        List<DeviceLine> moves = stage.play(260).lines("a/fan", DeviceLine.Event.ACT);

        DeviceLine last = moves.get(moves.size() - 1);
        assertThat(moves.subList(0, moves.size() - 1))
                .extracting(move -> String.valueOf(move.tuple()))
                .containsOnly("(\"v\", 7)");
        assertThat(String.valueOf(last.tuple())).isEqualTo("(\"v\", 0)");
        assertThat((last.atUs() - moves.get(0).atUs()) / 1000).isBetween(119_900L, 122_000 + shardOffMs);
    }

    private static long heldForMs(Played played) {
        List<DeviceLine> moves = played.lines("a/fan", DeviceLine.Event.ACT);
        assertThat(played.moves("a/fan")).containsExactly(7L, 0L);
        return (moves.get(1).atUs() - moves.get(0).atUs()) / 1000;
    }
}
