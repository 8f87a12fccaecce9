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
import org.rouse.rules.Priority;

/** A match that has fired, and that only the last reading of a detector which nobody hears keeps up. */
class DeadDetectorTest {
    private static final String REPEAT = "may be a repeat [a/smoke-1]";
    private static final String MAY_HAVE_MISSED = "may have missed [a/smoke-1]";

    @TempDir
    Path folder;

    /** At 45 s nobody has noticed the first detector's death, and by 300 s its health says so. */
    @ParameterizedTest
    @CsvSource({"when, 300, 300", "when for 10s, 300, 310", "when, 45, 50", "when for 10s, 45, 55"})
    void aSafetyRuleFiresForALiveDetectorAndNamesTheDeadOne(String when, int fireS, int dueS) {
        Played played = assertStory(secondFire("safety", when, fireS), "committed", REPEAT);

        assertThat(played.commits("smoke").get(1).decidedUs() / 1e6).isBetween(dueS - 0.1, dueS + 1.0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"when", "when for 30s"})
    void anotherRuleDoesNotFireButMayHaveMissedAMatch(String when) {
        assertStory(secondFire("normal", when, 300), "committed", MAY_HAVE_MISSED);
    }

    @Test
    void aSecondFireThatCameAndWentWithoutAGatewayCallsAPerson() {
        Stage stage = secondFire("safety", "when", 240)
                .fault("at: 200s, do: kill, target: gateway a/gw, for: 100s")
                .sample(260_000, "a/smoke-2", 0, "");
        CompletableFuture<List<String>> texts = stage.alarmTextsAt(395_000, "missed");

        assertStory(stage, "committed", MAY_HAVE_MISSED);
        assertThat(texts.join()).singleElement().asString().contains("may have missed", "a/smoke-1");
    }

    @ParameterizedTest
    @CsvSource({
        "safety, 280, " + REPEAT,
        "safety, 320, " + REPEAT,
        "normal, 305, " + MAY_HAVE_MISSED,
        "normal, 330, " + MAY_HAVE_MISSED
    })
    void aNewLeaderNeitherLosesNorDoublesTheSecondFire(String priority, int failoverS, String second) {
        Stage stage =
                secondFire(priority, "when", 300).fault("at: " + failoverS + "s, do: kill, target: leader a, for: 5s");

        assertStory(stage, "committed", second);
    }

    @Test
    void eachLaterFireBehindTheDeadDetectorFiresToo() {
        Stage stage = secondFire("safety", "when", 200)
                .sample(220_000, "a/smoke-2", 0, "")
                .sample(300_000, "a/smoke-2", 1, "");

        assertStory(stage, "committed", REPEAT, REPEAT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"safety", "normal"})
    void aDetectorThatJoinedInWhileTheFirstAnsweredBeginsNoMatchEvenForANewLeader(String priority) {
        assertStory(
                secondFire(priority, "when", 20).fault("at: 100s, do: kill, target: leader a, for: 5s"), "committed");
    }

    @Test
    void aDetectorThatJoinsInOnceTheFirstIsHeardAgainBeginsNoMatch() {
        Stage stage = firstFire("safety", "when")
                .fault("at: 40s, do: jam, target: device a/smoke-1, for: 200s")
                .sample(320_000, "a/smoke-2", 1, "");

        assertStory(stage, "committed");
    }

