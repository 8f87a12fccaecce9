package org.rouse.commands;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.client.RouseClient;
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
        footer = "%nIt exits with 1 if the cluster may lack some of that time's trends or audit.")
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
    private Output output;

    @Override
    public Integer call() throws IOException {
        Site edited = SiteLoader.load(SiteFiles.read(folder));
        RouseClient client = cluster.client();
        long version = client.status().siteVersion();
        if (version == 0) {
            throw Exit.badInput("the cluster has no site yet, and so no trends; 'rouse test' tries rules without any");
        }
        Site inForce = SiteLoader.loadStored(SiteFiles.of(client.source(version)));
        SiteTimes times = new SiteTimes(inForce.timeZone(), Instant.now());
        Instant from = times.since(since);
        Instant to = Collections.min(
                List.of(times.now(), requireNonNull(times.until(Objects.requireNonNullElse(until, "0"), from))));
        RecordedPast past = new RecordedPast(client, inForce, from, to);
        List<ReplayScope> scopes = ReplayScope.between(inForce, edited);
        List<ReplayRun.Difference> differences = ParallelRequests.map(scopes, scope -> {
                    List<ReplayRun.Input> inputs = past.inputs(scope.bags());
                    Map<String, List<Tuple>> orders = past.ordersOfSettings(scope.bags());
                    Instant start = inputs.isEmpty() ? from : inputs.get(0).at();
                    return new ReplayRun(inForce.only(scope.bags(), scope.names(), orders), inputs, start, to)
                            .against(
                                    new ReplayRun(edited.only(scope.bags(), scope.names(), orders), inputs, start, to));
                })
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(ReplayRun.Difference::kind)
                        .thenComparing(found -> -found.apartMs())
                        .thenComparing(ReplayRun.Difference::subject))
                .toList();
        output.result(
                Map.of("version", version, "readings", past.readings(), "differences", differences),
                () -> scopes.isEmpty()
                        ? "No rule, interlock or limit alarm differs from version " + version + "."
                        : "Played " + Output.count(past.readings(), "reading") + " to version " + version
                                + " and to the edited site. " + text(differences, times));
        if (past.isIncomplete()) {
            output.progress(
                    "This may not be all: a site is out of reach, or a leader has yet to copy some of its records. Ask again later.");
        }
        return past.isIncomplete() ? Exit.FAILED : Exit.FINE;
    }

    private static String text(List<ReplayRun.Difference> differences, SiteTimes times) {
        if (differences.isEmpty()) {
            return "They would have done the same.";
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
                                        + times.local(Instant.parse(found.first())) + "; apart for "
                                        + Output.count((found.apartMs() + 999) / 1000, "second") + " in all"));
        return Output.count(differences.size(), "difference") + ":\n" + rows
                + (differences.size() > MOST_SHOWN ? "\n--json has the rest." : "");
    }
}
