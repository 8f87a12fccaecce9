package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.verification.Verifier;

/** A gateway runs for 3% of the time until 64 s. Each test plays several rhythms, so a change in the random streams only moves its failure. */
class StarvedGatewayTest {
    private static final int ENDS_MS = 64_000;

    @TempDir
    Path folder;

    @Test
    void aRuleIsBackWithinTenSecondsOfAStarvedGatewaysRecovery() {
        for (int periodMs = 800; periodMs <= 1_600; periodMs += 50) {
            assertThat(starve(periodMs).commits("press"))
                    .as("the commits once the gateway has recovered")
                    .anyMatch(commit ->
                            commit.decidedUs() > ENDS_MS * 1_000L && commit.decidedUs() < (ENDS_MS + 10_000) * 1_000L);
        }
    }

    @Test
    void aStarvedGatewaysDevicesKeepToTheBatteryTable() {
        for (int periodMs = 2_000; periodMs <= 4_000; periodMs += 500) {
            Played played = starve(periodMs);
            assertThat(Verifier.verify(played.scenario(), played.record()).violations())
                    .filteredOn(violation -> violation.check().equals("battery-bound"))
                    .isEmpty();
        }
    }

    private Played starve(int periodMs) {
        Stage stage = new Stage(folder).allowanceUa(1).actuators("a/damper");
        stage.path(6, 0.2).eventLasting("a/button", 3_600).actuators("a/far");
        stage.rules(
                "rule press; when; get a/button (\"v\", ?id); do; put a/damper (\"v\", ?id); put a/far (\"v\", ?id); end");
        for (int atMs = 5_000; atMs < 80_000; atMs += 5_000) {
            stage.sample(atMs, "a/button", atMs, "");
        }
        for (int atMs = 4_000; atMs < ENDS_MS; atMs += periodMs) {
            stage.fault("at: " + atMs + "ms, do: pause, target: gateway a/gw, for: " + periodMs * 97 / 100 + "ms");
        }
        return stage.playUnjudged(100);
    }
}
