package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.Energy;
import org.rouse.rules.Priority;

/** The allowance rations waste, not work. Each play also passes the check of the battery table. */
class BatteryRationTest {
    private final Stage stage;

    BatteryRationTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    private static final String FOLLOW =
            "rule follow\nwhen\n rd a/temp (\"v\", ?x > 0)\ndo\n put a/valve (\"v\", ?x)\nend";
    private static final String DOOR =
            "rule door\nwhen\n get a/reader (\"v\", ?id)\ndo\n put a/latch (\"v\", ?id)\nend";

    @Test
    void aRuleOnARestlessReadingIsSlowedNearTwoDaysItsLastChangeArrivesAndAnAlarmNamesIt() {
        stage.allowanceUa(6_000)
                .device("a/temp", "sensor", "0")
                .allowanceUa(1)
                .actuators("a/valve")
                .rules(FOLLOW);
        LongStream.rangeClosed(1, 2_400).forEach(step -> stage.sample(step * 250, "a/temp", step, ""));
        CompletableFuture<List<String>> early = stage.alarmTextsAt(10_000, "battery");
        CompletableFuture<List<String>> late = stage.alarmTextsAt(590_000, "battery");
        Played played = stage.play(2_400);

        assertThat(spentDays(played, "a/valve")).isBetween(1.6, 2.0);
        assertThat(played.moves("a/valve")).hasSizeLessThan(2_000).endsWith(2_400L);
        assertThat(played.attempts("follow")).noneMatch(attempt -> "budget".equals(attempt.reason()));
        assertThat(early.join()).isEmpty();
        assertThat(late.join())
                .singleElement()
                .asString()
                .contains("a/valve", "times its allowance", "follow", "years");
    }

    @Test
    void aRuleWhoseReadingKeepsOutrunningItsActuatorsIsPacedByWhatItsSensorReallySpends() {
        String[] blinds =
                IntStream.range(0, 100).mapToObj(index -> "a/blind-" + index).toArray(String[]::new);
        stage.path(3, 0.2).device("a/temp", "sensor", "0").actuators(blinds).device("a/valve", "slot", "");
        // A slot cannot be given a newer value at the commit.
        stage.rules(FOLLOW.replace("\nend", "\n put a/blind-* (\"v\", 1)\nend"));
        LongStream.rangeClosed(1, 60).forEach(step -> stage.sample(step * 1_000, "a/temp", step, ""));
        Played played = stage.play(61);

        assertThat(played.attempts("follow")).anyMatch(attempt -> "nok".equals(attempt.reason()));
        assertThat(spentDays(played, "a/temp")).isLessThan(0.18);
    }

    @Test
    void askingForAnOutcomeThroughAnOutageUsesUpNothingOfTheRation() {
        stage.withoutWakeReceiver()
                .device("a/reader", "event", "")
                .actuators("a/latch")
                .rules(DOOR)
                .sample(1_000, "a/reader", 1, "")
                .fault("when: locked door, after: 0s, do: kill, target: gateway a/gw, for: 1800s");
        Played played = stage.play(1_830);

        assertThat(played.totalEnergy("a/latch").days()).isGreaterThan(0.08);
        assertThat(spentDays(played, "a/latch")).isLessThan(0.04);
    }

    @Test
    void clientsAreServedUpToNearlyThreeDaysAndAManualCommandEvenThen() {
        stage.allowanceUa(1).actuators("a/latch");
        for (long atMs = 250; atMs < 600_000; atMs += 250) {
            stage.request(atMs, "k" + atMs, Priority.NORMAL, "put a/latch (\"v\", 1)");
        }
        stage.request(595_100, "by-hand", Priority.MANUAL, "put a/latch (\"v\", 0)");
        Played played = stage.play(600);

        assertThat(spentDays(played, "a/latch")).isBetween(2.5, 3.0);
        assertThat(played.result("k590000").reason()).isEqualTo("budget");
        assertThat(played.result("by-hand").committed()).isTrue();
    }

    @Test
    void rulesThatFightAreSlowedLongBeforeAnyLimit() {
        stage.actuators("a/fan").rules("""
            rule on
            when
              rd a/fan ("v", 0) under holds
            do
              put a/fan ("v", 1)
            end
            rule off
            when
              rd a/fan ("v", 1) under holds
            do
              put a/fan ("v", 0)
            end""").request(3_000_000, "by-hand", Priority.MANUAL, "hold a/fan (\"v\", 50)");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(3_500_000);
        Played played = stage.play(3_600);

        assertThat(played.totalEnergy("a/fan").days()).isLessThan(0.25);
        assertThat(played.result("by-hand").committed()).isTrue();
        assertThat(alarms.join()).anyMatch(alarm -> alarm.startsWith("throttled"));
    }

