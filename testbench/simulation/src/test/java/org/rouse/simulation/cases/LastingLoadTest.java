package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;

/** Work that goes on far beyond its devices' allowances. A small allowance stands for a long time. */
class LastingLoadTest {
    private static final long BADGE_EVERY_MS = 700;

    private final Stage stage;

    LastingLoadTest(@TempDir Path folder) {
        stage = new Stage(folder).path(3, 0.15);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/latch", "b/latch"})
    void aBusyDoorOpensForEveryBadgeAndCostsOthersNothing(String latch, @TempDir Path other) {
        busyDoor(stage, 0.5, latch, 600);
        for (long atMs = 425_000; atMs < 430_000; atMs += 1_000) {
            stage.request(atMs, "k" + atMs, Priority.NORMAL, "put " + latch + " (\"v\", 0)\nput a/lamp (\"v\", 0)");
        }
        Played played = stage.play(440);

        assertThat(played.totalEnergy(latch).days()).isGreaterThan(6);
        assertThat(played.record().transactions()).noneMatch(attempt -> "budget".equals(attempt.reason()));
        assertThat(openings(played)).hasSize(600);
        Played rich = busyDoor(new Stage(other).path(3, 0.15), 600, latch, 300).play(215);
        assertThat(lateWaitMs(played)).isLessThan(1.15 * lateWaitMs(rich));
    }

    @Test
    void aFarRoomThatChangesEverySecondIsServedForAnHoursWorthOfItsAllowance() {
        stage.allowanceUa(1)
                .device("a/presence", "sensor", "2")
                .allowanceUa(0.2)
                .actuators("a/light")
                .rules("""
            rule on
            when
              rd a/presence ("v", 1)
            do
              put a/light ("v", 1)
            end
            rule off
            when
              rd a/presence ("v", 0)
            do
              put a/light ("v", 0)
            end""");
        LongStream.rangeClosed(1, 600).forEach(step -> stage.sample(step * 1_500, "a/presence", step % 2, ""));
        Played played = stage.play(905);

        assertThat(played.totalEnergy("a/light").days()).isGreaterThan(9);
        assertThat(played.moves("a/light")).hasSize(600);
    }

    @Test
    void aChatteringConditionIsStillSlowed() {
        stage.allowanceUa(6_000)
                .device("a/presence", "sensor", "0")
                .allowanceUa(0.15)
                .actuators("a/light");
        stage.rules("rule on\nwhen\n rd a/presence (\"v\", 1)\ndo\n put a/light (\"v\", 1)\nend");
        LongStream.rangeClosed(1, 2_400).forEach(step -> stage.sample(step * 500, "a/presence", step % 2, ""));
        Played played = stage.play(1_205);

        assertThat(played.totalEnergy("a/light").days()).isBetween(10.0, 16.0);
        assertThat(played.moves("a/light")).hasSizeLessThan(900);
    }

    @Test
    void aFloodOfClientsIsThinnedButNeverStoppedAndItsEndFreesAllAtOnce() {
        stage.path(3, 0.2)
                .allowanceUa(6_000)
                .device("a/temp", "sensor", "0")
                .allowanceUa(6)
                .actuators("a/valve");
        stage.rules("rule follow\nwhen\n rd a/temp (\"v\", ?x > 0)\ndo\n put a/valve (\"v\", ?x)\nend");
        for (long atMs = 250; atMs < 1_200_000; atMs += 250) {
            stage.request(atMs, "k" + atMs, Priority.NORMAL, "put a/valve (\"v\", 0)");
        }
        for (long minute = 21; minute < 27; minute++) {
            stage.request(minute * 60_000, "late" + minute, Priority.NORMAL, "put a/valve (\"v\", 0)");
            stage.sample(minute * 60_000 + 30_000, "a/temp", minute, "follow");
        }
        Played played = stage.play(1_630);

        assertThat(LongStream.range(4_400, 4_800).mapToObj(step -> played.result("k" + step * 250)))
                .anyMatch(Attempt::committed)
                .filteredOn(attempt -> "budget".equals(attempt.reason()))
                .hasSizeGreaterThan(350);
        assertThat(LongStream.range(21, 27))
                .allMatch(minute -> played.result("late" + minute).committed());
        assertThat(played.commits("follow"))
                .hasSize(6)
                .allMatch(commit -> commit.decidedUs() % 60_000_000 < 32_000_000);
    }

    @Test
    void theBatteryAlarmTurnsHighOnceUnderNinetyDaysAreLeft() {
        stage.path(6, 0.2)
                .allowanceUa(6_000)
                .device("a/reader", "event", "")
                .withoutWakeReceiver()
                .wakePeriodS(1)
                .allowanceUa(6)
                .actuators("a/latch");
        stage.rules("rule door\nwhen\n get a/reader (\"v\", ?id)\ndo\n put a/latch (\"v\", ?id)\nend");
        LongStream.rangeClosed(1, 2_400).forEach(id -> stage.sample(id * 1_000, "a/reader", id, ""));
        CompletableFuture<List<String>> early = stage.severitiesAt(600_000, "battery");
        CompletableFuture<List<String>> late = stage.severitiesAt(2_390_000, "battery");
        stage.play(2_400);

        assertThat(early.join()).containsExactly("a/latch low");
        assertThat(late.join()).containsExactly("a/latch high");
    }

    private static Stage busyDoor(Stage stage, double allowanceUa, String latch, int badges) {
        stage.allowanceUa(allowanceUa)
                .device("a/reader", "event", "")
                .device("a/armed", "sensor", "0")
                .actuators(latch, "a/lamp");
        stage.rules("rule door\nwhen\n get a/reader (\"v\", ?id)\n rd a/armed (\"v\", 0)\ndo\n put " + latch
                + " (\"v\", ?id)\nthen\n put a/lamp (\"v\", ?id)\nend");
        LongStream.rangeClosed(1, badges).forEach(id -> stage.sample(id * BADGE_EVERY_MS, "a/reader", id, "door"));
        return stage;
    }

    private static List<Attempt> openings(Played played) {
        return played.commits("door").stream()
                .filter(commit -> commit.follows() == null)
                .toList();
    }

    /** The mean of the last 200. */
    private static double lateWaitMs(Played played) {
        List<Attempt> firings = openings(played);
        return LongStream.range(firings.size() - 200, firings.size())
                .mapToDouble(
                        index -> firings.get((int) index).decidedUs() / 1e3 - (double) ((index + 1) * BADGE_EVERY_MS))
                .average()
                .orElseThrow();
    }
}
