package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;

/** A device without a wake-up receiver is not kept awake for a transaction that cannot commit. */
class VainMeetingsTest {
    private static final String WHEN = "rule open\nwhen\n rd a/smoke (\"v\", 1)\ndo\n";

    private final Stage stage;

    VainMeetingsTest(@TempDir Path folder) {
        stage = new Stage(folder).path(3, 0.1).device("a/smoke", "sensor", "0");
        stage.withoutWakeReceiver().actuators("a/valve").sample(10_000, "a/smoke", 1, "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd a/mode (1)", "rd b/mode (1)", "none a/mode (0)", "rd a/mode (?m); if ?m > 0"})
    void aRuleThatWaitsForAStoreTupleLetsItsDeviceSleepAndFiresOnceThatComes(String line) {
        stage.rules("bag a/mode holds (0)\nbag b/mode\n" + WHEN + line + "\n put a/valve (\"v\", 1)\nend");
        Played played = stage.request(600_000, "auto", 5_000, "get a/mode (0); put a/mode (1); put b/mode (1)")
                .play(615);

        assertThat(spentDays(played)).isLessThan(0.03);
        assertThat(played.moves("a/valve")).containsExactly(1L);
    }

    @Test
    void aRuleWhoseFailingLineMustSeeWhatAnEarlierStepDidLetsItsDeviceSleep() {
        stage.rules("""
                bag a/mode holds (0)
                bag b/offset holds (1)
                """ + WHEN + """
                 get a/mode (?m)
                 put a/mode (?m + 1)
                 rd b/offset (?o)
                 if ?m + ?o > 0
                 rd a/mode (?n > 1)
                 if ?n + ?o > 0
                 put a/valve ("v", 1)
                end
                """);
        Played played = stage.request(600_000, "auto", 5_000, "get a/mode (0); put a/mode (1)")
                .play(615);

        assertThat(spentDays(played)).isLessThan(0.03);
        assertThat(played.moves("a/valve")).containsExactly(1L);
    }

    /** The gateway answers a probe of an attentive device by itself, so nothing but the wire paces the two. */
    @Test
    void aRequestThatWaitsItsTurnDoesNotProbeWithoutPause() {
        AtomicInteger messages = new AtomicInteger();
        stage.wakePeriodS(2)
                .actuators("a/fan", "a/damper")
                .rules(
                        "rule start; when; rd a/smoke (\"v\", 1); do; put a/fan (\"v\", 1); then; put a/damper (\"v\", 1); end")
                .request(18_000, "next", 20_000, "put a/damper (\"v\", 2)")
                .fault("when: decided start, do: kill, target: device a/fan, for: 30s")
                .at(1_000, campus -> campus.network().tap((from, to, mailbox, message) -> {
                    messages.addAndGet(to.equals(Stage.CELL) ? 1 : 0);
                    return List.of(0L);
                }))
                .playUnjudged(40);

        assertThat(messages).hasValueBetween(1, 500);
    }

    @Test
    void aBrokenSensorIsNotDrainedByARuleThatWantsNoReadingOfIt() {
        stage.device("a/probe", "sensor", "0").shows(5_000, "a/probe", "NaN");
        stage.rules(WHEN + " none a/probe (\"v\", > 5)\n put a/valve (\"v\", 1)\nend");
        Played played = stage.sample(600_000, "a/probe", 1, "").play(615);

        assertThat(spentDays(played)).isLessThan(0.1);
        assertThat(played.moves("a/valve")).containsExactly(1L);
    }

    @Test
    void clientsThatKeepAskingForAMissingStoreTupleLetTheDeviceSleep() {
        stage.rules("bag a/mode");
        for (long atMs = 10_000; atMs < 600_000; atMs += 10_000) {
            stage.request(atMs, "k" + atMs, 9_000, "rd a/mode (1); put a/valve (\"v\", 1)");
        }

        assertThat(spentDays(stage.play(610))).isLessThan(0.1);
    }

    @Test
    void aRuleWhoseMatchKeepsEndingBeforeTheMeetingKeepsToTheTable() {
        stage.rules("bag a/log\n" + WHEN + " put a/valve (\"v\", 1)\nend")
                .request(1_000, "other", 5_000, "put a/log (1)");
        for (long atMs = 10_000; atMs < 600_000; atMs += 20_000) {
            stage.sample(atMs, "a/smoke", 1, "").sample(atMs + 300, "a/smoke", 0, "");
        }

        assertThat(stage.play(610).attempts("open")).isNotEmpty();
    }

    @Test
    void aMatchThatKeepsEndingBeforeTheMeetingKeepsToTheTableForAnHourAndOneThatLastsIsServed() {
        assertThat(flickerForAnHour(300).lines("a/valve", DeviceLine.Event.ACT))
                .anyMatch(act -> act.atUs() > 3_640_000_000L);
    }

    /** Its slots are then a whole deadline apart. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4, 5})
    void aDeviceThatIsMetAtTheSlowPaceVotesWithinTheDeadline(long seed) {
        stage.radio(seed, "").rules(WHEN + " put a/valve (\"v\", 1)\nend");
        for (long atMs = 10_000; atMs < 200_000; atMs += 20_000) {
            stage.sample(atMs, "a/smoke", 1, "").sample(atMs + 100, "a/smoke", 0, "");
        }
        Played played = stage.sample(300_000, "a/smoke", 1, "").play(330);

        assertThat(played.attempts("open"))
                .filteredOn(attempt -> attempt.decidedUs() > 300_000_000)
                .noneMatch(attempt -> "unreachable".equals(attempt.reason()))
                .anyMatch(Attempt::committed);
    }

    @Test
    void aSensorWhoseMatchKeepsEndingWithinItsReportKeepsToTheTable() {
        assertThat(flickerForAnHour(10).attempts("open")).isNotEmpty();
    }

    /** The run is held to the battery table. */
    private Played flickerForAnHour(int matchMs) {
        stage.rules("bag a/log\n" + WHEN + " put a/valve (\"v\", 1)\nend")
                .request(1_000, "other", 5_000, "put a/log (1)");
        for (long atMs = 10_000; atMs < 3_600_000; atMs += 20_000) {
            stage.sample(atMs, "a/smoke", 1, "").sample(atMs + matchMs, "a/smoke", 0, "");
        }
        stage.sample(3_640_000, "a/smoke", 1, "").sample(3_660_000, "a/smoke", 0, "");

        return stage.play(3_670);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/damper", "b/damper"})
    void aRuleWhoseOtherDeviceWithNoReceiverIsDeadKeepsToTheBatteryTable(String damper) {
        stage.actuators(damper).rules(WHEN + " put a/valve (\"v\", 1)\n put " + damper + " (\"v\", 1)\nend");
        Played played = stage.fault("at: 5s, do: kill, target: device " + damper + ", for: 595s")
                .play(620);

        assertThat(spentDays(played)).isLessThan(0.1);
        assertThat(played.moves(damper)).containsExactly(1L);
    }

    @Test
    void aDeviceWithNoReceiverThatIsNeededShowsSilentWhileItIsDead() {
        stage.rules(WHEN + " put a/valve (\"v\", 1)\nend").fault("at: 5s, do: kill, target: device a/valve, for: 95s");
        CompletableFuture<List<String>> dead = stage.alarmsAt(60_000);
        CompletableFuture<List<String>> back = stage.alarmsAt(110_000);
        stage.play(115);

        assertThat(dead.join()).contains("silent a/valve");
        assertThat(back.join()).doesNotContain("silent a/valve");
    }

    private static double spentDays(Played played) {
        Energy energy = played.totalEnergy("a/valve");
        return (energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay();
    }
}
