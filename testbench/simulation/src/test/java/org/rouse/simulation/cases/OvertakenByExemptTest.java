package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RunRecord;
import org.rouse.verification.Verifier;

/** A pump's start waits for a lamp's vote, and meanwhile an exempt rule shuts the pump's valve. */
class OvertakenByExemptTest {
    /** What each hundred seeds also do to the pump, in the first stage. */
    private static final List<String> BESIDE_THE_START = List.of(
            "",
            "get a/pump ('press', _); ",
            "put a/pump ('mode', 2); get a/pump ('starts', ?n); put a/pump ('starts', ?n + 1); ",
            "hold a/pump ('mode', 2); ");

    @TempDir
    Path folder;

    @Test
    void aStartWithinOneBuildingIsRefused() {
        assertThePumpStaysOff(stage("a", "a/lamp"));
    }

    @Test
    void aStartThatWaitsForAnotherBuildingIsRefused() {
        assertThePumpStaysOff(stage("a", "b/lamp"));
    }

    @Test
    void aStartThatIsPromisedToAnotherBuildingIsRefused() {
        assertThePumpStaysOff(stage("b", "b/lamp"));
    }

    @Test
    void aStartWhoseHomeHearsOfTheBreachLateIsRefused() {
        Stage stage = stage("b", "b/lamp");
        delayWordToTheHome(stage, 3_400, 2_000);
        var alarms = stage.alarmTextsAt(6_500, "withheld");
        var later = stage.alarmTextsAt(12_000, "withheld");

        assertThePumpStaysOff(stage);
        assertThat(alarms.join())
                .singleElement()
                .asString()
                .startsWith("a/pump: ")
                .contains("dead-head");
        assertThat(later.join()).isEqualTo(alarms.join());
    }

    @Test
    void aNewLeaderWithholdsTheStartToo() {
        Stage stage = stage("b", "b/lamp");
        delayWordToTheHome(stage, 3_400, 2_000);
        stage.at(3_800, campus -> campus.network()
                .meddle((from, mailbox) ->
                        List.of(from.startsWith("coordinator") && mailbox.startsWith("shard/") ? 2_000_000L : 0L)));
        stage.fault("at: 4000ms, do: kill, target: leader a, for: 3s");
        var alarms = stage.alarmTextsAt(14_000, "withheld");

        assertThePumpStaysOff(stage);
        assertThat(alarms.join()).hasSize(1);
    }

    @Test
    void aWithheldStartHoldsUpTheStageAfterIt() {
        Stage stage = stage("b", "b/lamp", "put a/pump ('v', 80); put b/lamp ('v', 1); then; put a/sign ('v', 1)");
        delayWordToTheHome(stage, 3_400, 2_000);

        Played played = assertThePumpStaysOff(stage);

        assertThat(played.moves("b/lamp")).containsExactly(1L);
        assertThat(played.moves("a/sign")).isEmpty();
    }

    @Test
    void aWithheldStageGoesAheadOnceItIsSafe() {
        // The lamp is also read, so it does not stay locked, and the stage waits for its vote.
        String actions = "rd b/lamp ('v', 0); put a/sign ('v', 1); then; put a/pump ('v', 80); put b/lamp ('v', 1)";
        Stage stage = plant("b", "b/lamp", actions)
                .sample(3_000, "b/switch", 1, "")
                .fault("when: decided start, do: jam, target: device b/lamp, for: 1500ms")
                .sample(3_700, "a/leak", 1, "")
                .request(12_000, "reopen", SAFETY, lines("put a/valve ('v', 50)"));
        delayWordToTheHome(stage, 3_600, 2_000);
        var alarms = stage.alarmTextsAt(9_000, "withheld");

        Played played = stage.play(30);

        assertThat(alarms.join()).singleElement().asString().contains("a/pump", "dead-head");
        assertThat(played.record().extras(RecordLine.Withheld.class)).hasSize(1);
        assertThat(played.lines("a/pump", DeviceLine.Event.ACT))
                .singleElement()
                .matches(start -> start.atUs() > 12_000_000);
    }

    @Test
    void anEventOfAWithheldPartIsNotTakenAgain() {
        String take = "get a/pump ('press', ?n); put b/log ('v', ?n)";
        Stage stage = stage("b", "b/lamp", take + "; put a/pump ('v', 80); put b/lamp ('v', 1)")
                .withEvent("a/pump", "press")
                .rules("bag b/log")
                .sample(2_000, "a/pump", "press", 7)
                .request(12_000, "again", NORMAL, lines(take));
        delayWordToTheHome(stage, 3_400, 2_000);
        stage.at(8_000, campus -> campus.network().meddle((from, mailbox) -> List.of(0L)));

        Played played = stage.play(25);

        assertThat(played.record().extras(RecordLine.Withheld.class)).hasSize(1);
        assertThat(played.valuesIn("b/log")).as("the copies of one event").containsExactly(7L);
        assertThat(played.moves("a/pump")).isEmpty();
    }

