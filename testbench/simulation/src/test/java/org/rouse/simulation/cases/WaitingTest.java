package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** A transaction that waits for a missing tuple must cost others nothing. Seeds of the soak showed each of these. */
class WaitingTest {
    private final Stage stage;

    WaitingTest(@TempDir Path folder) {
        stage = new Stage(folder);
    }

    @Test
    void aStuckSafetyRuleLetsOthersUseItsDevices() {
        Played played = stage.device("a/alarm", "sensor", "0")
                .path(3, 0.2)
                .actuators("a/fan", "a/damper", "a/valve")
                .rules("""
                        bag b/tokens
                        rule stuck
                          priority safety
                          deadline 25s
                        when
                          rd a/alarm ("v", 1)
                        do
                          put a/fan ("v", 9)
                          get b/tokens ("t")
                        end""")
                .sample(100, "a/alarm", 1, "")
                .request(2_000, "other", 5_000, "put a/fan (\"v\", 1); put a/damper (\"v\", 1); put a/valve (\"v\", 1)")
                .play(8);

        assertThat(played.result("other").committed()).isTrue();
        assertThat(played.lines("a/damper", DeviceLine.Event.LOCK)).hasSize(1);
    }

    @Test
    void aSafetyRequestGoesAheadOfOrdinaryWorkOnceItsTupleHasCome() {
        awaitPermits("a/permits", 6);
    }

    @Test
    void aSafetyRequestWhoseTupleIsInAnotherBuildingGoesAheadOfOrdinaryWork() {
        awaitPermits("b/permits", 12);
    }

    @Test
    void aSafetyRequestWhoseBagHasChangedManyTimesWithoutBringingItsTupleStillGoesAhead() {
        for (long atMs = 1_000; atMs < 62_000; atMs += 50) {
            stage.request(atMs, "other" + atMs, Priority.NORMAL, "put a/permits (2)");
        }
        awaitPermits("a/permits", 12);
    }

    @Test
    void aSafetyRequestGetsATupleBeforeOneThatHasWaitedLonger() {
        stage.rules("bag a/permits").actuators("a/fan");
        stage.request(1_000, "early", Priority.NORMAL, "get a/permits (1)");
        stage.request(1_100, "urgent", Priority.SAFETY, "get a/permits (1); put a/fan (\"v\", 1)");
        for (long atMs = 1_200; atMs <= 2_000; atMs += 100) {
            stage.request(atMs, "k" + atMs, Priority.NORMAL, "put a/permits (" + (atMs == 2_000 ? 1 : 2) + ")");
        }

        assertThat(stage.play(8).result("urgent").committed()).isTrue();
    }

    private void awaitPermits(String bag, int count) {
        stage.rules("bag a/log\nbag " + bag)
                .path(2, 0.1)
                .actuators("a/fan")
                .path(6, 0.2)
                .actuators("a/far-1", "a/far-2", "a/far-3");
        for (long atMs = 1_000; atMs < 2_000 + 5_000L * count; atMs += 40) {
            stage.request(atMs, "k" + atMs, Priority.NORMAL, "put a/fan (\"v\", 0)");
        }
        List<Long> permitsMs = LongStream.range(0, count)
                .mapToObj(turn -> 3_000 + 5_000 * turn)
                .toList();
        for (long atMs : permitsMs) {
            String lines = "put a/log (1); get " + bag + " (1); put a/fan (\"v\", 1); put a/far-* (\"v\", 1)";
            stage.request(atMs - 500, "urgent" + atMs, Priority.SAFETY, lines);
            stage.request(atMs, "permit" + atMs, Priority.NORMAL, "put " + bag + " (1)");
        }
        Played played = stage.play(8 + 5L * count);

        assertThat(permitsMs)
                .as("the permits that are taken within 1.5 s")
                .allMatch(atMs -> played.result("urgent" + atMs).committed()
                        && played.result("urgent" + atMs).decidedUs() < (atMs + 1_500) * 1_000);
    }

