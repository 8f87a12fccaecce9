package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device whose prepare cannot be sent, since the log has yet to take its number. */
class StalledLogCallsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSlowerDiskCostsNoMoreCalls(int hops) {
        assertThat(callsWithSyncsOf(700, hops)).isLessThanOrEqualTo(callsWithSyncsOf(300, hops));
    }

    private long callsWithSyncsOf(long syncMs, int hops) {
        Played played = new Stage(folder)
                .path(hops, 0)
                .actuators("a/fan")
                .at(9_990, campus -> List.of(1, 2, 3)
                        .forEach(node -> campus.disk("coordinator-" + node).setSyncUs(syncMs * 1_000)))
                .request(10_000, "k", 15_000, "put a/fan (\"v\", 1)")
                .play(15);

        assertThat(played.result("k").committed()).isTrue();
        return played.record().energy().get(0).wakeCalls();
    }
}
