package org.rouse.cli.watching;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.client.Battery;
import org.rouse.client.Rows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "batteries", description = "List the batteries that drain fastest, with the rule that drains each.")
@SuppressWarnings("NullAway.Init")
public final class BatteriesCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..*",
            paramLabel = "WORD",
            description = "Only devices that have these in their name or rule.")
    private List<String> words = List.of();

    @Option(names = "--limit", paramLabel = "N", defaultValue = "20", description = "At most 1000 (${DEFAULT-VALUE}).")
    private int limit;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Rows<Battery> worst = cluster.client().batteries(String.join(" ", words), limit);
        Columns rows =
                new Columns("device", "battery", "estimate", "allowance", "parts", "samples", "counted", "mostly for");
        for (Battery battery : worst.rows()) {
            rows.add(
                    battery.device(),
                    battery.low() ? "low" : "",
                    String.format(Locale.ROOT, "%.1f µA", battery.estimatedUa()),
                    String.format(Locale.ROOT, "%.1f µA", battery.allowanceUa()),
                    battery.parts(),
                    battery.samples(),
                    battery.countedS() + " s",
                    battery.drainedBy() == null
                            ? ""
                            : battery.drainedBy() + " (" + Math.round(100 * battery.drainedShare()) + "%)");
        }
        output.result(
                worst,
                () -> rows + "\n\n" + worst.rows().size() + " of " + Output.count(worst.total(), "device")
                        + ". The drain is an estimate from the parts and samples that each leader\nhas counted since it"
                        + " took over, not the device's own count. Only \"low\" comes from the device.");
        if (!worst.missing().isEmpty()) {
            output.progress("No leader answered for " + String.join(", ", worst.missing()) + ".");
        }
        return worst.missing().isEmpty() ? Exit.FINE : Exit.FAILED;
    }
}