    @Test
    void aSlotThatIsSetBesideAWithheldStartHasItsNewValueAtOnce() {
        String count = "get a/pump ('starts', ?n); put a/pump ('starts', ?n + 1)";
        Stage stage = stage("b", "b/lamp", "put a/pump ('v', 80); " + count + "; put b/lamp ('v', 1)")
                .withPoint("a/pump", "starts", "slot")
                .request(12_000, "read", NORMAL, lines("rd a/pump ('starts', 1)"));
        delayWordToTheHome(stage, 3_400, 2_000);

        assertThat(assertThePumpStaysOff(stage).result("read").committed()).isTrue();
    }

    @Test
    void allThatWasWithheldIsCarriedOutOnceItIsSafe() {
        String mode = "put a/pump ('mode', 2); hold a/pump ('mode', 3); release a/pump ('lamp')";
        Stage stage = stage(
                        "b", "b/lamp", mode + "; put a/pump ('v', 80); put b/lamp ('v', 1); then; put a/sign ('v', 1)")
                .withPoint("a/pump", "mode", "actuator")
                .withPoint("a/pump", "lamp", "actuator")
                .request(12_000, "reopen", SAFETY, lines("put a/valve ('v', 50)"));
        delayWordToTheHome(stage, 3_400, 2_000);
        var holds = stage.holdsAt(24_000, "a/pump");

        Played played = stage.play(25);

        assertThat(played.moves("a/pump")).containsExactly(80L);
        assertThat(played.lines("a/pump", DeviceLine.Event.ACT)).allMatch(act -> act.atUs() > 12_000_000);
        assertThat(played.moves("a/sign")).containsExactly(1L);
        assertThat(holds.join()).isEqualTo(1);
    }

    @Test
    void aStopReplacesAWithheldStart() {
        Stage stage = stage("b", "b/lamp")
                .request(8_000, "stop", SAFETY, lines("put a/pump ('v', 0)"))
                .request(12_000, "reopen", SAFETY, lines("put a/valve ('v', 50)"));
        delayWordToTheHome(stage, 3_400, 2_000);

        Played played = stage.play(25);

        assertThat(played.record().extras(RecordLine.Withheld.class)).hasSize(1);
        assertThat(played.moves("a/pump")).doesNotContain(80L);
    }

    @Test
    void aStartBesideAnEventFollowsAtOnceIfNothingOvertakesIt() {
        Played played = plant("b", "b/lamp", "get a/pump ('press', _); put a/pump ('v', 80); put b/lamp ('v', 1)")
                .withEvent("a/pump", "press")
                .sample(2_000, "a/pump", "press", 7)
                .sample(3_000, "b/switch", 1, "")
                .play(15);

        assertThat(played.lines("a/pump", DeviceLine.Event.ACT))
                .singleElement()
                .matches(start -> start.atUs() < 4_000_000);
    }

    @Test
    void theChecksAcceptAWithheldPartOnlyWithItsCauseAndItsAlarm() {
        Stage stage = stage("b", "b/lamp");
        delayWordToTheHome(stage, 3_400, 2_000);
        Played played = stage.play(15);

        assertThat(violationsWithout(played, RecordLine.Withheld.class::isInstance))
                .contains("never applied");
        assertThat(violationsWithout(played, line -> line instanceof Attempt attempt && "shut".equals(attempt.rule())))
                .contains("withheld for no exempt rule");
        assertThat(violationsWithout(
                        played,
                        line -> line instanceof RecordLine.Bag bag && bag.bag().equals("a/:alarms"),
                        new RecordLine.Bag("a/:alarms", List.of())))
                .contains("withheld, and no alarm says so");
    }

    @Test
    void anExemptCommitThatComesAfterwardsIsNoCause() {
        Stage stage = stage("b", "b/lamp").sample(11_000, "a/leak", 0, "").sample(12_000, "a/leak", 1, "");
        delayWordToTheHome(stage, 3_400, 2_000);
        Played played = stage.play(15);

        assertThat(played.commits("shut")).hasSize(2);
        assertThat(violationsWithout(played, played.commits("shut").get(0)::equals))
                .contains("withheld for no exempt rule");
    }

    @Test
    void aPartThatActedCannotPassForWithheld() {
        Played played = plant("b", "b/lamp", "put a/pump ('v', 80); put b/lamp ('v', 1)")
                .sample(3_000, "b/switch", 1, "")
                .sample(5_000, "a/leak", 1, "")
                .play(15);
        RunRecord whole = played.record();
        List<RecordLine> extras = new ArrayList<>(whole.extras());
        extras.add(new RecordLine.Withheld(played.commits("start").get(0).txn(), "a/pump"));
        RunRecord forged = new RunRecord(
                whole.run(),
                whole.uncertaintyUs(),
                whole.devices(),
                whole.transactions(),
                whole.answers(),
                whole.bags(),
                whole.energy(),
                whole.faults(),
                extras);

        assertThat(Verifier.verify(played.scenario(), forged).violations().toString())
                .contains("a/pump changed for a commit that gave it no part");
    }

