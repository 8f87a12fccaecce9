package org.rouse.commands;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.simulation.search.FaultSearch;
import org.rouse.simulation.soak.Soak;
import org.rouse.simulation.soak.Sweep;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fault-search",
        description = "Aim faults at single messages of small simulated workloads, and check the promises.")
@SuppressWarnings("NullAway.Init")
public final class FaultSearchCommand implements Callable<Integer> {
    private static final int MOST_THREADS = 1_024;

    @Parameters(paramLabel = "MODE", description = "deposed, storm or each.")
    private FaultSearch.Mode mode;

    @Option(names = "--from", paramLabel = "N", description = "The first seed. Default: 1.")
    private long from = 1;

    @Option(names = "--seeds", paramLabel = "M", description = "How many. Default: 100.")
    private long seeds = 100;

    @Option(names = "--threads", paramLabel = "T", description = "Default: one a core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--run",
            paramLabel = "R",
            description = "Play only this run of the first seed, and print its messages.")
    private @Nullable Integer run;

    @Option(names = "--out", paramLabel = "DIR", description = "Where --run writes its scenario and record.")
    private @Nullable Path out;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() {
        if (seeds < 1 || threads < 1 || threads > MOST_THREADS) {
            throw Exit.badInput("--seeds must be at least 1, and --threads from 1 to " + MOST_THREADS);
        }
        System.setProperty("org.slf4j.simpleLogger.log.org.rouse", "off");
        if (run != null && out != null) {
            return replay(run, out);
        } else if (run != null || out != null) {
            throw Exit.badInput("--run and --out go together");
        }
        Sweep.Totals totals = Sweep.run(
                LongStream.iterate(from, seed -> seed + 1).limit(seeds),
                threads,
                seed -> FaultSearch.run(mode, seed),
                this::show);
        output.result(
                totals,
                () -> String.join(
                                ", ",
                                Terminal.count(totals.seeds(), "seed"),
                                Terminal.count(totals.faults(), "fault"),
                                Terminal.count(totals.commits(), "commit"))
                        + (totals.failed().isEmpty()
                                ? "; every promise held"
                                : "; " + totals.failed().size() + " failed. See one with: rouse fault-search " + mode
                                        + " --from SEED --run R --out DIR"));
        return totals.failed().isEmpty() ? Exit.FINE : Exit.FAILED;
    }

    private int replay(int number, Path folder) {
        try {
            Soak.Verdict verdict = FaultSearch.replay(mode, from, number, folder, output::progress);
            output.result(
                    verdict, () -> verdict.passed() ? "every promise held" : String.join("\n", verdict.failures()));
            return verdict.passed() ? Exit.FINE : Exit.FAILED;
        } catch (IllegalArgumentException noSuchRun) {
            throw Exit.badInput(String.valueOf(noSuchRun.getMessage()));
        }
    }

    private void show(Soak.Verdict verdict) {
        if (!verdict.passed()) {
            output.progress("seed " + verdict.seed() + ", " + verdict.failures().get(0));
        }
    }
}
