package org.rouse.cli.watching;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.LinkQuality;
import org.rouse.client.Rows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "links", description = "List the radio links that lose the most frames, after those of silent devices.")
@SuppressWarnings("NullAway.Init")
public final class LinksCommand implements Callable<Integer> {
    private static final List<String> HEADINGS =
            List.of("device", "cell", "health", "hops", "loss_percent", "path_loss_percent");

    @Parameters(
            arity = "0..*",
            paramLabel = "WORD",
            description = "Only devices that have these in their name, cell or health.")
    private List<String> words = List.of();

    @Option(
            names = {"--limit", "--worst"},
            paramLabel = "N",
            defaultValue = "20",
            description = "At most 1000 (${DEFAULT-VALUE}).")
    private int limit;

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
        Rows<LinkQuality> worst = cluster.client().links(String.join(" ", words), limit);
        List<List<Object>> cells =
                worst.rows().stream().map(LinksCommand::cells).toList();
        Columns table = new Columns("device", "cell", "health", "hops", "% lost on a hop", "% lost in all");
        cells.forEach(row -> table.add(row.toArray()));
        output.result(
                worst,
                () -> csv
                        ? AuditTable.sheet(HEADINGS, cells)
                        : table + "\n\n" + cells.size() + " of " + Terminal.count(worst.total(), "link")
                                + ". A gateway learns a link from its traffic, so an idle device may not be listed.");
        return ListPages.exitCode(worst, output);
    }

    private static List<Object> cells(LinkQuality link) {
        return link.hops() == 0
                ? List.of(link.device(), link.cell(), link.health(), "", "", "")
                : List.of(
                        link.device(),
                        link.cell(),
                        link.health(),
                        link.hops(),
                        link.lossPercent(),
                        link.pathLossPercent());
    }
}
