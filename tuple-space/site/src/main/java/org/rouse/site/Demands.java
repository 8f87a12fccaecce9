package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.tuples.Condition;

/** What some lines need to be true at one moment, as far as that can be judged without running them. */
final class Demands {
    private final Inventory inventory;
    /** Of each choice, which is an {@code rd} with its {@code or} lines, one demand must be met. */
    private final List<List<Demand>> choices = new ArrayList<>();

    private @Nullable String falsehood;

    Demands(Inventory inventory) {
        this.inventory = inventory;
    }

    /** Takes the lines of one rule, which change nothing that they look at. */
    Demands add(List<Line> lines) {
        Map<String, Demand> bound = new HashMap<>();
        for (int index = 0; index < lines.size(); index++) {
            if (lines.get(index) instanceof Line.If test) {
                addTest(test, bound);
            } else if (lines.get(index) instanceof Line.Seek seek && !seek.is(Line.Verb.DROP)) {
                List<Line.Seek> alternatives = new ArrayList<>(List.of(seek));
                while (index + 1 < lines.size() && lines.get(index + 1).is(Line.Verb.OR)) {
                    alternatives.add((Line.Seek) lines.get(++index));
                }
                addChoice(alternatives, bound);
            }
        }
        return this;
    }

    List<List<Demand>> onTheClock() {
        return choices.stream()
                .filter(choice ->
                        choice.stream().allMatch(demand -> demand.bag().equals(Names.CLOCK)))
                .toList();
    }

    /**
     * Why the lines can never all be met, leaving aside how the clock's fields go together.
     *
     * @param single whether a demand's point holds one tuple at a time
     */
    @Nullable
    String contradiction(Predicate<Demand> single) {
        Map<List<String>, List<Demand>> certain = new LinkedHashMap<>();
        for (List<Demand> choice : choices) {
            if (choice.size() == 1 && single.test(choice.get(0))) {
                certain.computeIfAbsent(place(choice.get(0)), first -> new ArrayList<>())
                        .add(choice.get(0));
            }
        }
        for (List<Demand> demands : certain.values()) {
            if (!demands.stream().allMatch(Demand::negated) && !Demand.canAllBeMet(demands)) {
                return told(demands);
            }
        }
        for (List<Demand> choice : choices) {
            if (choice.stream().noneMatch(demand -> demand.negated() || canJoin(demand, certain))) {
                return told(choice.subList(0, 1));
            }
        }
        return falsehood;
    }

    static boolean holdsOneTuple(Demand demand) {
        return demand.point().role() == Point.Role.SENSOR || demand.point().role() == Point.Role.ACTUATOR;
    }

    /** Null for a line on a store bag, or one that has a mistake. */
    @Nullable
    Demand of(Line.Seek line) {
        String name = RuleCheck.pointNamedBy(line);
        Point point = name == null || (line.bag().equals(Names.CLOCK) && ClockLines.objectionToDate(line) != null)
                ? null
                : point(line.bag(), name);
        return point == null
                ? null
                : new Demand(line.bag(), point, line.fields().get(1).condition(), line.is(Line.Verb.NONE));
    }

    private @Nullable Point point(String bag, String name) {
        if (Names.isHealth(bag)) {
            return new Point(
                    name, Point.Role.SENSOR, Point.Type.STRING, null, null, null, null, Collections.emptySortedMap());
        }
        SiteDevice device = inventory.device(bag);
        List<Point> points = bag.equals(Names.CLOCK) ? ClockLines.POINTS : device == null ? List.of() : device.points();
        return points.stream()
                .filter(point -> point.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    private void addChoice(List<Line.Seek> alternatives, Map<String, Demand> bound) {
        List<Demand> choice = new ArrayList<>();
        for (Line.Seek line : alternatives) {
            Demand demand = of(line);
            if (demand == null) {
                return;
            }
            choice.add(demand);
        }
        choices.add(choice);
        String variable = alternatives.get(0).fields().get(1).variable();
        if (variable != null && choice.size() == 1 && !choice.get(0).negated()) {
            bound.putIfAbsent(variable, choice.get(0));
        }
    }

    private void addTest(Line.If test, Map<String, Demand> bound) {
        if (test.left() instanceof Expression.Variable variable
                && test.right() instanceof Expression.Literal literal
                && bound.containsKey(variable.name())) {
            Demand source = requireNonNull(bound.get(variable.name()));
            Condition condition = new Condition.Compare(test.relation(), literal.value());
            choices.add(List.of(new Demand(source.bag(), source.point(), condition, false)));
        } else if (test.left() instanceof Expression.Literal left
                && test.right() instanceof Expression.Literal right
                && !test.relation().holds(left.value(), right.value())) {
            falsehood = left.value() + " " + test.relation() + " " + right.value() + " is false";
        }
    }

    private static boolean canJoin(Demand demand, Map<List<String>, List<Demand>> certain) {
        List<Demand> all = new ArrayList<>(certain.getOrDefault(place(demand), List.of()));
        all.add(demand);
        return Demand.canAllBeMet(all);
    }

    private static List<String> place(Demand demand) {
        return List.of(demand.bag(), demand.point().name());
    }

    private static String told(List<Demand> demands) {
        Point point = demands.get(0).point();
        String range = (point.min() == null ? "" : " from " + point.min().toPlainString())
                + (point.max() == null ? "" : " up to " + point.max().toPlainString());
        return "no value" + range + " meets "
                + demands.stream().map(Demand::toString).collect(joining(" and "));
    }
}
