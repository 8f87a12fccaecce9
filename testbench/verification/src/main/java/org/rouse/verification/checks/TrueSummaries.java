package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/** A summary is of one sensor's readings, has their true extremes, hides nothing that feeds a {@code safety} rule or an alarm, and is told of. */
final class TrueSummaries {
    private TrueSummaries() {}

    static void check(History history, Findings findings) {
        List<RecordLine.Skipped> summaries = history.record().extras(RecordLine.Skipped.class);
        if (summaries.isEmpty()) {
            return;
        }
        Set<String> vital = vitalBags(history.scenario().site().rules());
        KnownAlarms alarms = new KnownAlarms(history);
        Set<String> told = new HashSet<>();
        alarms.ofKind("skipped").keySet().forEach(alarm -> told.add(alarm.building()));
        for (RecordLine.Skipped summary : summaries) {
            String building = Names.building(summary.device());
            String flaw = flaw(summary, history.device(summary.device()));
            if (flaw != null) {
                findings.add("a summary of " + summary.device() + " " + flaw, summary);
            } else if (vital.contains(summary.device())) {
                findings.add(
                        "readings of " + summary.device() + " were skipped, though they feed a safety rule or an alarm",
                        summary);
            } else if (alarms.answered(building) && !told.contains(building)) {
                findings.add("readings of " + summary.device() + " were skipped, and no alarm tells of it", summary);
            }
        }
    }

    private static @Nullable String flaw(RecordLine.Skipped summary, @Nullable DeviceHistory device) {
        if (device == null) {
            return "is of no device";
        }
        List<Tuple> tuples = SkippedSpans.readingsOf(summary, device).stream()
                .map(line -> requireNonNull(line.tuple()))
                .toList();
        if (tuples.stream()
                .anyMatch(tuple -> device.role(tuple) != Point.Role.SENSOR
                        || !tuple.get(0).equals(tuples.get(0).get(0)))) {
            return "stands for an event, or for several points";
        }
        if (tuples.size() < summary.count()) {
            DeviceLine newest = device.published(summary.id());
            return newest == null ? null : "stands for a sample that is no reading";
        }
        List<Value> values = tuples.stream()
                .map(tuple -> tuple.get(1))
                .sorted(Comparator.comparing(TrueSummaries::rank))
                .toList();
        Tuple extremes = Tuple.of(values.get(0), values.get(values.size() - 1));
        return extremes.equals(summary.extremes()) ? null : "has the wrong extremes: they were " + extremes;
    }

    private static BigDecimal rank(Value value) {
        return value instanceof Value.Decimal decimal
                ? decimal.number()
                : value.equals(Value.of(true)) ? BigDecimal.ONE : BigDecimal.ZERO;
    }

    /** What {@code safety} rules and rules with an alarm look at, and what the rules look at that change any of that. */
    private static Set<String> vitalBags(List<Rule> rules) {
        Set<String> vital = new HashSet<>(Set.of(Names.ALARMS));
        for (int before = 0; before < vital.size(); ) {
            before = vital.size();
            for (Rule rule : rules) {
                if (rule.priority() == Priority.SAFETY
                        || rule.lines().stream().anyMatch(line -> changes(line) && vital.contains(line.bag()))) {
                    rule.lines().stream().filter(Line.Seek.class::isInstance).forEach(line -> vital.add(line.bag()));
                }
            }
        }
        return vital;
    }

    private static boolean changes(Line line) {
        return line instanceof Line.Put || line.is(Line.Verb.GET) || line.is(Line.Verb.DROP);
    }
}
