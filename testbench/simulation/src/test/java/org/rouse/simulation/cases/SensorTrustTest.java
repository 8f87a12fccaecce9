package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No rule builds on what a sensor has not really seen, and a device that matters is soon missed. */
class SensorTrustTest {
    private final Stage stage;

    SensorTrustTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    private static final String LEAD_AND_LAG = """
        rule lag
        when
          rd health ("a/lead", "silent")
        do
          put a/lag ("v", 80)
        end""";

    @ParameterizedTest
    @ValueSource(strings = {"a/room", "b/room"})
    void whenForBeginsAgainAfterItsSensorHasBeenWithoutPower(String sensor) {
        Played played = emptyRoom(sensor)
                .fault("at: 20s, do: kill, target: device " + sensor + ", for: 285s")
                .play(700);

        assertThat(played.commits("off")).singleElement().satisfies(commit -> assertThat(commit.decidedUs() / 1_000_000)
                .isBetween(605L, 607L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/button", "b/button"})
    void whenForBeginsAgainForADeviceThatHasNoReadingToGiveAtItsBoot(String button) {
        Played played = stage.device("a/mode", "actuator", "1")
                .device(button, "event", "")
                .actuators("a/lamp")
                .rules("rule off; when for 20s; rd a/mode (\"v\", 1); none " + button
                        + " (\"v\", _); do; put a/lamp (\"v\", 1); end")
                .fault("at: 2s, do: kill, target: device " + button + ", for: 8s")
                .play(40);

        assertThat(played.commits("off")).singleElement().satisfies(commit -> assertThat(commit.decidedUs() / 1_000_000)
                .isBetween(30L, 32L));
    }

    @Test
    void aTimerThatRanOutWhileItsSensorWasDeadDoesNotFireAtItsBoot() {
        Played played = emptyRoom("a/room")
                .fault("at: 20s, do: kill, target: device a/room, for: 330s")
                .play(700);

        assertThat(played.commits("off")).singleElement().satisfies(commit -> assertThat(commit.decidedUs() / 1_000_000)
                .isBetween(650L, 652L));
    }

    @Test
    void aMatchThatHasFiredDoesNotFireAgainForABoot() {
        Played played = emptyRoom("a/room")
                .fault("at: 320s, do: kill, target: device a/room, for: 5s")
                .play(700);

        assertThat(played.commits("off")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "-inf", "327.7", "3.4e38"})
    void aBrokenProbeShowsAsAFaultAndNoRuleCommitsOnItsOldReading(String shown) {
        stage.probe("a/probe", 85, 10)
                .device("a/switch", "sensor", "0")
                .actuators("a/heater", "a/pump")
                .rules("""
            rule heat
            when
              rd a/probe ("v", < 20)
              rd a/switch ("v", 1)
            do
              put a/heater ("v", 1)
            end
            rule circulate
            when
              none a/probe ("v", > 60)
              rd a/switch ("v", 1)
            do
              put a/pump ("v", 1)
            end
            rule fail-safe
            when
              rd health ("a/probe", "fault")
            do
              put a/heater ("v", 0)
            end""")
                .shows(5_000, "a/probe", shown)
                .sample(10_000, "a/switch", 1, "")
                .shows(40_000, "a/probe", "0.00012345678901234567891");
        CompletableFuture<List<String>> broken = stage.alarmTextsAt(20_000, "fault");
        CompletableFuture<List<Long>> readings = stage.valuesAt(20_000, "a/probe");
        CompletableFuture<List<String>> mended = stage.alarmsAt(55_000);
        Played played = stage.play(60);

        assertThat(broken.join()).singleElement().asString().startsWith("a/probe: it has no reading of v");
        assertThat(readings.join()).isEmpty();
        assertThat(mended.join()).isEmpty();
        assertThat(played.moves("a/heater")).containsExactly(0L, 1L);
        assertThat(List.of(
                        played.commits("heat").get(0),
                        played.commits("circulate").get(0)))
                .allMatch(commit -> commit.decidedUs() > 40_000_000);
    }

    @Test
    void aDeviceThatAHealthLineNamesIsMissedWithinAMinute() {
        Played played = stage.actuators("a/lead", "a/lag")
                .rules(LEAD_AND_LAG)
                .fault("at: 100s, do: kill, target: device a/lead")
                .play(200);

        assertThat(played.commits("lag")).singleElement().satisfies(commit -> assertThat(commit.decidedUs() / 1_000_000)
                .isBetween(100L, 160L));
    }

    @Test
    void oneWithoutAWakeUpReceiverIsMissedAFewWindowsLater() {
        Played played = stage.actuators("a/lag")
                .withoutWakeReceiver()
                .actuators("a/lead")
                .rules(LEAD_AND_LAG)
                .fault("at: 300s, do: kill, target: device a/lead")
                .play(450);

        assertThat(played.commits("lag")).singleElement().satisfies(commit -> assertThat(commit.decidedUs() / 1_000_000)
                .isBetween(300L, 385L));
    }

    @Test
    void aLiveDeviceOnABadPathIsNotMissedAndItsHeartbeatStaysWithinItsAllowance() {
        Played played = stage.path(3, 0.2)
                .actuators("a/lead", "a/lag")
                .rules(LEAD_AND_LAG)
                .play(3_600);

        assertThat(played.attempts("lag")).isEmpty();
        assertThat(played.totalEnergy("a/lead").days()).isLessThan(1.0 / 24);
    }

    private Stage emptyRoom(String sensor) {
        return stage.device("a/mode", "actuator", "1")
                .device(sensor, "sensor", "1")
                .actuators("a/lamp")
                .rules("rule off\nwhen for 5m\n rd a/mode (\"v\", 1)\n rd " + sensor
                        + " (\"v\", 0)\ndo\n put a/lamp (\"v\", 0)\nend")
                .sample(10_000, sensor, 0, "");
    }
}
