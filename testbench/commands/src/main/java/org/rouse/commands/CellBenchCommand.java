package org.rouse.commands;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.launch.fleet.FreePorts;
import org.rouse.launch.ideal.CellBench;
import org.rouse.launch.ideal.Pace;
import org.rouse.scenario.ScenarioFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cell-bench",
        description =
                "Load three real coordinators through cells that lose nothing. It needs Linux, and verifies nothing.")
@SuppressWarnings("NullAway.Init")
public final class CellBenchCommand implements Callable<Integer> {
    private static final double LEAST_CORES_SHOWN = 0.02;

    @Parameters(index = "0", paramLabel = "SCENARIO", description = "A scenario folder. Only its stimuli are played.")
    private Path scenario;

    @Parameters(index = "1", paramLabel = "DIR", description = "A new folder for the coordinators' files.")
    private Path folder;

    @Parameters(
            index = "2..*",
            arity = "1..*",
            paramLabel = "SPEED:SECONDS",
            description = "Each stretch to measure, at so many times the scenario's rate.")
    private List<String> paces;

    @Option(
            names = "--launcher",
            required = true,
            paramLabel = "COMMAND",
            description = "What starts a coordinator, such as ./rouse, another release's, or 'taskset -c 0-9 ./rouse'.")
    private String launcher;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "For the cells (2). One carries about 4,000 firings a second.")
    private int threads = 2;

    @Option(names = "--first-port", paramLabel = "PORT", description = "The first of six. Else any that are free.")
    private int firstPort;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Files.exists(folder) || threads < 1) {
            throw Exit.badInput(threads < 1 ? "--threads must be at least 1" : folder + " exists; name a new folder");
        }
        CellBench bench;
        try {
            List<Pace> parsed = paces.stream().map(Pace::parse).toList();
            bench = new CellBench(ScenarioFolder.load(scenario), parsed, output::progress);
        } catch (IllegalArgumentException mistake) {
            throw Exit.badInput(String.valueOf(mistake.getMessage()));
        }
        bench.run(
                        List.of(launcher.strip().split(" +", -1)),
                        Files.createDirectories(folder),
                        firstPort == 0 ? new FreePorts() : new AtomicInteger(firstPort)::getAndIncrement,
                        threads)
                .forEach(lap -> output.result(lap, () -> text(lap)));
        return Exit.FINE;
    }

    private static String text(CellBench.Lap lap) {
        double cores = lap.cores().values().stream().reduce(0.0, Double::sum);
        return String.format(
                Locale.ROOT,
                "x%s for %d s: %.0f offered, %.0f committed, %.0f aborted a second; p50 %.1f ms, p99 %.1f ms;"
                        + " %.2f cores, %.0f us a commit (%s); the load %.2f",
                lap.pace().speed(),
                lap.pace().seconds(),
                lap.offered(),
                lap.committed(),
                lap.aborted(),
                lap.medianMs(),
                lap.p99Ms(),
                cores,
                cores * 1e6 / Math.max(1, lap.committed()),
                lap.cores().entrySet().stream()
                        .filter(kind -> kind.getValue() >= LEAST_CORES_SHOWN)
                        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                        .map(kind -> String.format(Locale.ROOT, "%s %.2f", kind.getKey(), kind.getValue()))
                        .collect(Collectors.joining(", ")),
                lap.loadCores());
    }
}
