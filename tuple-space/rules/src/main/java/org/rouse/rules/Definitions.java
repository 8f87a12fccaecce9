package org.rouse.rules;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@code let} lines and the lookups of one rule or transaction. A {@code let} is written out wherever its name stands. */
final class Definitions {
    /** By their made-up variables. */
    final Map<String, Lookup> lookups = new LinkedHashMap<>();

    /** Whether any line has what a coordinator of cluster version 3 cannot read. */
    boolean needsVersion4;

    private final Map<String, Let> lets = new LinkedHashMap<>();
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
