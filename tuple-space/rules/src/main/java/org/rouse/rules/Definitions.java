package org.rouse.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@code let} lines and the lookups of one rule or transaction. A {@code let} is written out wherever its name stands. */
final class Definitions {
    /** By their made-up variables. */
    final Map<String, Lookup> lookups = new LinkedHashMap<>();

    /** Whether any line has what a coordinator of cluster version 3 cannot read. */
    boolean needsVersion4;

    private final Map<String, Let> lets = new LinkedHashMap<>();
    private final Set<String> measured = new HashSet<>();
    private final Set<String> named = new HashSet<>();
    private final List<String> unplaced = new ArrayList<>(0);
    private final @Nullable Supplier<String> freePrefix;
    private long writtenOutChars;

    record Let(Expression value, int operations, int chars) {}

    /** @param freePrefix gives a start that no variable of the text has; null for lines that are no part of a site */
    Definitions(@Nullable Supplier<String> freePrefix) {
        this.freePrefix = freePrefix;
    }

    Set<String> names() {
        return lets.keySet();
    }

    /** The variables that these lines use only inside a {@code let} that works something out. */
    Set<String> onlyInLets(List<Line> lines) {
        Set<Expression> defined = lets.values().stream().map(Let::value).collect(Collectors.toSet());
        Set<String> variables = new HashSet<>();
        lines.forEach(line -> variables.addAll(Expression.variablesOf(line.expressions())));
        for (Line line : lines) {
            variables.removeAll(line instanceof Line.Seek ? line.variables() : Set.of());
            if (defined.stream().noneMatch(let -> onlyTests(line, let))) {
                line.expressions().forEach(expression -> removeDirect(expression, defined, variables));
            }
        }
        return Set.copyOf(variables);
    }

    /** The line {@code if ?hot} has become the comparison that the name stands for. */
    private static boolean onlyTests(Line line, Expression let) {
        return line instanceof Line.If test
                && let instanceof Expression.Operation comparison
                && comparison.operator().relation() == test.relation()
                && comparison.operands().equals(test.expressions());
    }

    private static void removeDirect(Expression expression, Set<Expression> named, Set<String> variables) {
        if (!(expression instanceof Expression.Operation operation)) {
            variables.removeAll(expression.variables());
        } else if (!named.contains(operation)) {
            operation.operands().forEach(operand -> removeDirect(operand, named, variables));
        }
    }

    /** For a field of an {@code alarm} line that follows {@code measured} or {@code named}. */
    void declare(Expression field, boolean isAMeasurement, int number) {
        for (String variable : field.variables()) {
            (isAMeasurement ? measured : named).add(variable);
            if (measured.contains(variable) && named.contains(variable)) {
                throw new SyntaxException(number, "?" + variable + " is both measured and named; leave one word out");
            }
        }
    }

    AlarmNumbers.Declared alarmNumbers() {
        return new AlarmNumbers.Declared(Set.copyOf(measured), Set.copyOf(named));
    }

    void define(String name, Expression value, int operations) {
        lets.put(name, new Let(value, operations, Printer.list(List.of(value)).length()));
    }

    @Nullable
    Let use(String name, int number) {
        Let let = lets.get(name);
        writtenOutChars += let == null ? 0 : let.chars;
        if (writtenOutChars > Limits.TEXT_CHARS) {
            throw new SyntaxException(
                    number, "with each let written out, the lines have more than " + Limits.TEXT_CHARS + " characters");
        }
        return let;
    }

    Expression variableFor(Lookup lookup, int number) {
        if (freePrefix == null) {
            throw new SyntaxException(
                    number,
                    "only a site's rules have aggregates, labels and has; read a setpoint or schedule with rd NAME (?value)");
        }
        String variable = freePrefix.get() + (lookups.size() + 1);
        needsVersion4 = true;
        lookups.put(variable, lookup);
        unplaced.add(variable);
        return new Expression.Variable(variable);
    }

    /** Whether it is of a lookup that is constant, or whose line is about to be written. */
    boolean needsNoLine(String variable) {
        Lookup lookup = lookups.get(variable);
        return lookup != null && (lookup.isConstant() || unplaced.contains(variable));
    }

    /** The variables of the lookups since the last call. */
    List<String> takeNew() {
        List<String> taken = List.copyOf(unplaced);
        unplaced.clear();
        return taken;
    }
}
