package org.rouse.cli.watching;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Battery;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "batteries",
        description = "List the batteries that drain fastest, with the rule that drains each, or those that are due.")
@SuppressWarnings("NullAway.Init")
public final class BatteriesCommand implements Callable<Integer> {
    private static final List<String> HEADINGS =
            List.of("device", "low", "fitted", "due", "estimated_ua", "allowance_ua", "drained_by");

    @Parameters(
            arity = "0..*",
            paramLabel = "WORD",
            description = "Only devices that have these in their name or rule.")
    private List<String> words = List.of();

    @Option(names = "--limit", paramLabel = "N", defaultValue = "20", description = "At most 1000 (${DEFAULT-VALUE}).")
    private int limit;

    @Option(
            names = "--due",
            paramLabel = "TIME",
            description =
                    "List all that are low, or that by their label battery_fitted should run out within this time, such as 90d.")
    private @Nullable String due;

    // Gives rows that a spreadsheet opens. It is off because the default reads better in a terminal; turn it on for a
    // work order. No gain was measured. See journal/decisions/interfaces/console-operations.md.
    @Option(names = "--csv", description = "Print a table for a spreadsheet.")
    private boolean csv;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Rows<Battery> worst = listed(cluster.client(), String.join(" ", words));
        Columns rows = new Columns(
                "device", "battery", "due", "estimate", "allowance", "parts", "samples", "counted", "mostly for");
        for (Battery battery : worst.rows()) {
            rows.add(
                    battery.device(),
                    battery.low() ? "low" : "",
                    Objects.toString(battery.due(), ""),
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
                () -> csv
                        ? AuditTable.sheet(
                                HEADINGS,
                                worst.rows().stream()
                                        .map(BatteriesCommand::cells)
                                        .toList())
                        : rows + "\n\n" + worst.rows().size() + " of " + Terminal.count(worst.total(), "device")
                                + ". The drain is an estimate from the parts and samples of the last\nday or two, not the device's own count. Only \"low\" comes from the device.\nA due date needs the label battery_fitted in devices.csv.");
        return ListPages.exitCode(worst, output);
    }

    private Rows<Battery> listed(RouseClient client, String search) {
        if (due == null) {
            return client.batteries(search, limit);
        }
        Duration within = WrittenDurations.ofOption(due);
        return ListPages.whole(
                client.batteriesDue(within, search, "", ListPages.ROWS),
                last -> client.batteriesDue(within, search, last.device(), ListPages.ROWS));
    }

    private static List<Object> cells(Battery battery) {
        return List.of(
                battery.device(),
                battery.low(),
                battery.fitted() == null ? "" : LocalDate.parse(battery.fitted()),
                battery.due() == null ? "" : LocalDate.parse(battery.due()),
                new BigDecimal(battery.estimatedUa()).setScale(1, RoundingMode.HALF_UP),
                new BigDecimal(battery.allowanceUa()).setScale(1, RoundingMode.HALF_UP),
                Objects.toString(battery.drainedBy(), ""));
    }
}
