package org.rouse.commands;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.cli.site.SiteInForce;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.sequences.Renaming;
import org.rouse.sequences.ReplayRun;
import org.rouse.sequences.ReplayScope;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Tuple;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replay",
        description =
                "Say what a site's edits would have done differently, by the cluster's trends. It changes nothing.",
        footer =
                "%nIt exits with 1 if the cluster may lack some of that time's trends or audit, or if a transaction could not be played.")
@SuppressWarnings("NullAway.Init")
public final class ReplayCommand implements Callable<Integer> {
    private static final int MOST_SHOWN = 200;

    @Parameters(paramLabel = "SITE", description = "The edited site's folder.")
    private Path folder;

    @Option(names = "--since", defaultValue = "24h", paramLabel = "WHEN", description = SiteTimes.SINCE_HELP)
    private String since;

    @Option(names = "--until", paramLabel = "WHEN", description = SiteTimes.UNTIL_HELP)
    private @Nullable String until;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Site edited = SiteLoader.load(SiteFiles.read(folder));
        RouseClient client = cluster.client();
        long version = client.status().siteVersion();
        if (version == 0) {
            throw Exit.badInput("the cluster has no site yet, and so no trends; 'rouse test' tries rules without any");
        }
        SiteInForce running = SiteInForce.fetch(version, client);
        Site inForce = running.site();
        SiteChangePreview preview = running.preview(edited, client);
        Map<String, String> renames = new HashMap<>(preview.renames());
        renames.putAll(preview.renamedBags());
        Renaming renaming = new Renaming(renames, preview.ruleSuccessors().newNames());
        SiteTimes times = new SiteTimes(inForce.timeZone(), Instant.now());
        Instant from = times.since(since);
        Instant to = Collections.min(
                List.of(times.now(), requireNonNull(times.until(Objects.requireNonNullElse(until, "0"), from))));
        RecordedPast past = new RecordedPast(client, inForce, from, to);
        List<ReplayScope> scopes = scopes(inForce, edited, renaming, past);
        Set<String> unplayed = new ConcurrentSkipListSet<>();
        List<ReplayRun.Difference> differences = ParallelRequests.map(scopes, scope -> {
                    List<ReplayRun.Input> inputs = past.inputs(scope.bags());
                    Map<String, List<Tuple>> orders = past.ordersOfSettings(scope.bags());
                    Instant start = inputs.isEmpty() ? from : inputs.get(0).at();
                    ReplayRun run = new ReplayRun(
                            inForce.only(scope.bags(), scope.names(), orders), Renaming.NONE, inputs, start, to);
                    unplayed.addAll(run.unplayed());
                    Map<String, List<Tuple>> carried = new HashMap<>();
                    orders.forEach((bag, tuples) -> carried.put(renames.getOrDefault(bag, bag), tuples));
                    ReplayScope renamed = scope.edited(renaming);
                    return run.against(new ReplayRun(
                            edited.only(renamed.bags(), renamed.names(), carried), renaming, inputs, start, to));
                })
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(ReplayRun.Difference::kind)
                        .thenComparing(found -> -found.apartMs())
                        .thenComparing(ReplayRun.Difference::subject))
                .toList();
        output.result(
                Map.of(
                        "version",
                        version,
                        "readings",
                        past.readings(),
                        "differences",
                        differences,
                        "unplayed",
                        unplayed),
                () -> scopes.isEmpty()
                        ? "No rule, interlock or limit alarm differs from version " + version + "."
                        : "Played " + Terminal.count(past.readings(), "reading") + " to version " + version
                                + " and to the edited site. "
                                + text(differences, unplayed.isEmpty() && !past.isIncomplete(), times)
                                + text(unplayed));
        if (past.isIncomplete()) {
            output.progress(
                    "This may not be all: some records of that time, or versions of the site, are out of reach or no longer kept. Ask again later, or for a shorter time.");
        }
        return past.isIncomplete() || !unplayed.isEmpty() ? Exit.FAILED : Exit.FINE;
    }

    /** A transaction that is found for one bag may bring in others. */
    private static List<ReplayScope> scopes(Site inForce, Site edited, Renaming renaming, RecordedPast past) {
        List<ReplayScope> scopes;
        do {
            scopes = ReplayScope.between(inForce, edited, renaming, past.commands());
        } while (past.findCommandsTo(
                scopes.stream().flatMap(scope -> scope.bags().stream()).collect(Collectors.toSet())));
        return scopes;
    }

    private static String text(Set<String> unplayed) {
        return unplayed.isEmpty()
                ? ""
                : "\nThis is not all: " + Terminal.count(unplayed.size(), "transaction")
                        + " could not be played to the version in force.\n  "
                        + unplayed.stream().limit(MOST_SHOWN).collect(Collectors.joining("\n  "));
    }

    private static String text(List<ReplayRun.Difference> differences, boolean playedAll, SiteTimes times) {
        if (differences.isEmpty()) {
            return playedAll ? "They would have done the same." : "What could be played shows no difference.";
        }
        Columns rows = new Columns("what", "", "times in force", "edited", "");
        differences.stream()
                .limit(MOST_SHOWN)
                .forEach(found -> rows.add(
                        found.kind(),
                        found.subject(),
                        found.inForce(),
                        found.edited(),
                        found.first() == null
                                ? ""
                                : found.editedValue() + " instead of " + found.wasValue() + " from "
                                        + times.local(Instant.parse(found.first()))
                                        + (found.apartMs() == 0
                                                ? ""
                                                : "; apart for "
                                                        + Terminal.count((found.apartMs() + 999) / 1000, "second")
                                                        + " in all")));
        return Terminal.count(differences.size(), "difference") + ":\n" + rows
                + (differences.size() > MOST_SHOWN ? "\n--json has the rest." : "");
    }
}
