package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;

/** Matches, timers and moments of the day, through outages and changes of the clocks. */
class TimeTest {
    @TempDir
    Path folder;

    @Test
    void smokeAndAStaffCallThatAreOverWhenTheGatewayReturnsAreMissedWithAlarms() {
        Stage stage = new Stage(folder)
                .device("a/smoke", "sensor", "0")
                .device("a/button", "event", "")
                .rules("rule smoke; priority safety; when; rd a/smoke (\"v\", 1); do; alarm \"smoke\"; end")
                .rules("rule call; priority safety; when; get a/button (\"v\", _); do; alarm \"staff call\"; end")
                .fault("at: 10s, do: kill, target: gateway a/gw, for: 75s")
                .sample(12_000, "a/smoke", 1, "smoke")
                .sample(13_000, "a/button", 1, "call")
                .sample(60_000, "a/smoke", 0, "");
        CompletableFuture<List<String>> alarms = stage.alarmsAt(190_000);
        Played played = stage.play(200);

        assertThat(played.attempts("smoke")).extracting(Attempt::reason).containsExactly("missed");
        assertThat(played.attempts("call")).extracting(Attempt::reason).containsExactly("missed");
        assertThat(alarms.join()).containsExactlyInAnyOrder("missed smoke", "missed call");
    }

    @Test
    void aBadgeExpiresInAPowerCutThatTheCoordinatorsClocksDeny() {
        Stage stage = badgeBehindAClosedGate().fault("at: 10s, do: kill, target: coordinators, for: 70s");
        for (int node = 1; node <= 3; node++) {
            String name = "coordinator-" + node;
            stage.at(20_000, campus -> campus.jumpWallClock(name, -70_000_000));
        }
        Played played = stage.fault("at: 10s, do: kill, target: device a/reader, for: 70s")
                .request(90_000, "open", Priority.NORMAL, "put a/open (\"v\", 1)")
                .play(120);

        assertThat(played.valuesIn("a/open")).containsExactly(1L);
        assertThat(played.moves("a/latch")).isEmpty();
    }

    @Test
    void aBadgeOutlastsAFailoverAndItsReadersBootWhileSomeCoordinatorKeepsTheTime() {
        Played played = badgeBehindAClosedGate()
                .fault("at: 10s, do: kill, target: leader a, for: 5s")
                .fault("at: 10s, do: kill, target: device a/reader, for: 5s")
                .request(30_000, "open", Priority.NORMAL, "put a/open (\"v\", 1)")
                .play(60);

        assertThat(played.moves("a/latch")).containsExactly(7L);
    }

    @Test
    void aTimerIsLateByNoMoreThanItsLeadersFailoversTook() {
        Stage stage = new Stage(folder)
                .device("a/room", "sensor", "0")
                .actuators("a/lamp")
                .rules("rule off; when for 5m; rd a/room (\"v\", 1); do; put a/lamp (\"v\", 1); end")
                .sample(10_000, "a/room", 1, "off");
        for (int minute = 0; minute < 5; minute++) {
            stage.fault("at: " + (60 * minute + 25) + "s, do: kill, target: leader a, for: 10s");
        }

        assertThat(stage.play(400).commits("off")).singleElement().satisfies(commit -> assertThat(commit.decidedUs())
                .isBetween(310_000_000L, 312_500_000L));
    }

    @Test
    void momentsThatSummerTimeLeavesOutFireAtOnceAndInTheirOrder() {
        Played played = daily("2027-03-28T00:58:00Z", 2, 0, 2, 30, 3, 0).play(300);

        assertThat(played.moves("a/lamp")).containsExactly(200L, 230L, 300L);
        assertThat(played.record().transactions())
                .allMatch(attempt -> attempt.committed() && attempt.decidedUs() < 123_000_000);
    }

    @Test
    void aMomentInTheHourThatComesTwiceFiresOnceWhileAnHourlyRuleGoesOn() {
        Played played = daily("2027-10-31T00:28:00Z", 2, 30)
                .rules("bag a/hours\nrule hourly; when; rd clock (\"minute\", 30); do; put a/hours (\"v\", 1); end")
                .fault("at: 1800s, do: kill, target: leader a")
                .play(3_900);

        assertThat(played.moves("a/lamp")).containsExactly(230L);
        assertThat(played.commits("hourly")).hasSize(2);
    }

    @Test
    void aMomentThatPassesWhileAllCoordinatorsAreDownIsMissed() {
        Played played = daily("2027-01-05T05:28:00Z", 6, 30, 6, 31)
                .fault("at: 110s, do: kill, target: coordinators, for: 80s")
                .play(300);

        assertThat(played.attempts("at-630")).extracting(Attempt::reason).containsExactly("missed");
        assertThat(played.moves("a/lamp")).containsExactly(631L);
    }

    private Stage badgeBehindAClosedGate() {
        return new Stage(folder)
                .device("a/reader", "event", "")
                .actuators("a/latch")
                .rules("bag a/open")
                .rules(
                        "rule admit; when; get a/reader (\"v\", ?id); rd a/open (\"v\", 1); do; put a/latch (\"v\", ?id); end")
                .sample(5_000, "a/reader", 7, "");
    }

    /** A rule for each pair of hour and minute, in Berlin, which puts that time on a lamp. */
    private Stage daily(String start, int... times) {
        Stage stage = new Stage(folder).actuators("a/lamp").startingAt(start, "Europe/Berlin");
        for (int index = 0; index < times.length; index += 2) {
            stage.rules(
                    "rule at-%3$d; when; rd clock (\"hour\", %1$d); rd clock (\"minute\", %2$d); do; put a/lamp (\"v\", %3$d); end"
                            .formatted(times[index], times[index + 1], 100 * times[index] + times[index + 1]));
        }
        return stage;
    }
}
