package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.io.StringReader;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.Severity;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Reads alarms.csv, which declares limit alarms, and gives any alarm its severity, route and escalation. */
final class AlarmTable {
    private static final String FILE = SiteFiles.ALARMS;
    private static final List<String> OF_A_LIMIT =
            List.of("point", "above", "below", "equals", "delay", "deadband", "text");
    private static final List<String> OPTIONAL = Stream.of(
                    List.of("for"), OF_A_LIMIT, List.of("severity", "route", "escalate_after", "escalate_to", "notes"))
            .flatMap(List::stream)
            .toList();
    private static final Table TABLE = new Table(FILE, List.of("alarm"), OPTIONAL);
    private static final int MOST_ROWS = 100_000;
    private static final int MOST_LIMITS = 500_000;
    private static final int MOST_ROUTES_COMPARED = 500;

    private final Map<String, AlarmLimit> limits = new LinkedHashMap<>();
    private final List<AlarmPolicy> ofLimits = new ArrayList<>();
    private final Map<Long, AlarmPolicy> othersByLine = new LinkedHashMap<>();
    private final Inventory inventory;
    private final SiteWeight weight;
    private final Set<String> ruleNames = new HashSet<>();
    private final Set<String> limitNames = new HashSet<>();
    private final Map<String, Long> firstLineByRoute = new LinkedHashMap<>();

    AlarmTable(
            SiteFiles files,
            Inventory inventory,
            List<Rule> rules,
            SiteWeight weight,
            SiteFindings findings,
            SiteFindings warnings) {
        this.weight = weight;
        this.inventory = inventory;
        String text = files.files().get(FILE);
        if (text == null) {
            return;
        }
        // A rule with a mistake is missing from the list, and so is no cause for a second one here.
        boolean hasAllRules = findings.isEmpty();
        SiteFindings mistakes = findings.stricter();
        rules.forEach(rule -> ruleNames.addAll(List.of(rule.name(), rule.name().split(":", 2)[0])));
        TABLE.read(new StringReader(text), this::add, mistakes::add);
        Set<String> known = new TreeSet<>(Severity.kindsOfAlarm());
        Stream.of(Set.of("*"), ruleNames, limitNames).forEach(known::addAll);
        othersByLine.forEach((line, policy) -> {
            if (hasAllRules && !known.contains(policy.alarm())) {
                mistakes.add(
                        FILE,
                        line,
                        Names.quoted(policy.alarm()) + " is no rule and no kind of alarm, and has no point and limit"
                                + Names.suggestion(policy.alarm(), known));
            }
        });
        warnOfMistypedRoutes(warnings);
    }

    /** Any word makes a route, so a slip sends alarms where nobody listens. Routes such as ward-1 and ward-2 are meant to differ. */
    private void warnOfMistypedRoutes(SiteFindings warnings) {
        Map<String, String> routeByStem = new LinkedHashMap<>();
        firstLineByRoute.forEach((route, line) -> {
            String stem = route.replaceAll("[-_]?\\d+|[-_].$", "");
            if (stem.length() > 4
                    && routeByStem.size() < MOST_ROUTES_COMPARED
                    && routeByStem.putIfAbsent(stem, route) == null) {
                routeByStem.entrySet().stream()
                        .filter(other -> Names.isOneEditFrom(stem, other.getKey()))
                        .findFirst()
                        .ifPresent(other -> warnings.add(
                                FILE,
                                line,
                                "the routes " + Names.quoted(route) + " and " + Names.quoted(other.getValue())
                                        + " differ by one letter; if one is mistyped, its alarms reach nobody"));
            }
        });
    }

    List<AlarmLimit> limits() {
        return List.copyOf(limits.values());
    }

    /** A limit alarm's own row comes before any other. */
    List<AlarmPolicy> policies() {
        return Stream.concat(ofLimits.stream(), othersByLine.values().stream()).toList();
    }

    private void add(Row row) {
        if (!row.labels().isEmpty()) {
            String heading = row.labels().firstKey();
            throw new BadCell("there is no column " + Names.quoted(heading)
                    + " here, so rename it, or move its text to notes" + Names.suggestion(heading, OPTIONAL));
        }
        if (OF_A_LIMIT.stream().anyMatch(row::has)) {
            addLimits(row);
            return;
        }
        String place = row.has("for") ? row.text("for") : "*";
        NameTree tree = inventory.deviceNames().tree();
        if (row.has("for") && tree.names(place).isEmpty() && tree.zones(place).isEmpty()) {
            throw row.bad("for", "matches no device, zone or building");
        }
        othersByLine.put(row.line(), policy(row, row.required("alarm"), place));
    }

