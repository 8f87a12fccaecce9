package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;

/** A match that has fired, and that only the last reading of a silent detector keeps up. */
class DeadDetectorTest {
    @TempDir
    Path folder;

    @Test
    @KnownBug(name = "dead-detector-hides-the-next-fire", failsWith = "one firing for each fire")
    void aLiveDetectorBeginsANewOne() {
        assertThat(secondFire("when").play(360).commits("smoke"))
                .as("one firing for each fire")
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"when", "when for 10s"})
    void aLiveDetectorCallsAPerson(String when) {
        assertWarned(secondFire(when), 1);
    }

    @Test
    void evenIfItsFireCameAndWentWithoutAGateway() {
        assertWarned(
                firstFire("when")
                        .fault("at: 40s, do: kill, target: device a/smoke-1")
                        .fault("at: 200s, do: kill, target: gateway a/gw, for: 100s")
                        .sample(240_000, "a/smoke-2", 1, "")
                        .sample(260_000, "a/smoke-2", 0, ""),
                1);
    }

    @Test
    void evenThroughANewLeader() {
        assertWarned(secondFire("when").fault("at: 280s, do: kill, target: leader a, for: 5s"), 1);
    }

    @Test
    void oneThatSawTheSameFireDoesNot() {
        assertWarned(
                firstFire("when")
                        .sample(20_000, "a/smoke-2", 1, "")
                        .fault("at: 40s, do: kill, target: device a/smoke-1"),
                0);
    }

    @Test
    void norDoesOneThatJoinsInOnceTheFirstIsHeardAgain() {
        assertWarned(
                firstFire("when")
                        .fault("at: 40s, do: jam, target: device a/smoke-1, for: 200s")
                        .request(280_000, "finds it again", 20_000, "rd a/smoke-1 (\"v\", 1)")
                        .sample(320_000, "a/smoke-2", 1, ""),
                0);
    }

    private static void assertWarned(Stage stage, int times) {
        CompletableFuture<List<String>> texts = stage.alarmTextsAt(350_000, "missed");

        assertThat(stage.play(360).commits("smoke")).hasSize(1);
        assertThat(texts.join()).hasSize(times).allMatch(text -> text.contains("may have missed"));
    }

    private Stage secondFire(String when) {
        return firstFire(when)
                .fault("at: 40s, do: kill, target: device a/smoke-1")
                .sample(300_000, "a/smoke-2", 1, "");
    }

    private Stage firstFire(String when) {
        return new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/damper")
                .rules("rule smoke; priority safety; " + when
                        + "; rd any a/smoke-* (\"v\", 1); do; put a/damper (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .request(60_000, "finds it silent", 20_000, "rd a/smoke-1 (\"v\", 1)");
    }
}