    @Test
    void attemptsThatKeepFailingArePacedAndOtherWorkOnTheirDeviceIsNot() {
        stage.device("a/reader", "event", "")
                .actuators("a/latch")
                .rules(DOOR)
                .path(3, 0.2)
                .actuators("a/far");
        for (long attempt = 1; attempt <= 3_500; attempt++) {
            stage.request(attempt * 1_000, "hasty" + attempt, 40, "put a/latch (\"v\", 0)\nput a/far (\"v\", 0)");
        }
        stage.sample(3_000_500, "a/reader", 7, "door");
        Played played = stage.play(3_600);

        assertThat(played.totalEnergy("a/far").days()).isBetween(0.03, 0.25);
        assertThat(played.commits("door")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isLessThan(3_002_000_000L));
    }

    @Test
    void aBusyDoorIsServedAgainSoonAfterEachOfManyOutages() {
        stage.device("a/reader", "event", "").actuators("a/latch").rules(DOOR);
        LongStream.range(2, 1_400).forEach(id -> stage.sample(id * 500, "a/reader", id, ""));
        for (int atS = 20; atS < 600; atS += 100) {
            stage.fault("at: " + atS + "s, do: kill, target: " + (atS % 200 == 20 ? "gateway a/gw" : "device a/latch")
                    + ", for: 75s");
        }
        Played played = stage.play(700);

        assertThat(played.attempts("door")).noneMatch(attempt -> "budget".equals(attempt.reason()));
        for (long backUs = 95_000_000; backUs < 600_000_000; backUs += 100_000_000) {
            long fromUs = backUs;
            assertThat(played.commits("door"))
                    .anyMatch(commit -> commit.decidedUs() > fromUs && commit.decidedUs() < fromUs + 10_000_000);
        }
    }

    @Test
    void aSensorInOverrideIsNotWokenToRefuseAndItsRuleIsBackWithinTenSeconds() {
        Played played = stage.allowanceUa(1)
                .device("a/temp", "sensor", "0")
                .actuators("a/valve")
                .rules(FOLLOW)
                .fault("at: 1s, do: override, target: device a/temp, for: 599s")
                .sample(5_000, "a/temp", 7, "")
                .play(610);

        assertThat(played.totalEnergy("a/valve").days()).isLessThan(0.02);
        assertThat(played.moves("a/valve")).containsExactly(7L);
        assertThat(played.commits("follow").get(0).decidedUs()).isLessThan(610_000_000);
    }

