package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.Workload;
import org.rouse.simulation.capacity.ShardBench;

class ShardBenchTest {
    /** Each task takes 3 ms here, so the leader has time for about half of the 800 firings of a lap. */
    @Test
    void aLeaderWithTwiceTheWorkThatItCanDoSpendsNoMoreOnACommit() {
        Scenario scenario =
                Generator.generate(new Recipe(Workload.CAMPUS_PEAK, 12, 1, 1, 40, null, Fault.Action.KILL, 0, 1));
        List<ShardBench.Lap> laps = new ArrayList<>();
        new ShardBench(scenario, new AtomicLong()::incrementAndGet).play(1, 3_000_000, laps::add);

        double tasksACommit = (double) laps.get(0).leaderNs() / laps.get(0).commits();
        assertThat(laps.subList(1, laps.size())).allSatisfy(lap -> {
            assertThat(lap.commits()).isGreaterThan(330);
            assertThat((double) lap.leaderNs() / lap.commits()).isLessThan(1.25 * tasksACommit);
        });
    }

    /** At 12 ms a task it has time for a quarter of the commits above. */
    @Test
    @KnownBug(name = "ordered-buttons-slow-a-deep-overload", failsWith = "the commits of each lap")
    void aLeaderWithEightTimesTheWorkThatItCanDoLevelsOff() {
        Scenario scenario =
                Generator.generate(new Recipe(Workload.CAMPUS_PEAK, 12, 1, 1, 40, null, Fault.Action.KILL, 0, 1));
        List<ShardBench.Lap> laps = new ArrayList<>();
        new ShardBench(scenario, new AtomicLong()::incrementAndGet).play(1, 12_000_000, laps::add);

        assertThat(laps.stream().skip(1).map(ShardBench.Lap::commits))
                .as("the commits of each lap")
                .allMatch(commits -> commits > 330 / 4);
    }

    @Test
    void theBenchCommitsEveryExpectedFiringOnce() {
        Scenario scenario =
                Generator.generate(new Recipe(Workload.CAMPUS_PEAK, 3, 1, 1, 20, null, Fault.Action.KILL, 0, 1));
        List<ShardBench.Lap> laps = new ArrayList<>();
        new ShardBench(scenario, new AtomicLong()::incrementAndGet).play(1, 0, laps::add);

        assertThat(laps).allMatch(lap -> lap.aborts() == 0 && lap.leaderNs() > 0);
        assertThat(laps.stream().mapToLong(ShardBench.Lap::commits).sum())
                .isEqualTo(scenario.stimuli().stream()
                        .mapToLong(stimulus -> stimulus.expects().size())
                        .sum());
    }
}
