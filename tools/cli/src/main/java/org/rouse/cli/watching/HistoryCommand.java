package org.rouse.cli.watching;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Actions;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.rules.Names;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "history",
        description = "Show past decisions, acknowledgements and edits, and the token behind each, the newest last.",
        footer =
                "%nIt exits with 1 if some of that time is no longer kept by any member that answers, if the limit cuts a --csv short, or if it finds nothing under a path that the site lacks.")
@SuppressWarnings("NullAway.Init")
public final class HistoryCommand implements Callable<Integer> {
    private static final int USUAL = 50;
    private static final int MOST = 200_000;

    @Parameters(
            arity = "0..1",
            defaultValue = "",
            paramLabel = "NAME",
            description =
                    "Only this rule, template, key, transaction, bag, zone, token, owner of a hold or kind of action.")
    private String name;

    @Option(names = "--since", defaultValue = "1h", paramLabel = "WHEN", description = SiteTimes.SINCE_HELP)
    private String since;

    @Option(names = "--until", paramLabel = "WHEN", description = SiteTimes.UNTIL_HELP)
    private @Nullable String until;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "At most the newest so many (" + USUAL + ", or " + MOST + " with --csv).")
    private @Nullable Integer given;

    // Gives rows that a spreadsheet opens. It is off because the default reads better in a terminal; turn it on for an
    // audit. No gain was measured. See journal/decisions/alarms-and-records/audit-trail.md.
    @Option(names = "--csv", description = "Print a table for a spreadsheet.")
    private boolean csv;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        int limit = given != null ? given : csv ? MOST : USUAL;
        if (limit < 1 || limit > MOST) {
            throw Exit.badInput("--limit is from 1 to " + MOST + "; take more in stretches, with --since and --until");
        }

        RouseClient client = cluster.client();
        Status status = client.status();
        SiteTimes times = new SiteTimes(status.zone(), Instant.now());
        Instant from = times.since(since);
        Instant to = times.until(until, Instant.EPOCH);
        MergedHistory recalled = new MergedHistory(
                status.buildingsWithHistory(),
                limit,
                (building, most, before) -> client.history(building, name, from, to, most, before));
        Actions actions = client.actions(name, from, to, limit);
        List<AuditEntry> shown = AuditEntry.newest(recalled.decisions(), actions.actions(), limit);
        output.result(
                Map.of("decisions", recalled.decisions(), "actions", actions.actions()),
                () -> csv ? AuditTable.of(shown) : text(shown));
        recalled.missed()
                .forEach((building, missed) -> output.progress("This may not be all: no member of " + building
                        + " that answers has " + Terminal.count(missed, "earlier decision") + "."));
        if (actions.forgottenUntil() != null) {
            output.progress(
                    "This may not be all: the record up to " + actions.forgottenUntil()
                            + " is not whole. Old acknowledgements and edits make room for new ones, and a backup has no history.");
        }
        Set<String> unseen = new TreeSet<>(actions.missing());
        status.buildings().stream().filter(Status.Building::isUnseen).forEach(building -> unseen.add(building.name()));
        if (!unseen.isEmpty()) {
            output.progress("This is not all: these are kept at a site that cannot be reached: "
                    + String.join(", ", unseen) + ".");
        }
        boolean cut = recalled.isCut()
                || recalled.decisions().size() + actions.actions().size() > limit
                || actions.actions().size() == limit;
        if (cut) {
            output.progress("This may not be all: it stops at the newest " + limit
                    + ". Take the rest with --until, or a higher --limit.");
        }
        if (!recalled.missed().isEmpty() || !unseen.isEmpty() || actions.forgottenUntil() != null || (cut && csv)) {
            return Exit.FAILED;
        }
        String unknown = shown.isEmpty() ? whyUnknown(client, status) : null;
        if (unknown != null) {
            output.progress("Check the name, since " + unknown);
        }
        return unknown == null ? Exit.FINE : Exit.FAILED;
    }

    /** Null unless the name is a path that the site is known to lack. Any other name may be a key's or a token's. */
    private @Nullable String whyUnknown(RouseClient client, Status status) {
        if (!name.contains("/") || status.buildings().stream().anyMatch(building -> building.leader() == null)) {
            return null;
        }
        try {
            client.why(name);
            return null;
        } catch (RejectedException rejected) {
            return rejected.status() == HTTP_NOT_FOUND && !mayBeAZone(client) ? rejected.getMessage() : null;
        }
    }

    private boolean mayBeAZone(RouseClient client) {
        try {
            client.zones(name, "", 1);
            return true;
        } catch (RejectedException rejected) {
            return rejected.status() != HTTP_NOT_FOUND;
        }
    }

    private String text(List<AuditEntry> entries) {
        if (!entries.isEmpty()) {
            return entries.stream().map(AuditEntry::text).collect(Collectors.joining("\n"));
        }
        return name.isEmpty()
                ? "Nothing was decided in that time."
                : "Nothing in that time has the name " + Names.quoted(name) + ".";
    }
}
