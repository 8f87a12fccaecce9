package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.simulation.soak.Soak;

class WiredSoakTest {
    private static final int SEEDS_A_BATCH = 50;

    @ParameterizedTest
    @ValueSource(longs = {1, 51, 101, 151, 201, 251})
    void theOutputsOfRandomPlantRoomsFollowTheirCommits(long from) {
        play(WiredSoak.Bus.MODBUS, from, "--wired");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 51, 101})
    void theOutputsOfRandomBacnetControllersFollowTheirCommits(long from) {
        play(WiredSoak.Bus.BACNET, from, "--bacnet");
    }

    private static void play(WiredSoak.Bus bus, long from, String option) {
        List<Soak.Verdict> verdicts = LongStream.range(from, from + SEEDS_A_BATCH)
                .mapToObj(seed -> WiredSoak.run(bus, seed, null))
                .toList();

        assertThat(verdicts)
                .as("replay one with: rouse soak %s --from SEED --out DIR", option)
                .allMatch(Soak.Verdict::passed);
        assertThat(verdicts.stream().mapToLong(Soak.Verdict::commits).sum()).isGreaterThan(5 * SEEDS_A_BATCH);
        assertThat(verdicts.stream().mapToLong(Soak.Verdict::faults).sum()).isGreaterThan(SEEDS_A_BATCH);
    }

    @Test
    void aControllerThatRestartsWhileTheGatewaysDiskHangsGetsItsSlotsBack() {
        assertThat(WiredSoak.run(WiredSoak.Bus.BACNET, 2_907, null)).matches(Soak.Verdict::passed);
    }

    @Test
    void oneSeedTellsOneStory(@TempDir Path first, @TempDir Path second) throws IOException {
        WiredSoak.run(WiredSoak.Bus.MODBUS, 3, first);
        WiredSoak.run(WiredSoak.Bus.MODBUS, 3, second);

        assertThat(Files.readAllLines(first.resolve("story.txt")))
                .anyMatch(line -> line.contains("is written"))
                .isEqualTo(Files.readAllLines(second.resolve("story.txt")));
    }
}
