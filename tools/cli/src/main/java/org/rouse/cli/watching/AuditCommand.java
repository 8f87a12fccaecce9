package org.rouse.cli.watching;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Audit;
import org.rouse.client.Records;
import org.rouse.client.RouseClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "audit",
        description = "Show or export people's actions, alarms and safety firings, the newest last.",
        footer = "%nIt exits with 1 if it may lack some of that time, or if the limit cuts a --csv short.")
@SuppressWarnings("NullAway.Init")
public final class AuditCommand implements Callable<Integer> {
    private static final int USUAL = 50;
    private static final int MOST_IN_MEMORY = 200_000;
    private static final int PAGE = 2_000;

    @Parameters(
            arity = "0..1",
            defaultValue = "",
            paramLabel = "NAME",
            description =
                    "Only this building, zone, device, rule, template, token, key, alarm, or kind of action or alarm.")
    private String name;

    @Option(names = "--since", defaultValue = "24h", paramLabel = "WHEN", description = SiteTimes.SINCE_HELP)
    private String since;

    @Option(names = "--until", paramLabel = "WHEN", description = SiteTimes.UNTIL_HELP)
    private @Nullable String until;

    @Option(
            names = "--kind",
            defaultValue = "",
            paramLabel = "KIND",
            description = "Only action, transaction, firing or alarm.")
    private String kind;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "At most the newest so many (" + USUAL + ", or all with --csv).")
    private @Nullable Integer given;

    // Gives rows that a spreadsheet opens. It is off because the default reads better in a terminal; turn it on for a
    // surveyor.
    // No gain was measured. See journal/decisions/alarms-and-records/audit-and-trends.md.
    @Option(names = "--csv", description = "Print a table for a spreadsheet.")
    private boolean csv;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    private final Set<String> missing = new TreeSet<>();

    @Override
    public Integer call() throws IOException {
        if (given != null && (given < 1 || given > MOST_IN_MEMORY)) {
            throw Exit.badInput("--limit is from 1 to " + MOST_IN_MEMORY + "; --csv without it exports all");
        }
        RouseClient client = cluster.client();
        SiteTimes times = new SiteTimes(client.status().zone(), Instant.now());
        Instant from = times.since(since);
        Instant to = times.until(until, from);
        boolean isCut = false;
        if (csv && given == null && !output.isJson()) {
            export(client.records(), from, to, times);
        } else {
            isCut = showNewest(client.records(), from, to, times);
        }
        if (isCut) {
            output.progress("There may be more before these. Take them with --until, a higher --limit, or --csv.");
        }
        if (!missing.isEmpty()) {
            output.progress(
                    "This may not be all of " + String.join(", ", missing)
                            + ": a site is out of reach, a leader has yet to copy its share, or a file is lost. Ask again later.");
        }
        return missing.isEmpty() && !(isCut && csv) ? Exit.FINE : Exit.FAILED;
    }

    /** A page at a time, since six years need not fit in memory. */
    private void export(Records records, Instant from, @Nullable Instant to, SiteTimes times) {
        for (Instant next = from; next != null && !output.isClosed(); ) {
            Audit page = records.audit(name, kind, next, to, PAGE, false);
            if (next.equals(from)) {
                output.result(page, () -> AuditTable.heading(AuditRows.HEADINGS));
            }
            if (!page.records().isEmpty()) {
                output.result(page, () -> AuditRows.csv(page.records(), times));
            }
            next = after(page);
        }
    }

    /** Tells whether the limit may have left some out. */
    private boolean showNewest(Records records, Instant from, @Nullable Instant to, SiteTimes times) {
        int limit = given != null ? given : USUAL;
        List<Audit.Item> found = new ArrayList<>();
        Instant next = to;
        do {
            Audit page = records.audit(name, kind, from, next, Math.min(PAGE, limit - found.size()), true);
            found.addAll(page.records());
            next = after(page);
        } while (next != null && found.size() < limit);
        List<Audit.Item> shown = new ArrayList<>(found.subList(0, Math.min(limit, found.size())));
        Collections.reverse(shown);
        output.result(
                Map.of("records", shown),
                () -> csv
                        ? (AuditTable.heading(AuditRows.HEADINGS) + "\n" + AuditRows.csv(shown, times)).stripTrailing()
                        : AuditRows.text(shown, times));
        return next != null || found.size() > limit;
    }

    private @Nullable Instant after(Audit page) {
        missing.addAll(page.missing());
        return page.next() == null ? null : Instant.parse(page.next());
    }
}
