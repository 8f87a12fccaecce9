package org.rouse.site;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** What a line asks of the value of one point. That of a {@code none} is {@code negated}. */
record Demand(String bag, Point point, Condition condition, boolean negated) {
    private static final BigDecimal HALF = new BigDecimal("0.5");

    boolean isMetBy(Value value) {
        return condition.accepts(value) != negated;
    }

    boolean sharesPointWith(Demand other) {
        return bag.equals(other.bag) && point.name().equals(other.point.name());
    }

    List<Value> constants() {
        if (condition instanceof Condition.Within range) {
            return List.of(Value.of(range.low()), Value.of(range.high()));
        }
        return condition instanceof Condition.Compare compare ? List.of(compare.operand()) : List.of();
    }

    /** Whether the point can hold a value that meets all these demands on it. */
    static boolean canAllBeMet(List<Demand> demands) {
        Point point = demands.get(0).point;
        return candidates(
                        point,
                        demands.stream()
                                .flatMap(demand -> demand.constants().stream())
                                .toList())
                .stream()
                .anyMatch(value -> (point.type() != Point.Type.NUMBER || point.objectionTo(value) == null)
                        && demands.stream().allMatch(demand -> demand.isMetBy(value)));
    }

    /** A condition changes its answer only at a constant, so those, and one value in each gap, stand for all. */
    private static List<Value> candidates(Point point, List<Value> constants) {
        List<Value> values = new ArrayList<>(constants);
        switch (point.type()) {
            case BOOLEAN -> values = List.of(Value.of(true), Value.of(false));
            case STRING -> values.add(Value.of("not " + constants));
            case NUMBER -> {
                TreeSet<BigDecimal> numbers = new TreeSet<>(List.of(BigDecimal.ZERO));
                Stream.of(point.min(), point.max()).filter(Objects::nonNull).forEach(numbers::add);
                constants.stream()
                        .filter(Value.Decimal.class::isInstance)
                        .forEach(constant -> numbers.add(((Value.Decimal) constant).number()));
                numbers.addAll(List.of(
                        numbers.first().subtract(BigDecimal.ONE), numbers.last().add(BigDecimal.ONE)));
                BigDecimal below = numbers.first();
                for (BigDecimal number : numbers) {
                    values.add(new Value.Decimal(number));
                    values.add(new Value.Decimal(number.add(below).multiply(HALF)));
                    below = number;
                }
            }
        }
        return values;
    }

    @Override
    public String toString() {
        return (negated ? "none " : "") + bag + " (" + Value.of(point.name()) + ", " + condition + ")";
    }
}
