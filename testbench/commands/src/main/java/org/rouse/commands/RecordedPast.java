package org.rouse.commands;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.client.Answer;
import org.rouse.client.Audit;
import org.rouse.client.Page;
import org.rouse.client.RouseClient;
import org.rouse.client.Trends;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Setting;
import org.rouse.sequences.ReplayRun;
import org.rouse.site.Site;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;

/** What a cluster has recorded of a stretch of time, as the inputs of a replay. Threads may share it. */
final class RecordedPast {
    private static final int AUDIT_PAGE = 2_000;
    private static final int HISTORY_PAGE = 1_000;

    private final RouseClient client;
    private final Site site;
    private final Instant since;
    private final Instant until;
    private final FormerNames names;
    private final List<String> buildings;
    private final Set<String> settings;
    private final Set<String> recalled = new HashSet<>();

    /** By the ids of their transactions. */
    private final Map<String, ReplayRun.Commanded> commands = new LinkedHashMap<>();

    private final Map<String, Long> readings = new ConcurrentHashMap<>();
    private volatile boolean incomplete;

    RecordedPast(RouseClient client, Site site, Instant since, Instant until) {
        this.client = client;
        this.site = site;
        this.since = since;
        this.until = until;
        names = new FormerNames(client.versions(), client::source, site, since);
        incomplete = !names.areAllKnown();
        buildings = client.status().buildingsWithHistory();
        settings = site.bags().stream()
                .filter(bag -> bag.derivation() instanceof Setting)
                .map(StoreBag::name)
                .collect(Collectors.toSet());
        for (String next = since.toString(); next != null; ) {
            Audit page = client.records().audit("", "transaction", Instant.parse(next), until, AUDIT_PAGE, false);
            page.records()
                    .forEach(item -> add(
                            requireNonNull(item.decision()),
                            item.at(),
                            Priority.valueOf(requireNonNull(item.priority()).toUpperCase(Locale.ROOT))));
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

    /** The audit leaves out a program's commits to store bags, so the history is asked for those of these bags. No other thread may use this meanwhile. */
    boolean findCommandsTo(Set<String> bags) {
        int known = commands.size();
        for (StoreBag bag : site.bags()) {
            if (bag.derivation() == null && bags.contains(bag.name()) && recalled.add(bag.name())) {
                names.of(bag.name(), since, until).stream()
                        .flatMap(span -> ParallelRequests.map(buildings, building -> commits(building, span)).stream())
                        .flatMap(List::stream)
                        .forEach(commit -> add(commit, requireNonNull(commit.decided()), Priority.NORMAL));
            }
        }
        return commands.size() > known;
    }

    /** Those of clients, oldest first. */
    private List<Answer> commits(String building, FormerNames.Span span) {
        List<Answer> commits = new ArrayList<>();
        long before = 0;
        do {
            Page page = client.history(building, span.name(), span.since(), span.until(), HISTORY_PAGE, before);
            page.decisions().stream()
                    .filter(decision -> decision.committed() && decision.key() != null)
                    .forEach(commits::add);
            if (page.missed() > 0) {
                incomplete = true;
            }
            before = page.before();
        } while (before != 0);
        Collections.reverse(commits);
        return commits;
    }

    List<ReplayRun.Commanded> commands() {
        return List.copyOf(commands.values());
    }

    /** In order of time. */
    List<ReplayRun.Input> inputs(Set<String> bags) {
        return Stream.<ReplayRun.Input>concat(
                        bags.stream()
                                .filter(bag -> site.device(bag) != null)
                                .flatMap(device -> reports(device).stream()),
                        commands.values().stream().filter(command -> bags.containsAll(command.bags())))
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
        names.of(device, since, until).forEach(span -> addReports(device, span, reports));
        readings.put(
                device,
                reports.stream().filter(report -> report.point() != null).count());
        return reports;
    }

    private void addReports(String device, FormerNames.Span span, List<ReplayRun.Reported> reports) {
        client.records().trends(span.name(), span.since(), span.until(), Duration.ZERO, page -> {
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
    }

    /** Settings are played as they stand now, and a follow-up's lines are in the commit that it follows. */
    private void add(Answer decision, String at, Priority priority) {
        UnaryOperator<String> today = bag -> names.today(bag, Instant.parse(at));
        List<Line> lines = decision.committed() && decision.follows() == null
                ? RecordedLines.of(decision.ops(), bag -> !Names.isBuiltIn(bag) && !settings.contains(today.apply(bag)))
                        .stream()
                        .map(line -> line.bag() == null ? line : line.on(today.apply(line.bag())))
                        .toList()
                : List.of();
        if (!lines.isEmpty()) {
            commands.putIfAbsent(
                    requireNonNull(decision.txn()), new ReplayRun.Commanded(Instant.parse(at), priority, lines));
        }
    }
}
