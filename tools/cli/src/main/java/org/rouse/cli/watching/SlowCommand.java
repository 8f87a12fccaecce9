package org.rouse.cli.watching;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Rows;
import org.rouse.client.SlowRule;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "slow", description = "List the rules or rooms that wait longest, and the device that holds each up.")
@SuppressWarnings("NullAway.Init")
public final class SlowCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..*",
            paramLabel = "WORD",
            description = "Only those that have these in their name, or in their slowest device or its cell.")
    private List<String> words = List.of();

    @Option(
            names = "--by",
            paramLabel = "WHAT",
            defaultValue = "rule",
            description = "rule, room or template (${DEFAULT-VALUE}).")
    private String by;

    @Option(
            names = {"--limit", "--worst"},
            paramLabel = "N",
            defaultValue = "20",
            description = "At most 1000 (${DEFAULT-VALUE}).")
    private int limit;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Rows<SlowRule> worst = cluster.client().slow(String.join(" ", words), by, limit);
        Columns table = new Columns(
                by, "building", "firings", "mean", "worst", "slowest device", "its share", "its link", "its cell");
        for (SlowRule row : worst.rows()) {
            table.add(
                    row.name(),
                    row.building(),
                    row.firings(),
                    row.meanMs() + " ms",
                    row.worstMs() + " ms",
                    requireNonNullElse(row.device(), ""),
                    row.device() == null ? "" : percent(row.deviceShare()),
                    row.hops() == 0
                            ? ""
                            : Terminal.count(row.hops(), "hop") + ", " + row.lossPercent() + "% lost on each",
                    row.cell() == null
                            ? ""
                            : row.cell() + ": " + percent(row.channelUse()) + " busy, adds " + row.gatewayDelayMs()
                                    + " ms");
        }
        output.result(
                worst,
                () -> table + "\n\n" + worst.rows().size() + " of " + worst.total()
                        + " that fired in the last day or two. The link and the cell are as they are now.");
        return ListPages.exitCode(worst, output);
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }
}
