package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** A rule waits to spare its sensor's battery. */
class HeldBackRulesTest {
    private static final String VENT = "rule vent; when; rd a/x (\"v\", > 0); do; put a/fan (\"v\", 1); ";

    @Test
    void aRuleThatLacksAFarTupleDoesNotBlameItsSensorsBattery(@TempDir Path folder) {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .allowanceUa(1)
                .device("a/x", "sensor", "0")
                .rules("bag b/tokens holds (\"t\")")
                .rules(VENT + "rd b/tokens (\"t\"); end")
                .request(500, "take", 5_000, "get b/tokens (\"t\")")
                .sample(1_000, "a/x", 1, "")
                .request(120_000, "return", 5_000, "put b/tokens (\"t\")")
                .play(200);

        assertThat(played.commits("vent"))
                .map(Attempt::decidedUs)
                .as("a commit within 10 s of the token's return")
                .anyMatch(atUs -> atUs < 130_000_000);
        assertThat(played.attempts("vent"))
                .map(Played::story)
                .as("the reasons given while the token is gone")
                .doesNotContain("budget");
    }

    static Stream<Arguments> lackingLines() {
        return Stream.of("normal", "safety")
                .flatMap(priority -> Stream.of("1", "?x").flatMap(command -> Stream.of(
                                "rd a/tokens (\"t\")",
                                "rd b/tokens (\"t\")",
                                "get b/tokens (\"t\"); put b/tokens (\"t\")",
                                "get b/spare (\"t\"); rd c/spare (\"t\"); none b/spare (\"t\"); put b/spare (\"t\"); rd b/tokens (\"t\")")
                        .map(lines -> Arguments.of(priority, command, lines))));
    }

    @ParameterizedTest
    @MethodSource("lackingLines")
    void aRuleThatLacksALateTupleLetsItsDevicesSleepAndCommitsWhenThatComes(
            String priority, String command, String lines, @TempDir Path folder) {
        Played played = new Stage(folder)
                .allowanceUa(1)
                .actuators("a/fan")
                .device("a/x", "sensor", "0")
                .rules("bag a/tokens holds (\"t\"); bag b/tokens holds (\"t\")")
                .rules("bag b/spare holds (\"t\"); bag c/spare holds (\"t\")")
                .rules("rule vent; priority %s; when; rd a/x (\"v\", ?x > 0); do; put a/fan (\"v\", %s); %s; end"
                        .formatted(priority, command, lines))
                .request(500, "take", 5_000, "get a/tokens (\"t\"); get b/tokens (\"t\")")
                .sample(1_000, "a/x", 1, "")
                .request(40_000, "return", 5_000, "put a/tokens (\"t\"); put b/tokens (\"t\")")
                .play(45);

        assertThat(played.lines("a/x", DeviceLine.Event.LOCK))
                .as("the sensor's locks while the token is gone")
                .noneMatch(lock -> lock.atUs() > 5_000_000 && lock.atUs() < 40_000_000);
        assertThat(played.attempts("vent")).map(Played::story).containsOnly("nok", "committed");
        assertThat(played.commits("vent").get(0).decidedUs()).isLessThan(43_000_000);
    }

    /** While the lesser rule has the first event, the other sees only the second, for which it has an {@code else}. */
    @Test
    void aSafetyRuleThatLacksItsTokenDoesNotPushAnotherAsideForEver(@TempDir Path folder) {
        Played played = new Stage(folder)
                .path(6, 0)
                .actuators("a/fan", "a/lamp")
                .eventForGood("a/button")
                .rules("bag b/tokens; bag a/go")
                .rules("rule vent; priority safety; when; get a/button (\"v\", ?x); do; if ?x > 2; "
                        + "get b/tokens (\"t\"); put a/fan (\"v\", 1); else; end")
                .rules("rule light; when; get a/button (\"v\", 5); rd a/go (\"v\"); do; put a/lamp (\"v\", 1); end")
                .sample(1_000, "a/button", 5, "")
                .sample(1_500, "a/button", 1, "")
                .request(3_000, "go", 5_000, "put a/go (\"v\")")
                .play(20);

        assertThat(played.commits("light")).map(Attempt::decidedUs).anyMatch(atUs -> atUs < 13_000_000);
    }

