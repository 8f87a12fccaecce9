package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code when for} counts the time in which its lines were observed to hold, and no other. */
class BlindTimeTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"0", "1"})
    void aDetectorThatKeepsBootingDoesNotHideOneThatSeesSmoke(String itsReading) {
        Stage stage = timed("30s", "rd any a/smoke-* (\"v\", 1)")
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .sample(10_000, "a/smoke-1", 1, "")
                .shows(11_000, "a/smoke-2", itsReading);
        for (int second = 15; second < 100; second += 20) {
            stage.fault("at: " + second + "s, do: kill, target: device a/smoke-2, for: 1s");
        }

        assertCommitsAt(stage.play(120), 40);
    }

    @Test
    void aDeadAlternativeDoesNotCarryTheTimerAlone() {
        Stage stage = timed("5m", "rd any a/room-* (\"v\", 1)")
                .device("a/room-1", "sensor", "0")
                .device("a/room-2", "sensor", "0")
                .sample(10_000, "a/room-1", 1, "")
                .fault("at: 20s, do: kill, target: device a/room-1")
                .sample(300_000, "a/room-2", 1, "");

        assertCommitsAt(stage.play(650), 600);
    }

    @Test
    void aSensorWithoutAReadingDoesNotCountUnderNone() {
        Stage stage = timed("1m", "none a/room (\"v\", 1)")
                .device("a/room", "sensor", "1")
                .sample(10_000, "a/room", 0, "")
                .shows(20_000, "a/room", "NaN")
                .sample(65_000, "a/room", 0, "");

        assertCommitsAt(stage.play(150), 125);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/reader", "b/reader"})
    void aPowerCutOfAnEventsDeviceStartsItAgainInAnyBuilding(String reader) {
        Stage stage = timed("1m", "rd a/room (\"v\", 1); none " + reader + " (\"v\", _)")
                .device("a/room", "sensor", "0")
                .device(reader, "event", "")
                .sample(10_000, "a/room", 1, "")
                .fault("at: 20s, do: kill, target: device " + reader + ", for: 30s");

        assertCommitsAt(stage.play(150), 110);
    }

    /** Its first sample in the outage takes a lock that holds the others back. All 80 are reported even so, and 200 overflow the backlog. */
    @ParameterizedTest
    @ValueSource(ints = {80, 200})
    void readingsThatFoundNoRoomInAnOutageStartItAgainAndRaiseAnAlarm(int outageS) {
        int backS = 20 + outageS;
        Stage stage = timed((outageS + 30) + "s", "rd a/probe (\"v\", < 1000)")
                .device("a/probe", "sensor", "3000")
                .fault("at: 20s, do: kill, target: gateway a/gw, for: " + outageS + "s");
        for (int second = 10; second < backS; second++) {
            boolean isHigh = second >= backS - 8 && second < backS - 4;
            stage.sample(second * 1_000L, "a/probe", isHigh ? 3_000 : second, "");
        }
        CompletableFuture<List<String>> alarms = stage.alarmsAt((backS + 20) * 1_000L);

        assertThat(stage.play(backS + outageS + 50).commits("r"))
                .singleElement()
                .matches(commit -> commit.decidedUs() >= (backS - 4 + outageS + 30) * 1_000_000L);
        assertThat(alarms.join()).isEqualTo(outageS == 200 ? List.of("overflow a/probe") : List.of());
    }

    private Stage timed(String dwell, String lines) {
        return new Stage(folder)
                .actuators("a/lamp")
                .rules("rule r; when for %s; %s; do; put a/lamp (\"v\", 1); end".formatted(dwell, lines));
    }

    private static void assertCommitsAt(Played played, long second) {
        assertThat(played.commits("r")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isBetween(second * 1_000_000, (second + 6) * 1_000_000));
    }
}
