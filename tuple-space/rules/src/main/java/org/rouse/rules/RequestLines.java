package org.rouse.rules;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.rouse.tuples.Condition;

/**
 * Tells which {@code get} lines of a rule's {@code when} take requests, and which take tokens. A request counts from when it was put. A
 * token may rest in its bag for any time.
 *
 * <p>A request is not given back. Either one of its values reaches a device, or all else that {@code when} needs is given back, so that
 * nothing else can be what asks for a firing.
 */
public final class RequestLines {
    /** A line takes requests if any of its bags here is a device. */
    private final Map<Line.Seek, List<String>> targets = new LinkedHashMap<>(0);

    public RequestLines(Rule rule) {
        List<Line.Seek> seeks = rule.when().stream()
                .filter(Line.Seek.class::isInstance)
                .map(Line.Seek.class::cast)
                .toList();
        for (Line.Seek get : seeks) {
            if (get.is(Line.Verb.GET) && !isGivenBack(rule, get, RequestLines::mayFit)) {
                boolean isTheOnlyCause = seeks.size() > 1
                        && seeks.stream()
                                .allMatch(other ->
                                        other.equals(get) || isGivenBack(rule, other, RequestLines::surelyFits));
                Set<String> values = valuesFrom(rule, get);
                targets.put(
                        get,
                        rule.lines().stream()
                                .filter(line -> line instanceof Line.Put
                                        && (isTheOnlyCause || !Collections.disjoint(line.variables(), values)))
                                .map(line -> ((Line.Put) line).bag())
                                .toList());
            }
        }
    }

    public List<Line.Seek> given(Predicate<String> isDevice) {
        List<Line.Seek> lines = new ArrayList<>(0);
        targets.forEach((line, bags) -> {
            if (bags.stream().anyMatch(isDevice)) {
                lines.add(line);
            }
        });
        return lines;
    }

    /** Its own variables, and those that the actions look up by them. */
    private static Set<String> valuesFrom(Rule rule, Line.Seek get) {
        Set<String> values = new HashSet<>(get.variables());
        Set<String> bound = new HashSet<>();
        rule.when().forEach(line -> bound.addAll(line.variables()));
        for (Line line : rule.lines()) {
            if (line instanceof Line.Seek && !Collections.disjoint(line.variables(), values)) {
                line.variables().stream().filter(name -> !bound.contains(name)).forEach(values::add);
            }
        }
        return values;
    }

    private static boolean isGivenBack(Rule rule, Line.Seek get, BiPredicate<Expression, Line.Field> fits) {
        return get.is(Line.Verb.GET)
                && rule.actions().stream()
                        .anyMatch(line -> line instanceof Line.Put put
                                && put.bag().equals(get.bag())
                                && put.fields().size() == get.fields().size()
                                && IntStream.range(0, get.fields().size())
                                        .allMatch(index -> fits.test(
                                                put.fields().get(index),
                                                get.fields().get(index))));
    }

    private static boolean mayFit(Expression given, Line.Field wanted) {
        return !(given instanceof Expression.Literal literal)
                || wanted.condition().accepts(literal.value());
    }

    private static boolean surelyFits(Expression given, Line.Field wanted) {
        return wanted.condition() instanceof Condition.Any
                || (given instanceof Expression.Literal && mayFit(given, wanted))
                || (given instanceof Expression.Variable variable
                        && variable.name().equals(wanted.variable()));
    }
}
