package org.rouse.commands;

import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Terminal;
import org.rouse.simulation.Simulation;
import org.rouse.simulation.Traces;
import org.rouse.simulation.play.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "sim", description = "Play a scenario in one process on a virtual clock, and check its record.")
@SuppressWarnings("NullAway.Init")
public final class SimCommand implements Callable<Integer> {
    private static final long PROGRESS_GAP_NS = 2_000_000_000;

    @Parameters(paramLabel = "SCENARIO", description = "The scenario's folder.")
    private Path scenario;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "Where the record goes, in place of any earlier one.")
    private Path out;

    @Option(names = "--seed", paramLabel = "N", description = "In place of the scenario's. One seed gives one record.")
    private @Nullable Long seed;

    // Gives what 'rouse conform' replays. It is off because traces are large, and kept in memory until the run ends.
    // Turn it on
    // to check a port of the firmware. See journal/decisions/devices/chip-image.md.
    @Option(names = "--traces", paramLabel = "DIR", description = "Record each device's trace here.")
    private @Nullable Path traces;

    @Mixin
    private ProtocolOption protocol;

    @Mixin
    private Terminal output;

    private Progress.@Nullable Stage shownStage;
    private long shownNs;

    @Override
    public Integer call() {
        OptionalLong given = seed == null ? OptionalLong.empty() : OptionalLong.of(seed);
        return VerifyCommand.verdict(
                output,
                Traces.record(traces, () -> Simulation.run(scenario, out, given, protocol.protocol(), this::show)));
    }

    /** Paced by the real clock, since the virtual one may run a thousand times as fast. */
    private void show(Progress progress) {
        if (progress.stage() != shownStage || System.nanoTime() - shownNs > PROGRESS_GAP_NS) {
            shownStage = progress.stage();
            shownNs = System.nanoTime();
            output.progress(progress.toString());
        }
    }
}
