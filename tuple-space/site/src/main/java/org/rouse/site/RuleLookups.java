package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Expression;
import org.rouse.rules.Glob;
import org.rouse.rules.Line;
import org.rouse.rules.Lookup;
import org.rouse.rules.Operator;
import org.rouse.rules.RuleFile;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Settles the {@link Lookup}s of one rule. A constant takes its variable's place, and any other is given the bag that its line is to read. */
final class RuleLookups {
    private final RuleFile.RuleTemplate template;
    private final String file;
    private final Globs globs;
    private final LabelValues labels;
    private final SiteFindings mistakes;
    private boolean isMistaken;

    RuleLookups(RuleFile.RuleTemplate template, String file, Globs globs, LabelValues labels, SiteFindings mistakes) {

        this.template = template;
        this.file = file;
        this.globs = globs;
        this.labels = labels;
        this.mistakes = mistakes;
    }

    /** The lines that the rule keeps, by their places in the template; or null after a mistake. */
    @Nullable
    Map<Integer, Line> lines(DerivedBagBook derived) {
        Map<Integer, Line> kept = new TreeMap<>();
        Set<String> used = new HashSet<>();
        List<Line> written = template.rule().lines();
        for (int place = 0; place < written.size(); place++) {
            int number = template.lineNumbers().get(place);
            if (globs.meetsPresences(template.filters().get(place), file, number)) {
                Line line = settled(written.get(place), number);
                used.addAll(Expression.variablesOf(line.expressions()));
                kept.put(
                        place,
                        line instanceof Line.Seek seek && leadsItsGroup(written, place, kept.keySet())
                                ? seek.as(Line.Verb.RD)
                                : line);
            }
        }
        Map<String, String> bags = new HashMap<>();
        Map<Integer, Lookup.Total> mayLackValue = new TreeMap<>();
        for (int place : List.copyOf(kept.keySet())) {
            String variable = written.get(place) instanceof Line.Seek seek
                    ? seek.fields().get(0).variable()
                    : null;
            Lookup lookup = variable == null ? null : template.lookups().get(variable);
            if (lookup != null && used.contains(variable)) {
                String bag = derived.bagOf(
                        lookup,
                        template.rule().priority(),
                        file,
                        template.lineNumbers().get(place));
                isMistaken |= bag == null;
                kept.put(place, written.get(place).on(String.valueOf(bag)));
                bags.put(variable, String.valueOf(bag));
                if (lookup instanceof Lookup.Total total && !total.aggregate().alwaysHasValue()) {
                    mayLackValue.put(place, total);
                }
            } else if (lookup != null) {
                kept.remove(place);
                if (lookup instanceof Lookup.Total
                        && written.stream().noneMatch(line -> Expression.variablesOf(line.expressions())
                                .contains(variable))) {
                    mistakes.add(
                            file,
                            template.lineNumbers().get(place),
                            "no line uses this aggregate, so it would demand nothing; test it with if, or take it out");
                }
            }
        }
        if (!isMistaken && !mayLackValue.isEmpty()) {
            demandDefaults(mayLackValue, kept, bags);
        }
        return isMistaken ? null : kept;
    }

    /** An aggregate with no value stops its whole rule, which nobody expects of one in an operand that may not be needed. */
    private void demandDefaults(
            Map<Integer, Lookup.Total> mayLackValue, Map<Integer, Line> kept, Map<String, String> bags) {
        NeededBags needed = new NeededBags(bags);
        kept.forEach((place, line) -> needed.add(
                line, place < template.rule().when().size() || template.rule().otherwise() == null));
        mayLackValue.forEach((place, total) -> {
            if (!needed.has(((Line.Seek) requireNonNull(kept.get(place))).bag())) {
                mistakes.add(
                        file,
                        template.lineNumbers().get(place),
                        "while the " + total.aggregate().kind().word() + " of " + total.name()
                                + " has no value it would stop the whole rule, even where that does not need it; give it a default, as in: ("
                                + Value.of(total.aggregate().point()) + ") default 0");
            }
        });
    }

    private Line settled(Line line, int number) {
        Boolean known =
                line instanceof Line.If test ? comparedLabel(test.relation(), test.expressions(), number) : null;
        if (known != null && known == (((Line.If) line).relation() == Relation.EQUAL)) {
            Expression either = settled(line.expressions().get(0), number);
            return line.withExpressions(side -> either);
        }
        return line.withExpressions(expression -> settled(expression, number));
    }

    /** A label equals a constant just where a {@code where} would say so. Null for any other comparison. */
    private @Nullable Boolean comparedLabel(@Nullable Relation relation, List<Expression> sides, int number) {
        if (relation == null
                || relation.orders()
                || sides.stream().noneMatch(side -> lookupOf(side) instanceof Lookup.Label)) {
            return null;
        }
        List<String> texts = sides.stream()
                .map(side -> RuleCheck.constant(side instanceof Expression.Operation ? side : settled(side, number)))
                .filter(Objects::nonNull)
                .map(value -> value instanceof Value.Text text ? text.text() : value.toString())
                .toList();
        if (texts.size() < 2) {
            return null;
        }
        boolean isEqual = IntStream.range(0, 2)
                .anyMatch(side -> lookupOf(sides.get(side)) instanceof Lookup.Label
                        && globs.labelHas(texts.get(side), texts.get(1 - side)));
        return isEqual == (relation == Relation.EQUAL);
    }

    /** Such a condition is left in its line, for {@link RuleCheck} to report. */
    private static boolean ordersWhatIsNoNumber(Expression expression) {
        return expression instanceof Expression.Operation operation
                && operation.operands().stream()
                        .anyMatch(operand -> operand instanceof Expression.Literal literal
                                ? operation.operator().needsNumbers() && !(literal.value() instanceof Value.Decimal)
                                : ordersWhatIsNoNumber(operand));
    }

    private @Nullable Lookup lookupOf(Expression expression) {
        return expression instanceof Expression.Variable variable
                ? template.lookups().get(variable.name())
                : null;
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
            Boolean compared = comparedLabel(operation.operator().relation(), operation.operands(), number);
            if (compared != null) {
                return new Expression.Literal(Value.of(compared));
            }
            List<Expression> operands =
                    new ArrayList<>(List.of(settled(operation.operands().get(0), number)));
            if (operation.operator().needsTruthAt(0)
                    && !ordersWhatIsNoNumber(operands.get(0))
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
        Lookup lookup = lookupOf(expression);
        if (lookup instanceof Lookup.Label label) {
            Value value = labels.value(label, file, number);
            isMistaken |= value == null;
            return value == null ? expression : new Expression.Literal(value);
        }
        return lookup instanceof Lookup.Has
                ? new Expression.Literal(Value.of(globs.has(lookup.name(), file, number)))
                : expression;
    }
}