    @Test
    void aLateLineThatCannotBeRehearsedWakesTheDevicesOnce() {
        Played played = stage.actuators("a/fan")
                .rules("bag b/tokens holds (\"t\")\nbag c/tokens holds (\"t\")")
                .request(1_000, "stuck", 10_000, """
                        put a/fan ("v", 1)
                        get b/tokens ("t")
                        put b/tokens ("t")
                        get c/tokens ("t")
                        put c/tokens ("t")
                        get b/tokens ("missing")
                        put b/tokens ("missing")""")
                .play(12);

        assertThat(played.result("stuck").reason()).isEqualTo("nok");
        assertThat(played.lines("a/fan", DeviceLine.Event.LOCK)).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void choicesThatCannotSupplyTheMissingTupleAreNotSearched() {
        String many =
                IntStream.range(0, 900).mapToObj(n -> "(\"v\", " + n + ")").collect(Collectors.joining(", "));
        Played played = stage.actuators("a/fan")
                .rules("bag a/many holds " + many + "\nbag b/tokens")
                .request(1_000, "stuck", 200, "get a/many (\"v\", ?n); put a/fan (\"v\", ?n); get b/tokens (\"t\")")
                .request(2_000, "later", 1_000, "put a/fan (\"v\", 1)")
                .play(3);

        assertThat(played.result("stuck").reason()).isEqualTo("nok");
        assertThat(played.result("later").ops().get(0).number())
                .as("the fan's part number, which grows with each round that binds it")
                .isLessThan(10);
    }

    /** An attempt lasts 5 s, so these samples end one at every half second around the point's release. */
    static Stream<Arguments> periodsAndTimes() {
        return Stream.of(5, 8, 13, 20)
                .flatMap(periodS -> IntStream.rangeClosed(5, 16).boxed().flatMap(halves -> Stream.of(20, 25)
                        .map(restartS -> Arguments.of(periodS, halves * 500, restartS))));
    }

    @ParameterizedTest
    @MethodSource("periodsAndTimes")
    void aRuleKeepsItsTurnAtAPromisedPointWhileItMeetsASleeper(int periodS, int sampleMs, int restartS) {
        Played played = hogsAndOther(periodS, false)
                .sample(sampleMs, "a/co2", 1, "")
                // The valve is no longer attentive, and its windows must be sought afresh.
                .fault("at: 18s, do: kill, target: device a/valve, for: 1s")
                .fault("at: " + restartS + "s, do: kill, target: gateway " + Stage.CELL + ", for: 1s")
                .request(10_000, "again", 5_000, "put a/pile (\"v\", 1)")
                .play(70);

        assertThat(played.commits("other").get(0).decidedUs())
                .isLessThanOrEqualTo(played.commits("hog-1").get(0).decidedUs());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 8, 13, 20})
    void aRuleThatSetsItselfOffGoesFirstOnlyWithItsOlderMatch(int periodS) {
        Played played =
                hogsAndOther(periodS, true).sample(3_000, "a/co2", 1, "").play(100);

        assertThat(played.commits("other").get(0).decidedUs())
                .isLessThanOrEqualTo(played.commits("hog-2").get(0).decidedUs());
    }

    @Test
    void aSafetyRuleThatFiresWithoutPauseLetsAClientAtItsPromisedPoint() {
        Played played = stage.actuators("a/fan", "a/valve", "a/lamp")
                .rules("""
                        rule hog
                          priority safety
                        when
                          none a/fan ("v", > 4)
                        do
                          put a/fan ("v", 8)
                        then
                          put a/valve ("v", 1)
                        then
                          put a/lamp ("v", 1)
                        then
                          put a/fan ("v", 3)
                        end""")
                .request(2_000, "mine", 1_500, "rd a/fan (\"v\", _)")
                .play(6);

        assertThat(played.result("mine").committed()).isTrue();
    }

    /** The one takes the token that the other comes for after its votes, and is chained behind it on the fan. */
    @Test
    void twoRulesThatEachWaitForTheOtherGetThroughWhenTheirLeadersClocksDiffer() {
        Played played = stage.device("a/alarm", "sensor", "0")
                .actuators("a/fan")
                .rules("""
                        bag b/tokens holds ("t")
                        rule borrower
                          priority safety
                        when
                          rd a/alarm ("v", 1)
                        do
                          put a/fan ("v", 1)
                          get b/tokens ("t")
                          put b/tokens ("t")
                        end
                        rule taker
                        when
                          rd a/alarm ("v", 1)
                          get b/tokens ("t")
                        do
                          put a/fan ("v", 1)
                        end""")
                .at(1_000, campus -> campus.jumpWallClock(requireNonNull(campus.leaderOf("a")), 86_400_000_000L))
                .sample(2_000, "a/alarm", 1, "")
                .play(6);

        assertThat(played.commits("taker")).singleElement().matches(commit -> commit.decidedUs() < 4_000_000);
    }

    /** Each of three hogs promises the fan after a shelf that dies at its decision. {@code inARow} has each set the next off. */
    private Stage hogsAndOther(int periodS, boolean inARow) {
        StringBuilder rules = new StringBuilder("""
                bag a/pile
                rule other
                when
                  rd a/co2 ("v", 1)
                do
                  put a/fan ("v", 9)
                  put a/valve ("v", 9)
                end
                """);
        for (int hog = 0; hog < 3; hog++) {
            rules.append("""
                    rule hog-%1$d
                      deadline 20s
                    when
                      get a/pile ("v", %1$d)
                    do
                      %2$s
                      put a/shelf-%1$d ("v", 1)
                    then
                      put a/fan ("v", 1)
                    end
                    """.formatted(hog, inARow ? "put a/pile (\"v\", " + (hog + 1) + ")" : ""));
            stage.actuators("a/shelf-" + hog)
                    .fault("when: decided hog-%1$d, do: kill, target: device a/shelf-%1$d".formatted(hog));
        }
        return stage.actuators("a/fan")
                .device("a/co2", "sensor", "0")
                .withoutWakeReceiver()
                .wakePeriodS(periodS)
                .actuators("a/valve")
                .rules(rules.toString())
                .request(2_000, "start", 5_000, "put a/pile (\"v\", 0)");
    }
}
