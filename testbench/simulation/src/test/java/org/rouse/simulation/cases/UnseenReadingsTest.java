package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line that nobody has seen is neither true nor false. */
class UnseenReadingsTest {
    @TempDir
    Path folder;

    /** failover-and-wipe-hide-a-miss, from soak seed 86014726. */
    @Test
    void anUnservedMatchThatEndsUnseenAfterAFailoverIsOnRecord() {
        Played played = new Stage(folder)
                .device("a/gas", "sensor", "0")
                .actuators("a/valve")
                .rules(
                        "rule r; priority safety; deadline 25s; when; rd a/gas (\"v\", 1); do; put a/valve (\"v\", 1); end")
                .fault("at: 9s, do: jam, target: device a/valve, for: 9s")
                .sample(10_000, "a/gas", 1, "")
                .fault("at: 11s, do: wipe, target: device a/gas, for: 8s")
                .fault("at: 12s, do: kill, target: leader a")
                .sample(13_000, "a/gas", 0, "")
                .sample(17_000, "a/gas", 1, "")
                .play(90);

        assertThat(played.commits("r")).hasSize(1);
        assertThat(played.attempts("r")).anyMatch(attempt -> attempt.doubt().mayHaveMissed());
    }

    /** late-first-reading-makes-a-false-miss, from soak seed 86018852. */
    @ParameterizedTest
    @ValueSource(strings = {"a/room", "b/room"})
    void aWipedSensorsOldValueMakesNoSureMiss(String sensor) {
        Played played = wipedBehindADeadGateway(sensor)
                .device("a/door", "sensor", "0")
                .rules("rule open; when for 5s; rd a/door (\"v\", 1); rd " + sensor
                        + " (\"w\", 1); do; put a/fan (\"v\", 2); end")
                .sample(23_500, "a/door", 1, "")
                .sample(29_500, "a/door", 0, "")
                .play(150);

        assertThat(played.attempts("open")).allMatch(attempt -> attempt.doubt().mayHaveMissed());
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/room", "b/room"})
    void aTimerCountsFromAWipedSensorsFirstReading(String sensor) {
        Played played =
                wipedBehindADeadGateway(sensor).sample(29_000, sensor, "w", 1).play(150);

        assertThat(played.commits("r")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isBetween(34_000_000L, 60_000_000L));
    }

    /** restart-of-one-alternative-raises-a-doubt, from soak seed 86012289. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 100, 300})
    void aHealthyAlternativeVouchesForAMatchThroughAnothersRestart(int laterMs) {
        Played played = new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules("bag a/token")
                .rules("rule r; priority safety; deadline 25s; when; rd any a/smoke-* (\"v\", 1); do; get a/token (1);"
                        + " put a/fan (\"v\", 1); end")
                .sample(10_000, "a/smoke-1", 1, "")
                .sample(12_000, "a/smoke-2", 1, "")
                .fault("at: 20s, do: wipe, target: device a/smoke-1, for: 1ms")
                .request(20_000 + laterMs, "token", 5_000, "put a/token (1)")
                .play(90);

        assertThat(played.commits("r")).hasSize(1);
        assertThat(played.attempts("r")).noneMatch(attempt -> attempt.doubt().mayHaveMissed());
    }

    /** From the rooms' seed 77330437. The outage and the power cut leave the reading that ended the first match with no date. */
    @Test
    void aMatchBehindAReadingWithoutADateIsOnRecord() {
        Played played = new Stage(folder)
                .device("a/gas", "sensor", "0")
                .actuators("a/valve")
                .rules("bag a/mode")
                .rules("rule r; when for 4s; rd a/gas (\"v\", 1); none a/mode (1); do; put a/valve (\"v\", 1); end")
                .sample(18_000, "a/gas", 1, "")
                .fault("at: 20s, do: kill, target: coordinators, for: 36s")
                .sample(30_000, "a/gas", 0, "")
                .fault("at: 32s, do: kill, target: device a/gas, for: 12s")
                .sample(42_000, "a/gas", 1, "")
                .fault("at: 50s, do: jam, target: device a/gas, for: 8s")
                .request(56_000, "off", 5_000, "put a/mode (1)")
                .play(200);

        assertThat(played.attempts("r")).hasSize(2).allMatch(attempt -> attempt.doubt()
                .mayHaveMissed());
    }

    @ParameterizedTest
    @ValueSource(strings = {"normal", "safety"})
    void anAggregateThatLosesItsSensorForAWhilePutsItsMatchInDoubt(String priority) {
        Played played = new Stage(folder)
                .device("a/stat", "sensor", "0")
                .actuators("a/fan")
                .rules("rule r; priority " + priority
                        + "; when; let ?t = max of a/stat* (\"v\"); if ?t > 25; do; put a/fan (\"v\", 1); end")
                .sample(10_000, "a/stat", 30, "")
                .fault("at: 20s, do: jam, target: device a/stat, for: 60s")
                .request(25_000, "call", 5_000, "rd a/stat (\"v\", _)")
                .play(300);

        assertThat(played.attempts("r"))
                .extracting(attempt -> attempt.doubt().mayBeRepeat(), attempt -> attempt.doubt()
                        .mayHaveMissed())
                .containsExactly(tuple(false, false), tuple(priority.equals("safety"), priority.equals("normal")));
    }

    /** From the rooms' seed 91301147. The far line dates the second commit a moment after its doubt, which is forgotten first. */
    @Test
    void aCommitThatMayBeARepeatNeverBecomesASureOne() {
        Stage stage = new Stage(folder)
                .wireDelayMs(1)
                .device("a/gas", "sensor", "0")
                .actuators("a/valve", "b/lamp")
                .rules("bag b/mode")
                .rules(
                        "rule r; priority safety; when for 4s; rd a/gas (\"v\", 1); or b/mode (1); do; put a/valve (\"v\", 1); end")
                .sample(10_000, "a/gas", 1, "")
                .fault("at: 20s, do: wipe, target: device a/gas, for: 20s")
                .sample(25_000, "a/gas", 0, "")
                .sample(35_000, "a/gas", 1, "")
                .request(50_000, "on", 5_000, "put b/mode (1)")
                .request(55_000, "off", 5_000, "get b/mode (1)")
                .request(60_000, "on again", 5_000, "put b/mode (1)");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(100_000);

        assertThat(stage.play(120).commits("r")).hasSize(2);
        assertThat(alarms.join()).doesNotContain("repeat r");
    }

    /** The sensor's boot is dated by its event, and its first reading by its join, some 8 s later. Its match ends before either. */
    private Stage wipedBehindADeadGateway(String sensor) {
        return new Stage(folder)
                .eventLasting(sensor, 600)
                .withSensor(sensor, "w")
                .actuators("a/fan")
                .rules("bag a/mode holds (1)")
                .rules("rule r; when for 5s; rd a/mode (1); rd " + sensor
                        + " (\"w\", 1); do; put a/fan (\"v\", 1); end")
                .sample(16_000, sensor, "w", 1)
                .fault("at: 19s, do: kill, target: gateway a/gw, for: 11s")
                .fault("at: 20s, do: wipe, target: device " + sensor + ", for: 1s")
                .sample(22_000, sensor, "w", 0)
                .sample(23_000, sensor, 7, "");
    }
}
