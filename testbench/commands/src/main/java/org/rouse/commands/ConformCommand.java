package org.rouse.commands;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.launch.chip.ChipReplay;
import org.rouse.launch.chip.Emulator;
import org.rouse.launch.chip.ReplayCosts;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "conform",
        description = "Replay simulated devices' traces on a chip's image, and count what they cost it.")
@SuppressWarnings("NullAway.Init")
public final class ConformCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "IMAGE", description = "What radio/chip/build made.")
    private Path image;

    @Parameters(index = "1", paramLabel = "TRACES", description = "A trace, or a folder with traces at any depth.")
    private Path traces;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        ChipReplay.Result result = ChipReplay.run(new Emulator(image), traces);
        output.result(result, () -> describe(result));
        return result.differences().isEmpty() ? Exit.FINE : Exit.FAILED;
    }

    private static String describe(ChipReplay.Result result) {
        ReplayCosts.Summary costs = result.costs();
        List<String> lines = new ArrayList<>(result.differences());
        if (!lines.isEmpty()) {
            lines.add("The image failed " + lines.size() + " of " + Terminal.count(result.traces(), "trace") + ".");
            return String.join("\n", lines);
        }
        lines.add(String.format(Locale.ROOT, "%-18s%9s%11s%11s%11s", "instructions", "count", "median", "p99", "most"));
        for (ReplayCosts.Spread spread : costs.instructions()) {
            lines.add(String.format(
                    Locale.ROOT,
                    "%-18s%,9d%,11d%,11d%,11d",
                    spread.work(),
                    spread.count(),
                    spread.median(),
                    spread.p99(),
                    spread.most()));
        }
        lines.add(String.format(
                Locale.ROOT,
                "A turn allocates %,d bytes, and collecting is %.1f%% of the work. At most %,d bytes were live, and %,d on the stack.",
                costs.allocatedBytesPerTurn(),
                100 * costs.collectingShare(),
                costs.liveBytes(),
                costs.stackBytes()));
        lines.add("The image repeated " + Terminal.count(result.traces(), "trace") + " byte for byte: "
                + Terminal.count(costs.turns(), "turn") + " and " + Terminal.count(costs.boots(), "boot") + ".");
        return String.join("\n", lines);
    }
}
