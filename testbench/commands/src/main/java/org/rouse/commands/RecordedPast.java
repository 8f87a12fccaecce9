package org.rouse.commands;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.cli.terminal.Answers;
import org.rouse.client.Answer;
import org.rouse.client.Audit;
import org.rouse.client.RouseClient;
import org.rouse.client.Trends;
import org.rouse.rules.Priority;
import org.rouse.rules.Setting;
import org.rouse.sequences.ReplayRun;
import org.rouse.site.Site;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;

/** What a cluster has recorded of a stretch of time, as the inputs of a replay. Threads may share it. */
final class RecordedPast {
    private static final int AUDIT_PAGE = 2_000;

    private final RouseClient client;
    private final Site site;
    private final Instant since;
    private final Instant until;
    private final Map<String, List<ReplayRun.Input>> commands = new HashMap<>();
    private final Map<String, Long> readings = new ConcurrentHashMap<>();
    private volatile boolean incomplete;

    RecordedPast(RouseClient client, Site site, Instant since, Instant until) {
        this.client = client;
        this.site = site;
        this.since = since;
        this.until = until;
        for (String next = since.toString(); next != null; ) {
            Audit page = client.records().audit("", "transaction", Instant.parse(next), until, AUDIT_PAGE, false);
            page.records().forEach(this::addCommands);
            if (!page.missing().isEmpty()) {
                incomplete = true;
            }
            next = page.next();
        }
    }

    boolean isIncomplete() {
        return incomplete;
    }

    long readings() {
        return readings.values().stream().mapToLong(count -> count).sum();
    }

    /** Of those bags that are devices, in order of time. */
    List<ReplayRun.Input> inputs(Set<String> bags) {
        return bags.stream()
                .filter(bag -> site.device(bag) != null)
                .flatMap(device ->
                        Stream.concat(reports(device).stream(), commands.getOrDefault(device, List.of()).stream()))
                .sorted(Comparator.comparing(ReplayRun.Input::at))
                .toList();
    }

    /** People's changes to those bags that are setpoints or schedules, as they stand now. */
    Map<String, List<Tuple>> ordersOfSettings(Set<String> bags) {
        return site.bags().stream()
                .filter(bag -> bag.derivation() instanceof Setting && bags.contains(bag.name()))
                .collect(Collectors.toMap(
                        StoreBag::name, bag -> client.read(bag.name(), null, Setting.MOST_ORDERS + 1).entries().stream()
                                .map(entry -> Tuple.ofPlain(entry.tuple()))
                                .filter(tuple -> tuple.size() > 1)
                                .toList()));
    }

    private List<ReplayRun.Reported> reports(String device) {
        List<ReplayRun.Reported> reports = new ArrayList<>();
        client.records().trends(device, since, until, Duration.ZERO, page -> {
            if (page.incomplete()) {
                incomplete = true;
            }
            for (Trends.Series series : page.series()) {
                for (Trends.Row row : series.rows()) {
                    if (row.value() != null && !series.role().equals("output")) {
                        reports.add(new ReplayRun.Reported(
                                Instant.parse(row.at()),
                                device,
                                series.role().equals("health") ? null : series.point(),
                                Tuple.ofPlain(List.of(row.value())).get(0)));
                    }
                }
            }
            return true;
        });
        readings.put(
                device,
                reports.stream().filter(report -> report.point() != null).count());
        return reports;
    }

    private void addCommands(Audit.Item item) {
        for (Answer.Op op : requireNonNull(item.decision()).ops()) {
            if (List.of("put", "hold", "release").contains(op.op()) && !op.preempts()) {
                commands.computeIfAbsent(op.bag(), any -> new ArrayList<>())
                        .add(new ReplayRun.Commanded(
                                Instant.parse(item.at()),
                                op.bag(),
                                Priority.valueOf(requireNonNull(item.priority()).toUpperCase(Locale.ROOT)),
                                Answers.line(op)));
            }
        }
    }
}