    private void addLimits(Row row) {
        String name = word(row, "alarm");
        limitNames.add(name);
        if (ruleNames.contains(name) || Severity.kindsOfAlarm().contains(name)) {
            throw row.bad("alarm", "is the name of a rule or of a kind of alarm; give a limit alarm a name of its own");
        }
        if (row.has("equals") == (row.has("above") || row.has("below"))) {
            throw new BadCell("a limit alarm needs above, below or both, or else equals");
        }
        String pointName = row.required("point");
        boolean found = false;
        for (String deviceName : inventory.deviceNames().tree().names(row.required("for"))) {
            SiteDevice device = requireNonNull(inventory.device(deviceName));
            for (Point point : device.points()) {
                if (point.name().equals(pointName)) {
                    found = true;
                    AlarmLimit limit = limit(row, name + ":" + deviceName, deviceName, point);
                    weight.addLimit(limit);
                    String excess = weight.excess();
                    if (excess != null) {
                        throw new BadCell(excess);
                    }
                    if (!device.outOfService() && limits.putIfAbsent(limit.name(), limit) != null) {
                        throw row.bad("alarm", "is on " + deviceName + " already; give this row another name");
                    }
                }
            }
            if (limits.size() > MOST_LIMITS) {
                throw new BadCell("a site has at most " + MOST_LIMITS + " limit alarms");
            }
        }
        if (!found) {
            throw row.bad("for", "matches no device that has the point " + Names.quoted(pointName));
        }
        ofLimits.add(policy(row, name, row.text("for")));
    }

    private static AlarmLimit limit(Row row, String name, String device, Point point) {
        if (point.role() != Point.Role.SENSOR) {
            throw row.bad("point", "is no sensor of " + device + "; write a rule with an alarm line for it");
        }
        if (row.has("equals") ? row.has("deadband") : point.type() != Point.Type.NUMBER) {
            throw new BadCell("above, below and deadband are for numbers, and do not go with equals; " + point.name()
                    + " of " + device + " is a " + point.type());
        }
        Value equalTo = row.has("equals") ? row.value("equals", point.type()) : null;
        BigDecimal above = row.has("above") ? row.decimal("above") : null;
        BigDecimal below = row.has("below") ? row.decimal("below") : null;
        BigDecimal deadband = row.has("deadband") ? row.decimal("deadband") : BigDecimal.ZERO;
        if (deadband.signum() < 0) {
            throw row.bad("deadband", "is below zero");
        }
        if (above != null && below != null && above.subtract(deadband).compareTo(below.add(deadband)) < 0) {
            throw new BadCell(
                    "no reading would be normal; above is the high limit and below the low one, and they must be two deadbands apart");
        }
        if ((equalTo != null && point.objectionTo(equalTo) != null)
                || (above != null && point.max() != null && above.compareTo(point.max()) >= 0)
                || (below != null && point.min() != null && below.compareTo(point.min()) <= 0)) {
            throw new BadCell(
                    point.name() + " of " + device
                            + " cannot pass this limit, since a reading outside its min and max is no reading; widen those in points.csv");
        }
        return new AlarmLimit(
                name,
                device,
                point.name(),
                above == null ? null : Value.of(above),
                below == null ? null : Value.of(below),
                equalTo,
                Value.of(deadband),
                time(row, "delay"),
                AlarmText.of(Tuple.of(Value.of(row.text("text")))));
    }

    private AlarmPolicy policy(Row row, String alarm, String place) {
        if (row.number() > MOST_ROWS) {
            throw new BadCell("this table has at most " + MOST_ROWS + " rows; one row can name many devices with a *");
        }
        Severity severity = !row.has("severity")
                ? null
                : Stream.of(Severity.values())
                        .filter(one -> one.name().equalsIgnoreCase(row.text("severity")))
                        .findFirst()
                        .orElseThrow(() -> row.bad("severity", "is not one of " + List.of(Severity.values())));
        Duration after = time(row, "escalate_after");
        if (after.isZero() == row.has("escalate_to")) {
            throw new BadCell("an escalation needs both escalate_after, such as 15m, and the route escalate_to");
        }
        return new AlarmPolicy(alarm, place, severity, route(row, "route"), after, route(row, "escalate_to"));
    }

    private String route(Row row, String column) {
        String route = row.has(column) ? word(row, column).toLowerCase(Locale.ROOT) : "";
        firstLineByRoute.putIfAbsent(route, row.line());
        return route;
    }

    private static String word(Row row, String column) {
        String word = row.required(column);
        String flaw =
                word.contains("/") || word.contains(":") ? "holds a / or a colon; use one word" : Names.flaw(word);
        if (flaw != null) {
            throw row.bad(column, flaw);
        }
        return word;
    }

    private static Duration time(Row row, String column) {
        try {
            return row.has(column) ? WrittenDurations.ofField(row.text(column)) : Duration.ZERO;
        } catch (BadCell bad) {
            throw row.bad(column, String.valueOf(bad.getMessage()));
        }
    }
}
