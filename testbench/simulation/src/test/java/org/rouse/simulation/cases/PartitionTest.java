package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.simulation.SimulatedCampus;

class PartitionTest {
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void twoLeadersThatAreCutOffOnlyFromEachOtherStillCommitTogether(
            boolean there, boolean back, @TempDir Path folder) {
        Played played = new Stage(folder)
                .actuators("a/fan", "b/fan")
                .at(1_000, campus -> partLeaders(campus, there, back))
                .request(2_000, "both", 5_000, "put a/fan (\"v\", 1); put b/fan (\"v\", 2)")
                .play(15);

        assertThat(played.result("both").committed()).isTrue();
        assertThat(played.moves("a/fan")).containsExactly(1L);
        assertThat(played.moves("b/fan")).containsExactly(2L);
    }

    private static void partLeaders(SimulatedCampus campus, boolean there, boolean back) {
        String one = requireNonNull(campus.leaderOf("a"));
        String other = requireNonNull(campus.leaderOf("b"));
        assertThat(one).isNotEqualTo(other);
        campus.network().cut(one, other, there);
        campus.network().cut(other, one, back);
    }
}
