package org.rouse.site;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.tuples.Value;

/** What a site declares of the numbers in its rules' alarms: by {@code measured} or {@code named}, or by a point's unit or deadband. */
public final class DeclaredNumbers {
    private final Map<String, AlarmNumbers.Declared> byRule = new HashMap<>();
    private final Set<String> rulesWithWords = new HashSet<>();

    public AlarmNumbers.Declared of(Rule rule) {
        return byRule.getOrDefault(rule.name(), AlarmNumbers.Declared.NONE);
    }

    /** Whether the rule says {@code measured} or {@code named}, which a coordinator of cluster version 5 cannot read. */
    public boolean areWrittenIn(Rule rule) {
        return rulesWithWords.contains(rule.name());
    }

    /** @param warn gets the line to write for each number that stays unclear */
    void add(
            Rule rule,
            AlarmNumbers.Declared written,
            Inventory inventory,
            Set<String> workedOut,
            Consumer<String> warn) {
        if (!written.equals(AlarmNumbers.Declared.NONE)) {
            rulesWithWords.add(rule.name());
        }
        if (AlarmNumbers.linesOf(rule).isEmpty()) {
            return;
        }
        Tables tables = new Tables(inventory, workedOut);
        AlarmNumbers numbers = new AlarmNumbers(rule, tables, written);
        Set<String> measured = rule.lines().stream()
                .flatMap(line -> line.variables().stream())
                .filter(numbers::isMeasured)
                .collect(Collectors.toCollection(HashSet::new));
        for (String variable : numbers.unclear()) {
            List<@Nullable Point> points = rule.lines().stream()
                    .filter(line ->
                            line instanceof Line.Seek && line.variables().contains(variable))
                    .<@Nullable Point>map(line -> tables.pointOf((Line.Seek) line))
                    .toList();
            if (points.stream().allMatch(point -> point != null && isNoName(point))) {
                measured.add(variable);
            } else if (rule.when().stream().noneMatch(line -> line.is(Line.Verb.GET))) {
                warn.accept("each value of ?" + variable
                        + " opens an alarm of its own; in the alarm line write measured ?" + variable
                        + " if it is a reading, or named ?" + variable + " if it is a name such as a zone's");
            }
        }
        byRule.put(rule.name(), new AlarmNumbers.Declared(measured, written.named()));
    }

    private static boolean isNoName(Point point) {
        return point.type() != Point.Type.NUMBER
                || point.deadband() != null
                || !new ListedPoint("", point, Duration.ZERO).unit().isEmpty();
    }

    private record Tables(Inventory inventory, Set<String> workedOut) implements AlarmNumbers.Sources {
        @Override
        public boolean isWorkedOut(String bag) {
            return workedOut.contains(bag);
        }

        @Override
        public boolean isSensorOrActuator(String bag, String name) {
            Point point = point(bag, name);
            return point != null && (point.role() == Point.Role.SENSOR || point.role() == Point.Role.ACTUATOR);
        }

        @Nullable
        Point pointOf(Line.Seek line) {
            return line.fields().get(0).condition().only() instanceof Value.Text name
                    ? point(line.bag(), name.text())
                    : null;
        }

        private @Nullable Point point(String bag, String name) {
            SiteDevice device = inventory.device(bag);
            return device == null ? null : device.point(name);
        }
    }
}
