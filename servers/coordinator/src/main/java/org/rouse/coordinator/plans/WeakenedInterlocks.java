package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Interlock;
import org.rouse.rules.Names;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/**
 * Finds the interlocks of a building that an edit would remove or weaken. Names do not count: each state that one forbids must be
 * forbidden by some new interlock, to every rule that it bound.
 *
 * <p>A device that goes out of service or leaves the site drops out of its line. If that empties the line, the other outputs have lost their
 * guard, unless the interlock was made for that device or they go out of service too.
 */
final class WeakenedInterlocks {
    /** An interlock that takes more to compare counts as weakened. */
    private static final int MOST_CASES = 10_000;

    private final PlanChange change;
    private final List<Interlock> next;
    private final Set<Long> units;
    private final Map<String, String> newRuleNames;
    private final Map<Output, List<Guard>> guards = new HashMap<>();

    private record Output(String device, String point) {}

    /** A line of the new interlock with this place in {@link #next}. */
    private record Guard(int interlock, int line, Condition condition) {}

    /** {@code units} has the hardware ids in service after the edit, in all buildings whose devices it changes. */
    WeakenedInterlocks(PlanChange change, Set<Long> units, Map<String, String> newRuleNames) {
        this.change = change;
        this.units = units;
        this.newRuleNames = newRuleNames;
        next = InterlockIndex.read(change.after());
        for (int place = 0; place < next.size(); place++) {
            List<Interlock.Term> terms = next.get(place).terms();
            for (int line = 0; line < terms.size(); line++) {
                Interlock.Term term = terms.get(line);
                Guard guard = new Guard(place, line, term.condition());
                term.devices().forEach(device -> guards.computeIfAbsent(
                                new Output(device, term.point()), any -> new ArrayList<>())
                        .add(guard));
            }
        }
    }

    List<String> names() {
        Set<Interlock> unchanged = change.deviceSuccessors().renames().isEmpty() ? Set.copyOf(next) : Set.of();
        return InterlockIndex.read(change.before()).stream()
                .filter(old -> !unchanged.contains(old) && !goesWithItsDevices(old) && !isCovered(old))
                .map(Interlock::name)
                .toList();
    }

    private boolean goesWithItsDevices(Interlock old) {
        return isOutOfService(PlannedRule.zone(old.name()))
                || old.devices().stream().allMatch(this::isOutOfService);
    }

    private boolean isOutOfService(String device) {
        DeviceSpec heir = change.deviceSuccessors().heirOf(device);
        return heir != null && heir.getOutOfService();
    }

    /** A case is the set of new lines that hold when each old line so far is met by one device at one value. */
    private boolean isCovered(Interlock old) {
        Set<Set<Guard>> cases = Set.of(Set.of());
        for (Interlock.Term term : old.terms()) {
            Set<Set<Guard>> ways = waysToMeet(term);
            if ((long) cases.size() * ways.size() > MOST_CASES) {
                return false;
            }
            cases = cases.stream()
                    .flatMap(met -> ways.stream().map(way -> Stream.concat(met.stream(), way.stream())
                            .collect(Collectors.toSet())))
                    .filter(met -> !isForbidden(met, old))
                    .collect(Collectors.toSet());
        }
        return cases.isEmpty();
    }

    private boolean isForbidden(Set<Guard> met, Interlock old) {
        return met.stream().collect(Collectors.groupingBy(Guard::interlock, Collectors.counting())).entrySet().stream()
                .anyMatch(lines ->
                        lines.getValue() == next.get(lines.getKey()).terms().size()
                                && next.get(lines.getKey()).exempt().stream().allMatch(rule -> wasExempt(rule, old)));
    }

    private boolean wasExempt(String name, Interlock old) {
        List<String> formerNames = newRuleNames.entrySet().stream()
                .filter(rule -> Names.standsFor(name, rule.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return old.exempts(name)
                || (!formerNames.isEmpty() && formerNames.stream().allMatch(old::exempts));
    }

    private Set<Set<Guard>> waysToMeet(Interlock.Term term) {
        List<String> staying =
                term.devices().stream().filter(this::staysInService).toList();
        Set<Set<Guard>> ways = new HashSet<>();
        for (String device : staying.isEmpty() ? term.devices() : staying) {
            DeviceSpec heir =
                    requireNonNullElse(change.deviceSuccessors().heirOf(device), DeviceSpec.getDefaultInstance());
            List<Guard> lines = guards.getOrDefault(new Output(heir.getName(), term.point()), List.of());
            PointSpec point = heir.getPointsList().stream()
                    .filter(each -> each.getName().equals(term.point()))
                    .findAny()
                    .orElse(null);
            if (point == null || lines.isEmpty()) {
                ways.add(Set.of());
                continue;
            }
            samples(
                            point,
                            Stream.concat(
                                            Stream.of(term.condition()),
                                            lines.stream().map(Guard::condition))
                                    .toList())
                    .filter(term.condition()::accepts)
                    .forEach(value -> ways.add(lines.stream()
                            .filter(line -> line.condition.accepts(value))
                            .collect(Collectors.toSet())));
        }
        return ways;
    }

    private boolean staysInService(String name) {
        DeviceSpec heir = change.deviceSuccessors().heirOf(name);
        return heir != null
                ? !heir.getOutOfService()
                : change.before().getDevicesList().stream()
                        .anyMatch(device -> device.getName().equals(name) && units.contains(Units.hardwareId(device)));
    }

    /** A value of the point from each stretch in which none of the conditions changes. */
    private static Stream<Value> samples(PointSpec point, List<Condition> conditions) {
        List<Value> edges = new ArrayList<>();
        for (Condition condition : conditions) {
            if (condition instanceof Condition.Within range) {
                edges.addAll(List.of(Value.of(range.low()), Value.of(range.high())));
            } else if (condition instanceof Condition.Compare compare) {
                edges.add(compare.operand());
            }
        }
        if (!(edges.get(0) instanceof Value.Decimal)) {
            // Release 0.4.0 left a template's variables in strings, which no output was meant to take.
            edges.removeIf(
                    edge -> edge instanceof Value.Text text && text.text().matches(".*\\{[^ \"]+}.*"));
            return Stream.concat(
                    edges.stream(),
                    edges.isEmpty() || edges.get(0) instanceof Value.Text
                            ? Stream.of(Value.of("other than " + edges))
                            : Stream.of(Value.of(true), Value.of(false)));
        }
        List<Condition> range = new ArrayList<>();
        if (point.hasMin()) {
            range.add(new Condition.Compare(Relation.AT_LEAST, Protos.value(point.getMin())));
            edges.add(Protos.value(point.getMin()));
        }
        if (point.hasMax()) {
            range.add(new Condition.Compare(Relation.AT_MOST, Protos.value(point.getMax())));
            edges.add(Protos.value(point.getMax()));
        }
        TreeSet<BigDecimal> numbers = new TreeSet<>();
        edges.stream()
                .filter(Value.Decimal.class::isInstance)
                .forEach(edge -> numbers.add(((Value.Decimal) edge).number()));
        numbers.addAll(
                List.of(numbers.first().subtract(BigDecimal.ONE), numbers.last().add(BigDecimal.ONE)));
        return numbers.stream()
                .flatMap(number -> Stream.of(
                        number,
                        number.add(requireNonNullElse(numbers.higher(number), number))
                                .divide(BigDecimal.valueOf(2))))
                .<Value>map(Value::of)
                .filter(value -> range.stream().allMatch(bound -> bound.accepts(value)));
    }
}
