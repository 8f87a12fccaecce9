package org.rouse.cli.bags;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ActiveLatches;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Latch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "latches", description = "List the outputs that safety puts have latched.")
@SuppressWarnings("NullAway.Init")
public final class LatchesCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..*",
            paramLabel = "WORD",
            description = "Only latches that have these in their device, point, commit or rule.")
    private List<String> words = List.of();

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        ActiveLatches found = ActiveLatches.of(cluster.client(), String.join(" ", words));
        output.result(Map.of("latches", found.latches()), () -> text(found));
        if (!found.missing().isEmpty()) {
            output.progress("No leader answered for " + String.join(", ", found.missing()) + ".");
        }
        return found.missing().isEmpty() ? Exit.FINE : Exit.FAILED;
    }

    private static String text(ActiveLatches found) {
        if (found.latches().isEmpty()) {
            return found.missing().isEmpty() ? "Nothing is latched." : "Nothing is latched where a leader answered.";
        }
        Columns rows = new Columns("device", "latched at", "by", "commit");
        for (Latch latch : found.latches()) {
            rows.add(
                    latch.device(),
                    Answers.tuple(List.of(latch.point(), latch.value())) + (latch.owed() ? ", after then" : ""),
                    latch.rule() == null ? "a client" : latch.rule(),
                    latch.txn());
        }
        return rows
                + "\nTo give an output another value, name each of its commits: rouse put --resets COMMIT DEVICE TUPLE";
    }
}
