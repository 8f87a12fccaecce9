package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;

/** A {@code when for} match that ends without a firing is missed if it lasted its time in the room, and only then. */
class TimedMissTest {
    private static final String SMOKE = "rd a/smoke (\"v\", 1)";
    private static final String GATEWAY_DOWN = "at: 10s, do: kill, target: gateway a/gw, for: 75s";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rd a/mode (\"armed\")",
                "rd b/mode (\"armed\")",
                "rd a/busy (\"armed\")",
                "rd clock (\"hour\", in 0..23)",
                "rd a/hood (\"v\", 0)",
                "none a/pir (\"v\", _)",
                "or b/far (\"v\", 1)"
            })
    void aSecondLineThatHeldThroughoutHidesNoMatch(String line) {
        assertOutcome(smokeFor(20, SMOKE + "; " + line), 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd a/mode (\"armed\")", "rd b/mode (\"armed\")", "rd clock (\"hour\", in 0..23)"})
    void aSecondLineThatHeldThroughoutDoesNotMakeAShortMatchLong(String line) {
        assertOutcome(smokeFor(8, SMOKE + "; " + line), 0);
    }

    @ParameterizedTest
    @CsvSource({"25, 1", "35, 0", "50, 0"})
    void aLineThatCameToHoldMeanwhileCountsFromThen(int armedAtS, int missed) {
        Stage stage = smokeFor(20, SMOKE + "; rd a/mode (\"late\")")
                .request(armedAtS * 1000L, "arm", 5_000, "put a/mode (\"late\")");

        assertOutcome(stage, missed);
    }

    @Test
    void aMatchThatAnotherLineEndedAndAllowedAgainIsMissedOnce() {
        Stage stage = smokeFor(30, SMOKE + "; rd a/mode (\"armed\")")
                .request(35_000, "disarm", 5_000, "get a/mode (\"armed\")")
                .request(60_000, "arm", 5_000, "put a/mode (\"armed\")");

        assertOutcome(stage, 1);
    }

    @ParameterizedTest
    @CsvSource({"20, 1", "8, 0"})
    void aSensorOfAnotherBuildingIsJudgedByItsOwnTimes(int seconds, int missed) {
        Stage stage = rule("rd a/mode (\"armed\"); rd b/far (\"v\", 1)")
                .fault(GATEWAY_DOWN)
                .sample(20_000, "b/far", 1, "")
                .sample(20_000 + seconds * 1000L, "b/far", 0, "");

        assertOutcome(stage, missed);
    }

    @ParameterizedTest
    @CsvSource({"a/smoke, a/hood, 25, 1", "a/hood, a/smoke, 25, 1", "a/smoke, a/hood, 31, 0", "a/hood, a/smoke, 31, 0"})
    void aMatchThatPassesFromOneDetectorToTheNextIsTimedWhole(String first, String second, int secondAtS, int missed) {
        Stage stage = rule(SMOKE + "; or a/hood (\"v\", 1)")
                .fault("at: 10s, do: jam, target: device a/smoke, for: 45s")
                .fault("at: 10s, do: jam, target: device a/hood, for: 85s")
                .sample(20_000, first, 1, "")
                .sample(28_000, first, 0, "")
                .sample(secondAtS * 1000L, second, 1, "")
                .sample(secondAtS * 1000L + 8_000, second, 0, "");

        assertOutcome(stage, missed);
    }

    @Test
    void aLullThatBeginsWithAnEventsEndIsTimedFromThere() {
        Stage stage = rule("none a/pir (\"v\", _)")
                .sample(2_000, "a/pir", 1, "")
                .sample(17_000, "a/pir", 1, "")
                .sample(28_000, "a/pir", 1, "");
        CompletableFuture<List<String>> standing = stage.alarmsAt(38_000);

        assertThat(stage.play(39).attempts("purge")).isEmpty();
        assertThat(standing.join()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"50, 1", "35, 0"})
    void aLullThatBeginsWithAnEventsEndInAnOutageIsTimedFromThere(int nextMotionS, int missed) {
        Stage stage = rule("none a/pir (\"v\", _); rd a/smoke (\"v\", 1)")
                .fault(GATEWAY_DOWN)
                .sample(18_000, "a/pir", 1, "")
                .sample(20_000, "a/smoke", 1, "")
                .sample(nextMotionS * 1000L, "a/pir", 1, "")
                .sample(nextMotionS * 1000L + 2_000, "a/smoke", 0, "");

        assertOutcome(stage, missed);
    }

    @ParameterizedTest
    @ValueSource(strings = {SMOKE, SMOKE + "; rd a/mode (\"armed\")"})
    void aTimerThatWasRunningWhenAllCoordinatorsWentDownIsNotForgotten(String lines) {
        assertOutcome(acrossABlackout(lines, 25), 1);
    }

    @Test
    void ifOnlyTheDateSaysThatItWasShortAPersonIsTold() {
        Stage stage = acrossABlackout(SMOKE, 6);
        CompletableFuture<List<String>> texts = stage.alarmTextsAt(140_000, "missed");

        assertThat(stage.play(150).attempts("purge")).extracting(Played::story).containsExactly("may have missed []");
        assertThat(texts.join()).singleElement().asString().contains("may have missed");
    }

    @ParameterizedTest
    @CsvSource({"24, may have missed [a/smoke]", "40, may have missed []"})
    void aPowerCutBeforeOrAfterAShortMatchsEndInAnOutageMakesNoSureMiss(int cutAtS, String story) {
        Stage stage = acrossABlackout(SMOKE, 6)
                .fault("at: %ds, do: kill, target: device a/smoke, for: 18s".formatted(cutAtS));

        assertThat(stage.play(150).attempts("purge")).extracting(Played::story).containsExactly(story);
    }

    @Test
    void aDateThatWasBehindUntilAnOutageMakesNoSureMissOfAShortMatch() {
        Stage stage = acrossABlackout(SMOKE, 6);
        for (String name : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
            stage.at(10_000, campus -> campus.jumpWallClock(name, -60_000_000));
        }

        assertThat(stage.play(150).attempts("purge")).extracting(Played::story).containsExactly("may have missed []");
    }

    @ParameterizedTest
    @ValueSource(strings = {"safety", "manual", "normal", "comfort"})
    void aMissedMatchOfARuleWithAnAlarmLineRaisesAnAlarmAtAnyPriority(String priority) {
        String rule = "rule %1$s; priority %2$s; when for 1m; rd a/%1$s (\"v\", > 8); do; alarm \"too warm\"; end";
        Stage stage = new Stage(folder)
                .device("a/warm", "sensor", "4")
                .device("a/cold", "sensor", "4")
                .rules(rule.formatted("warm", priority))
                .rules(rule.formatted("cold", priority))
                .fault("at: 20s, do: kill, target: gateway a/gw, for: 120s")
                .sample(30_000, "a/warm", 15, "")
                .sample(30_000, "a/cold", 6, "")
                .sample(100_000, "a/warm", 5, "");
        CompletableFuture<List<String>> standing = stage.alarmsAt(190_000);

        assertThat(stage.play(200).attempts("warm")).extracting(Played::story).containsExactly("missed");
        assertThat(standing.join()).containsExactly("missed warm");
    }

    @Test
    void aReadingThatQueuedInAFrozenGatewayKeepsItsTime() {
        Stage stage = rule(SMOKE)
                .fault("at: 10s, do: pause, target: gateway a/gw, for: 40s")
                .sample(20_000, "a/smoke", 1, "")
                .sample(35_000, "a/smoke", 0, "");

        assertOutcome(stage, 1);
    }

    private Stage acrossABlackout(String lines, int seconds) {
        return rule(lines)
                .sample(20_000, "a/smoke", 1, "")
                .fault("at: 22s, do: kill, target: coordinators, for: 50s")
                .sample(20_000 + seconds * 1000L, "a/smoke", 0, "");
    }

    private Stage smokeFor(int seconds, String lines) {
        return rule(lines)
                .fault(GATEWAY_DOWN)
                .sample(20_000, "a/smoke", 1, "")
                .sample(20_000 + seconds * 1000L, "a/smoke", 0, "")
                .sample(60_000, "a/hood", "other", 1)
                .request(60_000, "unrelated", 5_000, "put a/busy (\"note\")");
    }

    private Stage rule(String lines) {
        return new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .device("b/far", "sensor", "0")
                .device("a/hood", "sensor", "0")
                .withSensor("a/hood", "other")
                .eventLasting("a/pir", 12)
                .actuators("a/fan")
                .rules("bag a/mode holds (\"armed\")\nbag b/mode holds (\"armed\")\nbag a/busy holds (\"armed\")")
                .rules("rule purge; priority safety; when for 10s; %s; do; put a/fan (\"v\", 1); end".formatted(lines));
    }

    private static void assertOutcome(Stage stage, int missed) {
        CompletableFuture<List<String>> standing = stage.alarmsAt(140_000);

        assertThat(stage.play(150).attempts("purge"))
                .extracting(Attempt::reason)
                .filteredOn("missed"::equals)
                .hasSize(missed);
        assertThat(standing.join()).isEqualTo(missed == 0 ? List.of() : List.of("missed purge"));
    }
}
