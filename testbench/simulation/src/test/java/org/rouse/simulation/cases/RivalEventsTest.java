package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;

/** A start and a stop of one pump take effect in their order, and a start that is stuck delays no stop. */
class RivalEventsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aStarvedLeaderStartsNoStopsRoundBeforeItsStarts(String startsIn) {
        assertPumpsStopUnderStarvation(startsIn, "");
    }

    @Test
    @KnownBug(name = "two-homes-reorder-two-buttons", failsWith = "the moves of pump")
    void twoButtonsKeepTheirOrderThoughOnesRuleMustRunInAnotherBuilding() {
        assertPumpsStopUnderStarvation("b", "put b/log (1);");
    }

    private void assertPumpsStopUnderStarvation(String startsIn, String more) {
        Stage stage = new Stage(folder).allowanceUa(6_000).rules("bag " + startsIn + "/log");
        for (int n = 0; n < 12; n++) {
            stage.eventLasting("a/stop-" + n, 600)
                    .eventLasting(startsIn + "/start-" + n, 600)
                    .actuators("a/pump-" + n);
            stage.rules(lines(("rule start-N; when; get " + startsIn + "/start-N ('v', _); do; put a/pump-N ('v', 1); "
                                    + more + " end; "
                                    + "rule stop-N; when; get a/stop-N ('v', _); do; put a/pump-N ('v', 0); end")
                            .replace("N", String.valueOf(n))))
                    .sample(11_000 + 40L * n, startsIn + "/start-" + n, 1, "")
                    .sample(12_000 + 40L * n, "a/stop-" + n, 1, "");
        }
        for (String node : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
            stage.at(10_000, campus -> campus.starve(node, 0.002, true))
                    .at(30_000, campus -> campus.starve(node, 0.002, false));
        }

        Played played = stage.play(80);

        for (int n = 0; n < 12; n++) {
            assertThat(played.moves("a/pump-" + n)).as("the moves of pump " + n).containsExactly(1L, 0L);
        }
    }

    @Test
    void bedsThatShareALampAreServedInTheirOrderAndSoon() {
        Stage stage = new Stage(folder).actuators("a/lamp");
        for (int bed = 1; bed <= 40; bed++) {
            stage.eventLasting("a/bed-" + bed, 60)
                    .rules(lines("rule call-" + bed + "; when; get a/bed-" + bed
                            + " ('v', ?n); do; put a/lamp ('v', ?n); end"))
                    .sample(5_000 + 20L * bed, "a/bed-" + bed, bed, "");
        }

        Played played = stage.play(30);

        assertThat(played.moves("a/lamp")).hasSize(40).isSorted();
        assertThat(played.commits("call-40")).singleElement().matches(last -> last.decidedUs() < 6_500_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 15})
    void twoButtonsKeepTheirOrderWhileThePumpIsAway(int awayS) {
        Played played = pump("a/start", "a/stop", "", "")
                .fault("at: 4s, do: jam, target: device a/pump, for: " + awayS + "s")
                .sample(5_000, "a/start", 1, "")
                .sample(8_000, "a/stop", 0, "")
                .play(60);

        assertThat(played.moves("a/pump")).containsExactly(1L, 0L);
    }

    /** Each rule finds its own button unreachable for a while, which must not count against it later. */
    @ParameterizedTest
    @CsvSource({
        "a/start, stop, leader a, 15100",
        "a/start, kill, leader a, 12000",
        "a/start, kill, gateway a/gw, 9000",
        "a/start, kill, gateway a/gw, 14000",
        "b/start, kill, leader b, 12000"
    })
    void aSecondStopDoesNotPassTheStartAfterAnOutage(String start, String fault, String target, int atMs) {
        Played played = pump(start, "a/stop", "", "")
                .eventLasting("b/start", 60)
                .fault("at: 4s, do: jam, target: device a/pump, for: 12600ms")
                .fault("at: " + atMs + "ms, do: " + fault + ", target: " + target + ", for: 5s")
                .sample(4_300, "a/stop", 0, "")
                .sample(5_500, start, 1, "")
                .sample(6_800, "a/stop", 0, "")
                .play(60);

        assertThat(played.moves("a/pump")).endsWith(1L, 0L);
    }

    @Test
    void twoButtonsKeepTheirOrderThoughAHoldHasKeptBoth() {
        Played played = devices()
                .rules(lines(
                        "rule stop; when; get a/stop ('v', 0); do; rd a/pump ('v', < 2); put a/pump ('v', 0); end"))
                .rules(lines(
                        "rule start; when; get a/start ('v', 1); do; rd a/pump ('v', < 2); put a/pump ('v', 1); end"))
                .request(3_000, "hold", MANUAL, lines("hold a/pump ('v', 5) for 9s"))
                .sample(4_300, "a/stop", 0, "")
                .sample(5_500, "a/start", 1, "")
                .sample(6_800, "a/stop", 0, "")
                .play(60);

        assertThat(played.moves("a/pump")).endsWith(1L, 0L);
    }

    @Test
    void aStopDoesNotWaitForASleeperThatOnlyAnotherButtonsRuleNeeds() {
        Played played = pump("a/start", "a/stop", "", "put a/sleeper ('v', 1);")
                .withoutWakeReceiver()
                .wakePeriodS(10)
                .actuators("a/sleeper")
                .fault("at: 12s, do: kill, target: device a/sleeper, for: 60s")
                .sample(22_000, "a/start", 1, "")
                .sample(23_000, "a/stop", 0, "")
                .play(60);

        assertThat(played.commits("stop")).singleElement().matches(stop -> stop.decidedUs() < 24_000_000);
    }

    @Test
    void pressesOfAPauseKeepTheirOrderWhicheverButtonJoinsFirst() {
        Stage stage = new Stage(folder).at(10_000, PausedTimersTest::pause).at(20_000, PausedTimersTest::resume);
        for (int n = 0; n < 6; n++) {
            stage.eventForGood("a/stop-" + n)
                    .eventForGood("a/start-" + n)
                    .actuators("a/pump-" + n)
                    .rules(lines(("rule start-N; when; get a/start-N ('v', _); do; put a/pump-N ('v', 1); end; "
                                    + "rule stop-N; when; get a/stop-N ('v', _); do; put a/pump-N ('v', 0); end")
                            .replace("N", String.valueOf(n))))
                    .sample(12_000 + 40L * n, "a/start-" + n, 1, "")
                    .sample(15_000 + 40L * n, "a/stop-" + n, 1, "");
        }

        // The check of snapshots does not know that lasting events outlive a pause.
        Played played = stage.playUnjudged(50);

        for (int n = 0; n < 6; n++) {
            assertThat(played.moves("a/pump-" + n)).as("the moves of pump " + n).endsWith(1L, 0L);
        }
    }

    @Test
    void anotherButtonsFailingRuleDelaysNothingAndIsNotSuperseded() {
        Played played = pump("a/start", "a/stop", "", "put a/lamp ('v', 1);")
                .fault("at: 2s, do: kill, target: device a/lamp, for: 30s")
                .sample(5_000, "a/start", 1, "")
                .sample(15_000, "a/stop", 0, "")
                .play(60);

        assertThat(played.commits("stop")).singleElement().matches(stop -> stop.decidedUs() < 16_000_000);
        assertThat(played.commits("start")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "deadline 25s;"})
    void aStopSupersedesAStartThatCannotReachItsLamp(String option) {
        Played played = pump("a/switch", "a/switch", option, "put a/lamp ('v', 1);")
                .fault("at: 2s, do: kill, target: device a/lamp, for: 30s")
                .sample(5_000, "a/switch", 1, "")
                .sample(5_300, "a/switch", 0, "")
                .play(60);

        assertThat(played.commits("stop")).singleElement().matches(stop -> stop.decidedUs() < 15_000_000);
        assertThat(stories(played, "start")).contains("superseded").doesNotContain("committed");
    }

    @Test
    void aStopWaitsForAStartThatCannotReachTheirPump() {
        Played played = pump("a/switch", "a/switch", "", "")
                .fault("at: 2s, do: jam, target: device a/pump, for: 20s")
                .sample(5_000, "a/switch", 1, "")
                .sample(5_300, "a/switch", 0, "")
                .play(60);

        assertThat(played.moves("a/pump")).containsExactly(1L, 0L);
    }

    @Test
    void aSupersededSafetyEventCallsAPerson() {
        Stage stage = devices()
                .rules(lines("rule start; priority safety; keep early events; when; get a/switch ('v', 1);"
                        + " rd a/permit ('v', 1); do; hold a/pump ('v', 1) as duty; end"))
                .rules(lines("rule stop; priority safety; when; get a/switch ('v', 0); do;"
                        + " hold a/pump ('v', 0) as duty; end"))
                .sample(5_000, "a/switch", 1, "")
                .sample(7_000, "a/switch", 0, "");
        var alarms = stage.alarmsAt(15_000);

        stage.play(20);

        assertThat(alarms.join()).contains("missed start");
    }

    @Test
    void anOvertakenStartIsLeftOnlyToTheRuleThatIsNoRival() {
        Played played = permitted("")
                .rules(lines("rule note; when; get a/switch ('v', 1); do; put a/lamp ('v', 1); end"))
                .fault("at: 2s, do: kill, target: device a/lamp, for: 25s")
                .play(60);

        assertThat(stories(played, "start")).containsExactly("superseded");
        assertThat(played.moves("a/lamp")).containsExactly(1L);
    }

    @Test
    void aStartThatCountsInAnotherBuildingIsSupersededToo() {
        Played played = permitted("get b/starts ('n', ?n); put b/starts ('n', ?n + 1);")
                .actuators("b/lamp")
                .rules(lines("bag b/starts holds ('n', 0)"))
                .play(30);

        assertThat(stories(played, "start")).containsExactly("superseded");
    }

    /** The start lacks its permit until after the stop. */
    private Stage permitted(String more) {
        return devices()
                .rules(lines("rule start; when; get a/switch ('v', 1); rd a/permit ('v', 1); do; put a/pump ('v', 1); "
                        + more + " end"))
                .rules(lines("rule stop; when; get a/switch ('v', 0); do; put a/pump ('v', 0); end"))
                .sample(5_000, "a/switch", 1, "")
                .sample(12_000, "a/switch", 0, "")
                .sample(16_000, "a/permit", 1, "");
    }

    private Stage pump(String start, String stop, String option, String more) {
        return devices()
                .rules(lines("rule stop; when; get " + stop + " ('v', 0); do; put a/pump ('v', 0); end"))
                .rules(lines("rule start; " + option + " when; get " + start + " ('v', 1); do; put a/pump ('v', 1); "
                        + more + " end"));
    }

    private Stage devices() {
        return new Stage(folder)
                .eventLasting("a/switch", 60)
                .eventLasting("a/stop", 60)
                .eventLasting("a/start", 60)
                .device("a/permit", "sensor", "0")
                .actuators("a/pump", "a/lamp");
    }

    private static List<String> stories(Played played, String rule) {
        return played.attempts(rule).stream().map(Played::story).toList();
    }
}