    @ParameterizedTest
    @CsvSource({"safety, 1, " + REPEAT, "normal, 1, " + MAY_HAVE_MISSED, "safety, 0,", "normal, 0,"})
    void aDetectorThatWasWithoutPowerMaySeeAnotherFireIfItStillFits(String priority, int smoke, String second) {
        Stage stage = firstFire(priority, "when")
                .fault("at: 40s, do: kill, target: device a/smoke-1, for: 30s")
                .sample(50_000, "a/smoke-1", 0, "")
                .sample(60_000, "a/smoke-1", smoke, "");

        assertStory(stage, second == null ? new String[] {"committed"} : new String[] {"committed", second});
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 20})
    void aDetectorThatWasSilentInAShortJamIsHeardBeforeItsHeartbeatIsDue(int jamS) {
        Stage stage = firstFire("safety", "when")
                .fault("at: 12s, do: jam, target: device a/smoke-1, for: " + jamS + "s")
                .request(13_000, "read", Priority.NORMAL, "rd a/smoke-1 (\"v\", 1)")
                .sample((22 + jamS) * 1000L, "a/smoke-2", 1, "");

        assertStory(stage, "committed");
    }

    @ParameterizedTest
    @CsvSource({"comfort, when for 10s, 33", "normal, when, 32", "normal, when, 200"})
    void aCommitAfterABreakThatADeadDetectorMayHaveFilledSaysSo(String priority, String when, int againS) {
        Stage stage = firstFire(priority, when)
                .fault("at: 15s, do: kill, target: device a/smoke-2")
                .sample(25_000, "a/smoke-2", 1, "")
                .sample(30_000, "a/smoke-1", 0, "")
                .sample(againS * 1000L, "a/smoke-1", 1, "");

        assertStory(stage, "committed", "may be a repeat [a/smoke-2]");
    }

    @Test
    void aBreakThatTheOtherDetectorConfirmsInItsWindowLeavesNoDoubt() {
        Stage stage =
                firstFire("normal", "when").sample(30_000, "a/smoke-1", 0, "").sample(37_000, "a/smoke-1", 1, "");

        assertStory(stage, "committed", "committed");
    }

    @Test
    void aGatewayDoesNotVouchForADetectorThatDiedWhileItWasMeantToListen() {
        Stage stage = new Stage(folder)
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/damper")
                .withoutWakeReceiver()
                .allowanceUa(600)
                .device("a/smoke-1", "sensor", "0")
                .rules("rule smoke; when; rd any a/smoke-* (\"v\", 1); do; put a/damper (\"v\", 1); end")
                .sample(12_000, "a/smoke-1", 1, "")
                .sample(18_000, "a/smoke-1", 0, "")
                .sample(24_000, "a/smoke-1", 1, "")
                .fault("at: 26s, do: kill, target: device a/smoke-1")
                .sample(36_000, "a/smoke-2", 1, "");

        assertStory(stage, "committed", "committed", MAY_HAVE_MISSED);
    }

    @Test
    void lateMatchesThatAWipedDetectorMayHaveJoinedAreNoSureMisses() {
        Stage stage = firstFire("normal", "when")
                .fault("at: 8s, do: jam, target: device a/smoke-1, for: 42s")
                .fault("at: 8s, do: jam, target: device a/smoke-2, for: 54s")
                .fault("at: 32s, do: wipe, target: device a/smoke-1")
                .sample(18_000, "a/smoke-2", 1, "")
                .sample(24_000, "a/smoke-2", 0, "")
                .sample(30_000, "a/smoke-2", 1, "")
                .sample(36_000, "a/smoke-2", 0, "")
                .sample(42_000, "a/smoke-1", 0, "");

        assertStory(stage, MAY_HAVE_MISSED, MAY_HAVE_MISSED);
    }

    @Test
    void aPowerCutBeginsNoMatchIfAnotherDetectorWatchedThroughIt() {
        Stage stage = firstFire("safety", "when")
                .sample(20_000, "a/smoke-2", 1, "")
                .fault("at: 40s, do: kill, target: device a/smoke-1, for: 30s");

        assertStory(stage, "committed");
    }

    @Test
    void aLoneSensorsPowerCutIsNotForgottenByTheLeaderThatOwesItsFiring() {
        Stage stage = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .actuators("a/damper")
                .rules(
                        "rule smoke; priority safety; at most every 2m; when; rd a/smoke-1 (\"v\", 1); do; put a/damper (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .fault("at: 40s, do: kill, target: device a/smoke-1, for: 10s")
                .fault("at: 70s, do: kill, target: leader a, for: 5s");

        assertStory(stage, "committed", REPEAT);
    }

    @Test
    void aMatchThatWasNeverTriedBeforeItsSensorsPowerCutMayBeAnotherThanTheOneThatFires() {
        Stage stage = firstFire("safety", "when")
                .fault("at: 5s, do: jam, target: device a/smoke-1, for: 60s")
                .fault("at: 20s, do: kill, target: device a/smoke-1, for: 30s");

        assertStory(stage, "committed", MAY_HAVE_MISSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_020, 10_400, 10_900, 11_200})
    void aDetectorThatJoinsInJustAfterALiveOneBeginsNoMatch(int secondMs) {
        assertStory(firstFire("safety", "when").sample(secondMs, "a/smoke-2", 1, ""), "committed");
    }

    @ParameterizedTest
    @CsvSource({
        "safety, 10400, " + REPEAT,
        "safety, 10900, " + REPEAT,
        "safety, 11200, " + REPEAT,
        "normal, 10400, " + MAY_HAVE_MISSED,
        "normal, 10900, " + MAY_HAVE_MISSED
    })
    void aDetectorThatWasHeardJustBeforeItDiedHidesNoFire(String priority, int secondMs, String second) {
        Played played = firstFire(priority, "when")
                .fault("at: 10300ms, do: kill, target: device a/smoke-1")
                .sample(secondMs, "a/smoke-2", 1, "")
                .play(400);

        assertThat(played.commits("smoke").get(0).decidedUs()).isLessThan(10_300_000);
        assertThat(played.attempts("smoke").stream().skip(1).map(Played::story))
                .as("the records after the first firing")
                .containsExactly(second);
    }

    private static Played assertStory(Stage stage, String... attempts) {
        Played played = stage.play(400);
        assertThat(played.attempts("smoke")).extracting(Played::story).containsExactly(attempts);
        return played;
    }

    private Stage secondFire(String priority, String when, int atS) {
        return firstFire(priority, when)
                .fault("at: 42s, do: kill, target: device a/smoke-1")
                .sample(atS * 1000L, "a/smoke-2", 1, "");
    }

    private Stage firstFire(String priority, String when) {
        return new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/damper")
                .rules("rule smoke; priority %s; %s; rd any a/smoke-* (\"v\", 1); do; put a/damper (\"v\", 1); end"
                        .formatted(priority, when))
                .sample(10_000, "a/smoke-1", 1, "");
    }
}
