package org.rouse.site;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/**
 * A line that reads a bag, and all that its rule asks of the tuple's last field.
 *
 * @param tests the field's own condition, and each {@code if} that compares it with a constant
 * @param isWorkedOn whether some other {@code if} uses it. What that makes of it is not followed
 */
record TestedReading(Line.Seek line, List<Condition> tests, boolean isWorkedOn) {
    /** The smallest step between two numbers. */
    private static final BigDecimal STEP = BigDecimal.ONE.movePointLeft(18);

    static TestedReading of(Line.Seek line, List<Line> lines, boolean allIfsHold) {
        Line.Field last = line.fields().get(line.fields().size() - 1);
        List<Condition> tests = new ArrayList<>(List.of(last.condition()));
        boolean isWorkedOn = false;
        for (Line other : lines) {
            if (other instanceof Line.If test
                    && last.variable() != null
                    && test.variables().contains(last.variable())) {
                Optional<Condition> plain = allIfsHold ? asCondition(test) : Optional.empty();
                plain.ifPresent(tests::add);
                isWorkedOn |= plain.isEmpty();
            }
        }
        tests.removeIf(Condition.Any.class::isInstance);
        return new TestedReading(line, List.copyOf(tests), isWorkedOn);
    }

    String bag() {
        return line.bag();
    }

    /** Whether both cannot be met at once, though this one can by itself. */
    boolean rulesOut(TestedReading cause, boolean isOfADevice) {
        int last = line.fields().size() - 1;
        if (!bag().equals(cause.bag())
                || line.fields().size() != cause.line.fields().size()
                || IntStream.range(0, last).anyMatch(field -> areApart(testsOf(field), cause.testsOf(field)))) {
            return false;
        }
        if (isNone() && isOfADevice && tests.isEmpty() && cause.asksSomething()) {
            // A sensor that works always has a reading.
            return false;
        }
        if (isNone() || cause.isNone()) {
            TestedReading absent = isNone() ? this : cause;
            TestedReading present = isNone() ? cause : this;
            return !present.isNone()
                    && (present.isWorkedOn
                            || telling(tests, cause.tests)
                                    .filter(meets(present.tests))
                                    .allMatch(meets(absent.tests)));
        }
        return areApart(tests, cause.tests)
                || isWorkedOn
                || (cause.isWorkedOn && asksSomething())
                || (!cause.asksSomething() && cause.line.fields().get(last).variable() != null);
    }

    /** A line that is met just when this is not, if one will do. */
    Optional<Line.Seek> opposite() {
        if (isWorkedOn || tests.size() > 1) {
            return Optional.empty();
        }
        List<Line.Field> fields = new ArrayList<>();
        line.fields().forEach(field -> fields.add(new Line.Field(null, field.condition())));
        tests.forEach(test -> fields.set(fields.size() - 1, new Line.Field(null, test)));
        return Optional.of(new Line.Seek(isNone() ? Line.Verb.RD : Line.Verb.NONE, bag(), fields));
    }

    private boolean isNone() {
        return line.is(Line.Verb.NONE);
    }

    private boolean asksSomething() {
        return isWorkedOn || !tests.isEmpty();
    }

    private List<Condition> testsOf(int field) {
        return List.of(line.fields().get(field).condition());
    }

    private static Optional<Condition> asCondition(Line.If test) {
        return test.left() instanceof Expression.Variable && test.right() instanceof Expression.Literal constant
                ? Optional.of(new Condition.Compare(test.relation(), constant.value()))
                : Optional.empty();
    }

    private static Predicate<Value> meets(List<Condition> tests) {
        return value -> tests.stream().allMatch(test -> test.accepts(value));
    }

    private static boolean areApart(List<Condition> one, List<Condition> other) {
        return telling(one, other).noneMatch(meets(one).and(meets(other)));
    }

    /** Values on each side of every bound. If any value meets both sets of conditions, or only one, so does one of these. */
    private static Stream<Value> telling(List<Condition> one, List<Condition> other) {
        List<Value> bounds = Stream.concat(one.stream(), other.stream())
                .flatMap(TestedReading::bounds)
                .toList();
        return bounds.isEmpty() ? Stream.of(Value.of(true)) : bounds.stream().flatMap(TestedReading::around);
    }

    private static Stream<Value> bounds(Condition condition) {
        if (condition instanceof Condition.Within range) {
            return Stream.of(Value.of(range.low()), Value.of(range.high()));
        }
        return condition instanceof Condition.Compare compare ? Stream.of(compare.operand()) : Stream.empty();
    }

    private static Stream<Value> around(Value bound) {
        if (bound instanceof Value.Decimal number) {
            return Stream.of(
                    bound,
                    new Value.Decimal(number.number().subtract(STEP)),
                    new Value.Decimal(number.number().add(STEP)));
        }
        return bound instanceof Value.Text text
                ? Stream.of(bound, Value.of(text.text().isEmpty() ? " " : ""))
                : Stream.of(Value.of(true), Value.of(false));
    }
}
