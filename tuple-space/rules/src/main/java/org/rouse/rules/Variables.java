package org.rouse.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Knows how far each variable reaches. One name can stand for several: a variable that is new in a {@code none} or a
 * {@code drop} ends with that line, and {@code else} does not see what {@code do} binds below its first {@code if}. These are
 * given names of their own here, so whoever reorders, splits or joins lines may take one name for one variable.
 */
final class Variables {
    /** With its suffix a new name stays within {@link Limits#NAME_CHARS}. */
    private static final int STEM_POINTS = 80;

    /** In how many lines each name stands. */
    private final Map<String, Integer> mentions = new HashMap<>();

    private int renamed;

    private Variables(List<Line> all) {
        all.forEach(line -> line.variables().forEach(name -> mentions.merge(name, 1, Integer::sum)));
    }

    /** Those that have a value after the line because of it. */
    static Set<String> boundBy(Line line) {
        return line instanceof Line.Seek seek && seek.verb().binds() ? seek.variables() : Set.of();
    }

    /** The first {@code if} may be the one that is false, and then nothing below it has been read. */
    static Set<String> seenByElse(List<Line> when, List<Line> actions) {
        return boundBy(Stream.concat(when.stream(), actions.stream().takeWhile(line -> !(line instanceof Line.If))));
    }

    static List<Line> apart(List<Line> lines) {
        return lines.stream().anyMatch(line -> line.is(Line.Verb.NONE) || line.is(Line.Verb.DROP))
                ? new Variables(lines).apart(lines, Set.of(), Set.of())
                : lines;
    }

    static Rule apart(Rule rule) {
        Variables variables = new Variables(rule.lines());
        List<Line> otherwise = rule.otherwise();
        return rule.withLines(
                variables.apart(rule.when(), Set.of(), Set.of()),
                variables.apart(rule.actions(), boundBy(rule.when().stream()), Set.of()),
                otherwise == null
                        ? null
                        : variables.apart(
                                otherwise, seenByElse(rule.when(), rule.actions()), boundBy(rule.actions().stream())));
    }

    private static Set<String> boundBy(Stream<Line> lines) {
        Set<String> names = new LinkedHashSet<>();
        lines.forEach(line -> names.addAll(boundBy(line)));
        return names;
    }

    /** {@code taken} are the names of other variables that will have values while these lines run. */
    private List<Line> apart(List<Line> lines, Collection<String> given, Set<String> taken) {
        Set<String> bound = new HashSet<>(given);
        Map<String, String> lasting = new HashMap<>();
        List<Line> result = new ArrayList<>(lines.size());
        for (Line line : lines) {
            Set<String> outlasting = boundBy(line);
            Map<String, String> names = outlasting.isEmpty() ? new HashMap<>(lasting) : lasting;
            for (String name : line.variables()) {
                boolean shared = outlasting.isEmpty() ? mentions.getOrDefault(name, 0) > 1 : taken.contains(name);
                if (shared && !bound.contains(name) && !PiBlock.isSupplied(name)) {
                    names.put(name, unused(name));
                }
            }
            bound.addAll(outlasting);
            result.add(names.isEmpty() ? line : renamed(line, names));
        }
        return List.copyOf(result);
    }

    private String unused(String like) {
        String stem = like.substring(
                0, like.offsetByCodePoints(0, Math.min(STEM_POINTS, like.codePointCount(0, like.length()))));
        String name;
        do {
            name = stem + "_" + ++renamed;
        } while (mentions.containsKey(name));
        return name;
    }

    private static Line renamed(Line line, Map<String, String> names) {
        if (line instanceof Line.Seek seek) {
            return seek.withFields(seek.fields().stream()
                    .map(field -> names.containsKey(field.variable())
                            ? new Line.Field(names.get(field.variable()), field.condition())
                            : field)
                    .toList());
        }
        return line.withExpressions(expression -> renamed(expression, names));
    }

    private static List<Expression> renamed(List<Expression> expressions, Map<String, String> names) {
        return expressions.stream().map(each -> renamed(each, names)).toList();
    }

    private static Expression renamed(Expression expression, Map<String, String> names) {
        if (expression instanceof Expression.Operation operation) {
            return new Expression.Operation(operation.operator(), renamed(operation.operands(), names));
        }
        return expression instanceof Expression.Variable variable
                ? new Expression.Variable(names.getOrDefault(variable.name(), variable.name()))
                : expression;
    }
}
