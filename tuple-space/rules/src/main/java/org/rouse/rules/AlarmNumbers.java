package org.rouse.rules;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Tells the numbers in a rule's alarms that measure, such as a temperature, from those that name, such as a bed's. Another measurement is the same
 * alarm, and another name is another. A number measures only if the site has declared that. One that is read or compared like a measurement without a
 * declaration is <em>unclear</em>: it names, since that calls people, but it may not flood them.
 */
public final class AlarmNumbers {
    private final Rule rule;
    private final Set<String> measured = new HashSet<>();
    private final Set<String> unclear = new HashSet<>();
    private final Set<String> equated = new HashSet<>();

    /** What the bags of a rule's lines are. */
    public interface Sources {
        /** Whether the bag is an aggregate, a setting or a loop's state. */
        boolean isWorkedOut(String bag);

        boolean isSensorOrActuator(String bag, String point);
    }

    /** The variables of one rule that the site has declared. */
    public record Declared(Set<String> measured, Set<String> named) {
        public static final Declared NONE = new Declared(Set.of(), Set.of());
    }

    public AlarmNumbers(Rule rule, Sources sources, Declared declared) {
        this.rule = rule;
        Set<String> keys = new HashSet<>();
        Set<String> readings = new HashSet<>();
        for (Line line : rule.lines()) {
            if (line instanceof Line.If test) {
                (test.relation().orders() ? unclear : equated).addAll(test.variables());
            }
            line.expressions().forEach(this::noteCompared);
            for (int index = 0;
                    line instanceof Line.Seek seek && index < seek.fields().size();
                    index++) {
                Line.Field field = seek.fields().get(index);
                if (field.variable() == null) {
                    continue;
                }
                if (seek.bag().equals(Names.CLOCK) || sources.isWorkedOut(seek.bag())) {
                    measured.add(field.variable());
                }
                if (index == 0 && !sources.isWorkedOut(seek.bag())) {
                    keys.add(field.variable());
                } else if (orders(field.condition())
                        && (!AlarmText.mayAskForAName(field.condition()) || isAReading(seek, sources))) {
                    unclear.add(field.variable());
                } else if (field.condition().equals(Condition.ANY) && isAReading(seek, sources)) {
                    (sources.isWorkedOut(seek.bag()) ? unclear : readings).add(field.variable());
                }
            }
        }
        readings.removeAll(equated);
        unclear.addAll(readings);
        unclear.removeAll(keys);
        measured.retainAll(unclear);
        measured.addAll(declared.measured);
        measured.removeAll(declared.named);
        unclear.removeAll(measured);
        unclear.removeAll(declared.named);
    }

    /** Before cluster version 6 an unclear number measured. */
    public static AlarmNumbers beforeDeclarations(Rule rule, Sources sources) {
        AlarmNumbers numbers = new AlarmNumbers(rule, sources, Declared.NONE);
        numbers.measured.addAll(numbers.unclear);
        numbers.unclear.clear();
        return numbers;
    }

    /** The fields of each of the rule's {@code alarm} lines. */
    public static List<List<Expression>> linesOf(Rule rule) {
        return rule.lines().stream()
                .filter(line -> Names.ALARMS.equals(line.bag()))
                .map(Line::expressions)
                .toList();
    }

    public boolean isMeasured(String variable) {
        return measured.contains(variable);
    }

    /** The unclear variables whose numbers its alarms show. */
    public List<String> unclear() {
        return unclear.stream()
                .filter(variable ->
                        linesOf(rule).stream().flatMap(List::stream).anyMatch(field -> shows(field, variable::equals)))
                .sorted()
                .toList();
    }

    /** Whether a number that this field of an {@code alarm} line gives is a measurement. A level that is chosen by one is not. */
    public boolean measures(Expression field) {
        return shows(field, measured::contains) && !shows(field, unclear::contains);
    }

    /** Whether it is a measurement, or unclear. */
    public boolean mayMeasure(Expression field) {
        return shows(field, measured::contains) || shows(field, unclear::contains);
    }

    /** The {@link AlarmText#wording wording} of values that one of the rule's {@code alarm} lines gave. */
    public String wording(Tuple values) {
        return wording(values, this::measures);
    }

    /** The same with a mark in place of each unclear number too. */
    public String looseWording(Tuple values) {
        return wording(values, this::mayMeasure);
    }

    /** Whether they tell one cause of the rule from another. */
    public boolean haveAName(Tuple values) {
        return authorsOf(values).stream()
                .flatMap(List::stream)
                .anyMatch(field -> !field.variables().isEmpty() && !measures(field));
    }

    /** Whether a name among them was looked up or calculated, or stands between two other values. Its alarm may then outlast its cause. */
    public boolean haveAnUnwatchedName(Tuple values) {
        return authorsOf(values).stream().anyMatch(fields -> IntStream.range(0, fields.size())
                .anyMatch(place -> !mayMeasure(fields.get(place)) && isUnwatched(fields, place)));
    }

    private String wording(Tuple values, Predicate<Expression> isMarked) {
        List<List<Expression>> authors = authorsOf(values);
        return AlarmText.wording(
                values,
                place -> !authors.isEmpty() && authors.stream().allMatch(fields -> isMarked.test(fields.get(place))));
    }

    private static boolean shows(Expression field, Predicate<String> wanted) {
        if (field instanceof Expression.Operation operation) {
            return operation.operands().stream()
                    .skip(operation.operator() == Operator.CHOOSE ? 1 : 0)
                    .anyMatch(operand -> shows(operand, wanted));
        }
        return field instanceof Expression.Variable variable && wanted.test(variable.name());
    }

    private boolean isUnwatched(List<Expression> fields, int place) {
        Expression field = fields.get(place);
        Set<String> watched = new HashSet<>();
        rule.when().forEach(line -> watched.addAll(line.variables()));
        return !watched.containsAll(field.variables())
                || (field instanceof Expression.Operation && !AlarmText.isALevel(field))
                || (place > 0
                        && place < fields.size() - 1
                        && fields.subList(place - 1, place + 2).stream()
                                .noneMatch(Expression.Literal.class::isInstance));
    }

    private List<List<Expression>> authorsOf(Tuple values) {
        return linesOf(rule).stream().filter(fields -> mayGive(fields, values)).toList();
    }

    private static boolean mayGive(List<Expression> fields, Tuple values) {
        return fields.size() == values.size()
                && IntStream.range(0, values.size())
                        .allMatch(place -> !(fields.get(place) instanceof Expression.Literal literal)
                                || literal.value().equals(values.get(place)));
    }

    private void noteCompared(Expression expression) {
        if (expression instanceof Expression.Operation operation) {
            Relation relation = operation.operator().relation();
            if (relation != null) {
                (relation.orders() ? unclear : equated).addAll(operation.variables());
            }
            operation.operands().forEach(this::noteCompared);
        }
    }

    private static boolean orders(Condition condition) {
        return condition instanceof Condition.Within
                || (condition instanceof Condition.Compare compare
                        && compare.relation().orders());
    }

    private static boolean isAReading(Line.Seek line, Sources sources) {
        return line.bag().equals(Names.CLOCK)
                || sources.isWorkedOut(line.bag())
                || (line.fields().get(0).condition().only() instanceof Value.Text point
                        && sources.isSensorOrActuator(line.bag(), point.text()));
    }
}
