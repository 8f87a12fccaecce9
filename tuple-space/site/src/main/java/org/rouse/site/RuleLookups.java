package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Expression;
import org.rouse.rules.Glob;
import org.rouse.rules.Line;
import org.rouse.rules.Lookup;
import org.rouse.rules.Operator;
import org.rouse.rules.RuleFile;
import org.rouse.tuples.Value;

/** Settles the {@link Lookup}s of one rule. A constant takes its variable's place, and any other is given the bag that its line is to read. */
final class RuleLookups {
    private final RuleFile.RuleTemplate template;
    private final Templates.Turn turn;
    private final String file;
    private final Globs globs;
    private final LabelValues labels;
    private boolean isMistaken;

    RuleLookups(RuleFile.RuleTemplate template, Templates.Turn turn, String file, Globs globs, LabelValues labels) {
        this.template = template;
        this.turn = turn;
        this.file = file;
        this.globs = globs;
        this.labels = labels;
    }

    /** The lines that this turn keeps, by their places in the template; or null after a mistake. */
    @Nullable
    Map<Integer, Line> lines(DerivedBagBook derived, IntFunction<TemplateStrings> strings) {
        Map<Integer, Line> kept = new TreeMap<>();
        Set<String> used = new HashSet<>();
        List<Line> written = template.rule().lines();
        for (int place = 0; place < written.size(); place++) {
            int number = template.lineNumbers().get(place);
            if (globs.meetsPresences(template.filters().get(place), turn)) {
                Line line = strings.apply(number)
                        .filled(written.get(place))
                        .withExpressions(expression -> settled(expression, number));
                used.addAll(Expression.variablesOf(line.expressions()));
                kept.put(
                        place,
                        line instanceof Line.Seek seek && leadsItsGroup(written, place, kept.keySet())
                                ? seek.as(Line.Verb.RD)
                                : line);
            }
        }
        for (int place : List.copyOf(kept.keySet())) {
            String variable = written.get(place) instanceof Line.Seek seek
                    ? seek.fields().get(0).variable()
                    : null;
            Lookup lookup = variable == null ? null : template.lookups().get(variable);
            if (lookup != null && used.contains(variable)) {
                String bag = derived.bagOf(
                        lookup,
                        template.rule().priority(),
                        turn,
                        file,
                        template.lineNumbers().get(place));
                isMistaken |= bag == null;
                kept.put(place, written.get(place).on(String.valueOf(bag)));
            } else if (lookup != null) {
                kept.remove(place);
            }
        }
        return isMistaken ? null : kept;
    }

    /** Whether it is an {@code or} whose earlier alternatives have all been left out. */
    private static boolean leadsItsGroup(List<Line> written, int place, Set<Integer> kept) {
        for (int above = place;
                written.get(above).is(Line.Verb.OR)
                        && !Glob.isGlob(requireNonNull(written.get(above).bag()));
                above--) {
            if (kept.contains(above - 1)) {
                return false;
            }
        }
        return written.get(place).is(Line.Verb.OR)
                && !Glob.isGlob(requireNonNull(written.get(place).bag()));
    }

    /** A branch that a constant rules out is not looked at, so it may name a device that the zone lacks. */
    private Expression settled(Expression expression, int number) {
        if (expression instanceof Expression.Operation operation) {
            List<Expression> operands =
                    new ArrayList<>(List.of(settled(operation.operands().get(0), number)));
            if (operation.operator().needsTruthAt(0)
                    && RuleCheck.constant(operands.get(0)) instanceof Value.Bool known) {
                if (operation.operator() == Operator.CHOOSE) {
                    return settled(operation.operands().get(known.truth() ? 1 : 2), number);
                } else if (operation.operator() == (known.truth() ? Operator.OR : Operator.AND)) {
                    return new Expression.Literal(known);
                }
            }
            operation.operands().stream().skip(1).forEach(operand -> operands.add(settled(operand, number)));
            return new Expression.Operation(operation.operator(), operands);
        }
        Lookup lookup = expression instanceof Expression.Variable variable
                ? template.lookups().get(variable.name())
                : null;
        if (lookup instanceof Lookup.Label label) {
            Value value = labels.value(label, turn, file, number);
            isMistaken |= value == null;
            return value == null ? expression : new Expression.Literal(value);
        }
        return lookup instanceof Lookup.Has
                ? new Expression.Literal(Value.of(globs.has(turn.fill(lookup.name()))))
                : expression;
    }
}