    @Test
    void aPowerCutInAnotherBuildingDoesNotCostClientsAHealthySensor() {
        stage.device("a/heat", "sensor", "1").fault("at: 1s, do: kill, target: device b/vent-*, for: 75s");
        IntStream.range(0, 20).forEach(vent -> stage.actuators("b/vent-" + vent));
        for (int request = 0; request < 70; request++) {
            // Every other one is for the same vent.
            int vent = request % 2 == 0 ? 0 : request / 2 % 20;
            String lines = "rd a/heat (\"v\", > 0)\nput b/vent-" + vent + " (\"v\", 1)";
            stage.request(2_000 + request * 2_000L, "k" + request, Priority.NORMAL, lines);
        }
        Played played = stage.play(145);

        assertThat(IntStream.range(50, 70))
                .allMatch(request -> played.result("k" + request).committed());
        assertThat(spentDays(played, "a/heat")).isLessThan(0.25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/fan", "b/fan"})
    void aRuleThatHasGivenWayForMinutesIsBackWithinTenSecondsOfItsRivalsEnd(String fan) {
        stage.device("a/smoke", "sensor", "0").actuators(fan).path(6, 0.2).actuators("a/far-1", "a/far-2", "a/far-3");
        stage.rules("rule airing\nwhen\n rd a/smoke (\"v\", 1)\ndo\n put " + fan
                + " (\"v\", 1)\n put a/far-* (\"v\", 1)\nend");
        stage.sample(2_500, "a/smoke", 1, "");
        for (long atMs = 2_000; atMs < 120_000; atMs += 80) {
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "put " + fan + " (\"v\", 1)");
        }
        Played played = stage.play(135);

        assertThat(played.commits("airing"))
                .as("it commits once the rival has stopped")
                .hasSize(1);
        assertThat(spentDays(played, "a/far-1")).isLessThan(0.1);
    }

    @Test
    void aRuleWhoseReadingOutranItForMinutesIsBackWithinTenSecondsOfItsSettling() {
        String[] blinds =
                IntStream.range(0, 60).mapToObj(index -> "a/blind-" + index).toArray(String[]::new);
        stage.path(3, 0.2).device("a/temp", "sensor", "0").actuators(blinds).device("a/valve", "slot", "");
        stage.rules(FOLLOW.replace("\nend", "\n put a/blind-* (\"v\", 1)\nend"));
        LongStream.rangeClosed(1, 600).forEach(step -> stage.sample(step * 300, "a/temp", step, ""));
        Played played = stage.play(200);

        assertThat(played.commits("follow"))
                .as("it commits once the reading has settled")
                .anyMatch(commit -> commit.decidedUs() > 180_000_000 && commit.decidedUs() < 195_000_000);
        assertThat(spentDays(played, "a/blind-0")).isLessThan(0.25);
    }

    @Test
    void comfortCommandsCannotUseUpWhatASafetyRuleNeeds() {
        stage.device("a/smoke", "sensor", "0").actuators("a/fan").allowanceUa(1).actuators("a/damper");
        stage.rules("rule purge\npriority safety\nwhen\n rd a/smoke (\"v\", ?x > 0)\ndo\n put a/damper (\"v\", ?x)\n"
                + " put a/fan (\"v\", 1)\nend");
        for (long atMs = 1_000; atMs < 560_000; atMs += 250) {
            stage.request(atMs, "k" + atMs, Priority.COMFORT, "put a/damper (\"v\", 0)");
        }
        stage.fault("at: 499s, do: jam, target: device a/fan, for: 15s");
        stage.sample(500_000, "a/smoke", 1, "")
                .sample(530_000, "a/smoke", 2, "")
                .sample(540_000, "a/smoke", 3, "");
        Played played = stage.play(560);

        assertThat(played.result("k498000").reason()).isEqualTo("budget");
        assertThat(played.commits("purge").stream().map(commit -> commit.decidedUs() / 10_000_000))
                .as("the tens of seconds in which it commits")
                .containsExactly(51L, 53L, 54L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/fan", "b/fan"})
    void aDeadFanDoesNotKeepASensorWithoutAReceiverAwake(String fan) {
        Played played = stage.actuators(fan)
                .withoutWakeReceiver()
                .device("a/co2", "sensor", "0")
                .rules("rule purge\nwhen\n rd a/co2 (\"v\", ?x > 1000)\ndo\n put " + fan + " (\"v\", ?x)\nend")
                .fault("at: 5s, do: kill, target: device " + fan + ", for: 595s")
                .sample(10_000, "a/co2", 1_500, "")
                .play(620);

        assertThat(spentDays(played, "a/co2")).isLessThan(0.1);
        assertThat(played.moves(fan)).containsExactly(1_500L);
    }

    @Test
    void doorsInTwoBuildingsThatCountInBothDoNotWakeTheirDevicesOverAndOver() {
        countInBothBuildings(10);
    }

    @Test
    void doorsThatCountInTwoBuildingsWorkOffTheirFirstJamAtARoundTripOfATwentiethOfASecond() {
        countInBothBuildings(stage, 25, 12);
    }

    /** About half of all seeds do. */
    @Test
    @KnownBug(name = "two-counter-jam", failsWith = "each firing commits within a second")
    void doorsThatCountInTwoBuildingsWorkOffTheirFirstJamInThreeSecondsWhateverTheSeed(@TempDir Path folders) {
        for (int seed = 1; seed <= 20; seed++) {
            countInBothBuildings(new Stage(folders.resolve("seed-" + seed)).radio(seed, ""), 25, 5);
        }
    }

    @Test
    @KnownBug(name = "two-counter-jam", failsWith = "each firing commits within a second")
    void doorsThatCountInTwoBuildingsKeepUpAtARoundTripOfATenthOfASecond() {
        countInBothBuildings(50);
    }

    private void countInBothBuildings(int wireDelayMs) {
        countInBothBuildings(stage, wireDelayMs, 5);
    }

    private static void countInBothBuildings(Stage stage, int wireDelayMs, long promptFromS) {
        stage.wireDelayMs(wireDelayMs).path(1, 0.1).rules("bag a/tally holds (0)\nbag b/audit holds (0)");
        Random random = new Random(1);
        for (int index = 0; index < 12; index++) {
            String door = (index % 2 == 0 ? "a" : "b") + "/door-" + index;
            stage.device(door + "/reader", "event", "").actuators(door + "/sign");
            stage.rules("""
                rule enter:%1$s
                when
                  get %1$s/reader ("v", ?who)
                do
                  get a/tally (?a); put a/tally (?a + 1)
                  get b/audit (?b); put b/audit (?b + 1)
                  put %1$s/sign ("v", ?who)
                end""".formatted(door));
            for (long atMs = 2_000; (atMs += 100 + random.nextInt(800)) < 20_000; ) {
                stage.sample(atMs, door + "/reader", atMs, "enter:" + door);
            }
        }
        Played played = stage.play(25);

        assertThat(played.record().transactions())
                .as("once the first circle is broken, each firing commits within a second")
                .filteredOn(attempt -> attempt.begunUs() > promptFromS * 1_000_000)
                .isNotEmpty()
                .allMatch(attempt -> attempt.committed() && attempt.decidedUs() - attempt.begunUs() < 1_000_000);
    }

    private static double spentDays(Played played, String device) {
        Energy energy = played.totalEnergy(device);
        return (energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay();
    }
}
