package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A safety rule of one building lacks a token, and keeps looking for it. Each look claims a lamp that another building's rule wants. */
class SkewedRanksTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {0, 90, 86_400, -86_400})
    void aRuleGetsItsTurnWhateverItsLeadersDate(long aheadS) {
        Stage stage = new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .path(3, 0.1)
                .device("b/button", "event", "")
                .actuators("b/lamp", "b/fan")
                .rules("bag b/tokens")
                .rules("rule stuck; priority safety; when; rd a/smoke (\"v\", 1); do;"
                        + " hold b/lamp (\"v\", 5); get b/tokens (\"t\"); end")
                .rules("rule press; when; get b/button (\"v\", ?n); do;"
                        + " put b/fan (\"v\", ?n); then; put b/lamp (\"v\", ?n); end")
                .at(1_000, campus -> {
                    assertThat(campus.leaderOf("b")).isNotEqualTo(campus.leaderOf("a"));
                    campus.jumpWallClock(requireNonNull(campus.leaderOf("b")), aheadS * 1_000_000);
                })
                .sample(3_000, "a/smoke", 1, "")
                .sample(5_000, "b/button", 1, "");

        Played played = stage.playUnjudged(20);

        assertThat(played.attempts("press")).map(Played::story).containsExactly("committed");
        assertThat(played.moves("b/lamp")).containsExactly(1L);
    }
}
