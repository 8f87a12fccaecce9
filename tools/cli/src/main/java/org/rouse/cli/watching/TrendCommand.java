package org.rouse.cli.watching;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Trends;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trend",
        description = "Show or export what a point has shown, or all of a device's.",
        footer =
                "%nTime that was not observed is a gap. It exits with 1 if the building's leader may lack some of its trends.")
@SuppressWarnings("NullAway.Init")
public final class TrendCommand implements Callable<Integer> {
    private static final int MOST_IN_MEMORY = 200_000;
    private static final List<String> OF_CHANGES = List.of("time", "zone", "device", "point", "value", "note");
    private static final List<String> OF_INTERVALS =
            List.of("time", "zone", "device", "point", "mean", "min", "max", "last", "samples", "observed_s", "note");

    @Parameters(
            paramLabel = "POINT",
            description = "Such as b01/c01/lab-1/co2.ppm, or a device's name alone, or with .health.")
    private String name;

    @Option(names = "--since", defaultValue = "24h", paramLabel = "WHEN", description = SiteTimes.SINCE_HELP)
    private String since;

    @Option(names = "--until", paramLabel = "WHEN", description = SiteTimes.UNTIL_HELP)
    private @Nullable String until;

    @Option(
            names = "--every",
            defaultValue = "0",
            paramLabel = "TIME",
            description =
                    "A row for each interval, such as 15m, with its mean, least and greatest. Else one for each change.")
    private String interval;

    // Gives rows that a spreadsheet opens, however many. It is off because the default reads better in a terminal; turn
    // it on for a chart.
    // No gain was measured. See journal/decisions/alarms-and-records/audit-and-trends.md.
    @Option(names = "--csv", description = "Print a table for a spreadsheet.")
    private boolean csv;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    private final Map<List<String>, Trends.Series> gathered = new LinkedHashMap<>();
    private boolean hasHeading;
    private boolean incomplete;

    @Override
    public Integer call() throws IOException {
        Duration every = WrittenDurations.ofOption(interval);
        RouseClient client = cluster.client();
        SiteTimes times = new SiteTimes(client.status().zone(), Instant.now());
        Instant from = times.startOfInterval(since, every);
        List<String> headings = every.isZero() ? OF_CHANGES : OF_INTERVALS;
        boolean streams = csv && !output.isJson();
        read(client, times.intervals(from, times.until(until, from), every), page -> {
            incomplete |= page.incomplete();
            if (streams) {
                print(page, headings, rows(page.series(), every, times));
            } else {
                gather(page);
            }
            return !output.isClosed();
        });
        if (!streams) {
            output.result(
                    Map.of(
                            "series",
                            gathered.values(),
                            "time_zone",
                            times.zone().getId()),
                    () -> {
                        Columns table = new Columns(headings.toArray());
                        rows(gathered.values(), every, times).forEach(row -> table.add(row.toArray()));
                        return table.toString();
                    });
        }
        if (incomplete) {
            output.progress(
                    "This may not be all: the building's leader has yet to copy some of its trends, or they are lost. Ask again later.");
        }
        return incomplete ? Exit.FAILED : Exit.FINE;
    }

    /** A device that has left the site may be known in only some of the time. */
    private void read(RouseClient client, List<SiteTimes.Intervals> runs, Predicate<Trends> reader) {
        int unknown = 0;
        for (SiteTimes.Intervals run : runs) {
            try {
                client.records().trends(name, run.since(), run.until(), run.every(), reader);
            } catch (RejectedException rejected) {
                if (rejected.status() != HttpURLConnection.HTTP_NOT_FOUND || ++unknown == runs.size()) {
                    throw rejected;
                }
            }
        }
    }

    private void print(Trends page, List<String> headings, List<List<String>> rows) {
        if (!hasHeading) {
            output.result(page, () -> AuditTable.heading(headings));
            hasHeading = true;
        }
        if (!rows.isEmpty()) {
            output.result(page, () -> AuditTable.rows(rows));
        }
    }

    private void gather(Trends page) {
        for (Trends.Series series : page.series()) {
            gathered.computeIfAbsent(
                            List.of(series.point(), series.role()),
                            any -> new Trends.Series(series.device(), series.point(), series.role(), new ArrayList<>()))
                    .rows()
                    .addAll(series.rows());
        }
        if (gathered.values().stream().mapToInt(series -> series.rows().size()).sum() > MOST_IN_MEMORY) {
            throw Exit.badInput(
                    "that is over " + MOST_IN_MEMORY + " rows; use --csv, a longer --every or a shorter time");
        }
    }

    /** In order of time. */
    private List<List<String>> rows(Collection<Trends.Series> all, Duration every, SiteTimes times) {
        List<Map.Entry<Instant, List<String>>> rows = new ArrayList<>();
        for (Trends.Series series : all) {
            for (Trends.Row row : series.rows()) {
                Instant at = Instant.parse(row.at());
                List<String> cells = new ArrayList<>(
                        List.of(times.local(at), times.offset(at), cell(series.device()), cell(series.point())));
                if (every.isZero()) {
                    cells.addAll(List.of(
                            cell(row.value()),
                            row.value() == null ? "gap" : row.carried() ? "carried" : row.instant() ? "instant" : ""));
                } else {
                    long observedMs = requireNonNull(row.observedMs());
                    boolean isEvent = series.role().equals("event");
                    Stream.of(
                                    row.mean(),
                                    row.min(),
                                    row.max(),
                                    row.value(),
                                    row.samples(),
                                    isEvent
                                            ? null
                                            : BigDecimal.valueOf(observedMs, 3).stripTrailingZeros())
                            .map(this::cell)
                            .forEach(cells::add);
                    cells.add(
                            isEvent
                                            || observedMs
                                                    == times.lengthOfInterval(at, every)
                                                            .toMillis()
                                    ? ""
                                    : row.value() == null ? "gap" : "partial");
                }
                rows.add(Map.entry(at, cells));
            }
        }
        return rows.stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private String cell(@Nullable Object value) {
        if (value instanceof String text) {
            return csv ? AuditTable.asText(text) : text;
        }
        return value instanceof BigDecimal number ? number.toPlainString() : Objects.toString(value, "");
    }
}