    @ParameterizedTest
    @CsvSource({"'', true", "at most every 4s;, false"})
    void aLoopWhoseTurnsAreSlowIsThrottledUnlessItRests(String pace, boolean throttled, @TempDir Path folder) {
        Stage stage = new Stage(folder)
                .wireDelayMs(300)
                .actuators("a/fan")
                .rules("bag a/count holds (0)")
                .rules("rule loop; " + pace + " when; rd a/count (?n); do; get a/count (?n); put a/count (?n + 1); "
                        + "put a/fan (\"v\", 1); then; put a/fan (\"v\", 2); then; put a/fan (\"v\", 3); end");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(290_000);
        Played played = stage.play(300);

        assertThat(alarms.join().contains("throttled loop")).isEqualTo(throttled);
        assertThat(played.commits("loop"))
                .filteredOn(commit -> commit.decidedUs() > 240_000_000 && commit.decidedUs() < 300_000_000)
                .hasSizeBetween(throttled ? 1 : 10, throttled ? 4 : 15);
    }

    /** Brief matches open both breakers. That of the fan, which is bound first, would let a round through. */
    @Test
    void aRuleThatIsHeldBackNamesTheDeviceThatHoldsItBack(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .allowanceUa(0.5)
                .actuators("a/fan")
                .allowanceUa(0.1)
                .actuators("b/valve")
                .allowanceUa(60)
                .path(6, 0)
                .actuators("a/damper")
                .rules("bag a/go")
                .rules("rule vent; when; rd a/go (1); do; put a/fan (\"v\", 1); put b/valve (\"v\", 1); "
                        + "put a/damper (\"v\", 1); end");
        for (int atMs = 1_000; atMs < 8_000; atMs += 2_000) {
            stage.request(atMs, "go" + atMs, 5_000, "put a/go (1)")
                    .request(atMs + 40, "stop" + atMs, Priority.SAFETY, "get a/go (1)");
        }
        Played played = stage.request(10_000, "go", 5_000, "put a/go (1)").playUnjudged(40);

        assertThat(played.attempts("vent"))
                .filteredOn(attempt -> attempt.decidedUs() > 12_000_000)
                .map(attempt -> attempt.reason() + " " + attempt.bag())
                .containsOnly("budget b/valve");
    }

    @ParameterizedTest
    @ValueSource(strings = {"leader a", "coordinators", "gateway a/gw"})
    void aLoopGoesOnOnceItsSilentDeviceIsBackWhoeverHasRestartedMeanwhile(String victim, @TempDir Path folder) {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .device("a/x", "sensor", "5")
                .rules("rule follow; every 1s; do; rd a/x (\"v\", ?x); rd a/fan (\"v\", ?now); if ?now != ?x; "
                        + "put a/fan (\"v\", ?x); end")
                .sample(15_000, "a/x", 7, "")
                .fault("at: 14s, do: jam, target: device a/fan, for: 26s")
                .fault("at: 24s, do: kill, target: " + victim + ", for: 2s")
                .play(50);

        assertThat(played.lines("a/fan", DeviceLine.Event.ACT))
                .map(DeviceLine::atUs)
                .anyMatch(atUs -> atUs > 40_000_000 && atUs < 50_000_000);
    }

    @Test
    void twoRulesThatFightSlowlyAreThrottled(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .wireDelayMs(300)
                .actuators("a/fan")
                .rules("rule on; when; rd a/fan (\"v\", 0); do; put a/fan (\"v\", 1); end")
                .rules("rule off; when; rd a/fan (\"v\", 1); do; put a/fan (\"v\", 0); end");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(290_000);

        assertThat(stage.playUnjudged(300).commits("on")).hasSizeGreaterThan(32);
        assertThat(alarms.join()).as("the alarms after five minutes").anyMatch(alarm -> alarm.startsWith("throttled"));
    }

    @Test
    void aLastingMatchOfASlowedRuleIsOnRecordWithinTwoMinutes(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .path(3, 0)
                .allowanceUa(0.1)
                .device("a/x", "sensor", "0")
                .rules(VENT + "end");
        for (int read = 1; read <= 300; read++) {
            stage.request(2_500L * read, "read-" + read, 2_000, "none a/x (\"v\", 5)");
        }

        Played played = stage.sample(800_000, "a/x", 1, "")
                .sample(810_000, "a/x", 0, "")
                .sample(820_000, "a/x", 1, "")
                .playUnjudged(940);

        assertThat(played.attempts("vent"))
                .map(Attempt::decidedUs)
                .as("a record of the last match")
                .anyMatch(atUs -> atUs > 820_000_000);
    }
}
