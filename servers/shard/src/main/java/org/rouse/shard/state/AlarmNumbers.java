package org.rouse.shard.state;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Operator;
import org.rouse.rules.Rule;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Tells the numbers in a rule's alarms that measure, such as a temperature, from those that name, such as a bed's. Another measurement is the same
 * alarm, and another name is another. In doubt a number names, since that calls people.
 */
public final class AlarmNumbers {
    private final Rule rule;
    private final Set<String> measured = new HashSet<>();
    private final Set<String> equated = new HashSet<>();

    public AlarmNumbers(Rule rule, Plan plan) {
        this.rule = rule;
        Set<String> keys = new HashSet<>();
        Set<String> readings = new HashSet<>();
        for (Line line : rule.lines()) {
            if (line instanceof Line.If test) {
                (test.relation().orders() ? measured : equated).addAll(test.variables());
            }
            line.expressions().forEach(this::noteCompared);
            for (int index = 0;
                    line instanceof Line.Seek seek && index < seek.fields().size();
                    index++) {
                Line.Field field = seek.fields().get(index);
                if (field.variable() == null) {
                    continue;
                }
                if (index == 0 && !isWorkedOut(seek.bag(), plan)) {
                    keys.add(field.variable());
                } else if (orders(field.condition())
                        && (!AlarmText.mayAskForAName(field.condition()) || isAReading(seek, plan))) {
                    measured.add(field.variable());
                } else if (field.condition().equals(Condition.ANY) && isAReading(seek, plan)) {
                    (isWorkedOut(seek.bag(), plan) ? measured : readings).add(field.variable());
                }
            }
        }
        readings.removeAll(equated);
        measured.addAll(readings);
        measured.removeAll(keys);
    }

    /** Whether a number that this field of an {@code alarm} line gives is a measurement. A level that is chosen by one is not. */
    public boolean measures(Expression field) {
        if (field instanceof Expression.Operation operation) {
            return operation.operands().stream()
                    .skip(operation.operator() == Operator.CHOOSE ? 1 : 0)
                    .anyMatch(this::measures);
        }
        return field instanceof Expression.Variable variable && measured.contains(variable.name());
    }

    /** The {@link AlarmText#wording wording} of values that one of the rule's {@code alarm} lines gave. */
    String wording(Tuple values) {
        List<List<Expression>> authors = authorsOf(values);
        return AlarmText.wording(
                values,
                place -> !authors.isEmpty() && authors.stream().allMatch(fields -> measures(fields.get(place))));
    }

    /** Whether a name among them was looked up or calculated, or stands between two other values. Its alarm may then outlast its cause. */
    boolean haveAnUnwatchedName(Tuple values) {
        return authorsOf(values).stream().anyMatch(fields -> IntStream.range(0, fields.size())
                .anyMatch(place -> !measures(fields.get(place)) && isUnwatched(fields, place)));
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
        return rule.lines().stream()
                .filter(line -> Names.ALARMS.equals(line.bag()))
                .map(Line::expressions)
                .filter(fields -> mayGive(fields, values))
                .toList();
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
                (relation.orders() ? measured : equated).addAll(operation.variables());
            }
            operation.operands().forEach(this::noteCompared);
        }
    }

    private static boolean orders(Condition condition) {
        return condition instanceof Condition.Within
                || (condition instanceof Condition.Compare compare
                        && compare.relation().orders());
    }

    private static boolean isWorkedOut(String bag, Plan plan) {
        return plan.derivations().containsKey(bag) || plan.farReading(bag, "") != null;
    }

    private static boolean isAReading(Line.Seek line, Plan plan) {
        if (line.bag().equals(Names.CLOCK) || isWorkedOut(line.bag(), plan)) {
            return true;
        }
        if (!(line.fields().get(0).condition().only() instanceof Value.Text point)) {
            return false;
        }
        PointSpec.Role role = plan.role(line.bag(), Tuple.of(point));
        return role == PointSpec.Role.SENSOR
                || role == PointSpec.Role.ACTUATOR
                || plan.farReading(line.bag(), point.text()) != null;
    }
}
