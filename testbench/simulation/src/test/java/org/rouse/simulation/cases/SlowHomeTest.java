package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From the middle of a commit on, all that coordinators send to its home is late. */
class SlowHomeTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {600, 1_500, 4_000, 8_000})
    void aStageInTwoBuildingsGoesAhead(long lateMs) {
        Played played = new Stage(folder)
                .device("a/button", "event", "")
                .actuators("a/fan", "a/lamp", "b/lamp")
                .rules("rule press; when; get a/button (\"v\", ?n); do;"
                        + " put a/fan (\"v\", ?n); then; put a/lamp (\"v\", ?n); put b/lamp (\"v\", ?n); end")
                .fault("when: decided press, do: jam, target: device a/fan, for: 1500ms")
                .sample(3_000, "a/button", 1, "")
                .at(4_000, campus -> campus.network()
                        .meddle((from, mailbox) -> List.of(
                                from.startsWith("coordinator") && mailbox.equals("shard/a") ? lateMs * 1000 : 0L)))
                .playUnjudged(120);

        assertThat(played.moves("a/lamp")).containsExactly(1L);
        assertThat(played.moves("b/lamp")).containsExactly(1L);
    }
}