    private static String violationsWithout(Played played, Predicate<RecordLine> gone, RecordLine.Bag... added) {
        RunRecord whole = played.record();
        RunRecord rest = new RunRecord(
                whole.run(),
                whole.uncertaintyUs(),
                whole.devices(),
                whole.transactions().stream().filter(gone.negate()).toList(),
                whole.answers(),
                Stream.concat(whole.bags().stream().filter(gone.negate()), Stream.of(added))
                        .toList(),
                whole.energy(),
                whole.faults(),
                whole.extras().stream().filter(gone.negate()).toList());
        return Verifier.verify(played.scenario(), rest).violations().toString();
    }

    /** {@code -Drouse.overtaken.seeds=N} runs more. */
    @Test
    void everyCheckHoldsWheneverTheLeakAndTheFaultsCome() {
        int withheld = 0;
        for (int seed = 0; seed < Integer.getInteger("rouse.overtaken.seeds", 16); seed++) {
            withheld += withheldInRace(seed) + withheldInRace(100 * (1 + seed % 3) + seed / 3);
        }
        assertThat(withheld).isPositive();
    }

    /** The participant's leaders once took the home's wait for a slow link of their own, and none led for long enough to date the stage. */
    @Test
    void aTimedStageIsAppliedThoughItsHomeHearsEverythingSecondsLate() {
        withheldInRace(53);
    }

    @Test
    void aStageInTwoBuildingsGoesAheadThoughItsHomeHearsEverythingTwoSecondsLate() {
        withheldInRace(84);
    }

    private int withheldInRace(int seed) {
        Random random = new Random(seed * 7919L);
        String pump = List.of("put a/pump ('v', 80)", "hold a/pump ('v', 80)", "hold a/pump ('v', 80) for 5s")
                .get(random.nextInt(3));
        String start = List.of(
                        "%s",
                        "%s; then; put a/sign ('v', 1)", "put a/sign ('v', 1); %s", "put a/sign ('v', 1); then; %s")
                .get(random.nextInt(4))
                .formatted(pump + "; put b/lamp ('v', 1)");
        int leakMs = 3_000 + random.nextInt(1_200);
        Stage stage = plant("b", "b/lamp", BESIDE_THE_START.get(seed / 100 % BESIDE_THE_START.size()) + start)
                .withEvent("a/pump", "press")
                .withPoint("a/pump", "starts", "slot")
                .withPoint("a/pump", "mode", "actuator")
                .fault((start.contains("then; " + pump) ? "when: decided start" : "at: 2900ms")
                        + ", do: jam, target: device b/lamp, for: 1500ms")
                .sample(3_000, "b/switch", 1, "")
                .sample(leakMs, "a/leak", 1, "")
                .request(4_000 + random.nextInt(8_000), "reopen", SAFETY, lines("put a/valve ('v', 50)"));
        if (seed >= 100) {
            stage.sample(2_000, "a/pump", "press", 7)
                    .request(4_000 + random.nextInt(8_000), "take", NORMAL, lines("get a/pump ('press', _)"));
        }
        delayWordToTheHome(stage, leakMs - random.nextInt(200), random.nextInt(3_000));
        if (random.nextBoolean()) {
            stage.fault("at: %dms, do: kill, target: leader %s, for: 3s"
                    .formatted(leakMs + random.nextInt(2_000), random.nextInt(4) == 0 ? "b" : "a"));
        }

        Played played = stage.playUnjudged(45);

        assertThat(Verifier.verify(played.scenario(), played.record()).violations())
                .as("seed %d", seed)
                .isEmpty();
        return played.record().extras(RecordLine.Withheld.class).size();
    }

    private static void delayWordToTheHome(Stage stage, long fromMs, long byMs) {
        stage.at(fromMs, campus -> campus.network()
                .meddle((from, mailbox) ->
                        List.of(from.startsWith("coordinator") && mailbox.equals("shard/b") ? byMs * 1000 : 0L)));
    }

    private static Played assertThePumpStaysOff(Stage stage) {
        Played played = stage.play(15);

        assertThat(played.moves("a/valve")).containsExactly(50L, 0L);
        assertThat(played.moves("a/pump")).isEmpty();
        return played;
    }

    private Stage stage(String home, String lamp) {
        return stage(home, lamp, "put a/pump ('v', 80); put " + lamp + " ('v', 1)");
    }

    private Stage stage(String home, String lamp, String start) {
        return plant(home, lamp, start)
                .fault("at: 2900ms, do: jam, target: device " + lamp + ", for: 1500ms")
                .sample(3_000, home + "/switch", 1, "")
                .sample(3_500, "a/leak", 1, "");
    }

    private Stage plant(String home, String lamp, String start) {
        return new Stage(folder)
                .device("a/leak", "sensor", "0")
                .device(home + "/switch", "sensor", "0")
                .actuators("a/pump", "a/valve", lamp, "a/sign")
                .rules(lines("never dead-head; a/pump ('v', > 0); a/valve ('v', < 10); exempt shut; end"))
                .rules(lines("rule shut; priority safety; when; rd a/leak ('v', 1); do; put a/valve ('v', 0); end"))
                .rules(lines("rule start; when; rd " + home + "/switch ('v', 1); do; " + start + "; end"))
                .request(500, "open", NORMAL, lines("put a/valve ('v', 50)"));
    }
}
