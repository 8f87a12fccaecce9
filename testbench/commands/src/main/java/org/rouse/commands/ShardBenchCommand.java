package org.rouse.commands;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Terminal;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.capacity.ShardBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "shard-bench", description = "Time one building's shard on a scenario, with no radio, network or disk.")
@SuppressWarnings("NullAway.Init")
public final class ShardBenchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "A scenario folder whose site has one building.")
    private Path folder;

    @Option(
            names = "--slowdown",
            paramLabel = "TIMES",
            description = "Let the leader fall behind, as on a processor so many times slower than this one.")
    private double slowdown;

    @Option(
            names = "--warm-laps",
            paramLabel = "N",
            description = "Begin that only after so many laps of ten seconds (1).")
    private int warmLaps = 1;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() {
        new ShardBench(ScenarioFolder.load(folder), ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime)
                .play(warmLaps, slowdown, lap -> output.result(lap, () -> text(lap)));
        return 0;
    }

    private static String text(ShardBench.Lap lap) {
        double commits = Math.max(1, lap.commits());
        return String.format(
                Locale.ROOT,
                "%d commits, %d aborts; a commit takes %.1f us of the leader and %.1f us of the log's loop,"
                        + " %.1f messages and %.0f bytes of log",
                lap.commits(),
                lap.aborts(),
                lap.leaderNs() / commits / 1000,
                lap.logNs() / commits / 1000,
                lap.messages() / commits,
                lap.loggedBytes() / commits);
    }
}
