package org.rouse.site;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** Whether the lines of a rule that says {@code resets} show that the cause of the {@code safety} rule has gone. */
final class ResetGuards {
    /** The smallest step between two numbers. */
    private static final BigDecimal STEP = BigDecimal.ONE.movePointLeft(18);

    private ResetGuards() {}

    /** An event leaves no cause to read, so any reading guards against a rule that has only those. */
    static boolean isGuarded(Rule resetter, Rule safety) {
        List<Line.Seek> causes = readings(safety.when());
        List<Line.Seek> guards = readings(resetter.lines());
        boolean compares = resetter.lines().stream().anyMatch(Line.If.class::isInstance);
        return causes.isEmpty()
                ? !guards.isEmpty()
                : causes.stream()
                        .anyMatch(cause -> guards.stream().anyMatch(guard -> contradicts(guard, cause, compares)));
    }

    static String advice(Rule safety) {
        return readings(safety.when()).stream()
                .findFirst()
                .map(cause -> new Line.Seek(
                        cause.is(Line.Verb.NONE) ? Line.Verb.RD : Line.Verb.NONE,
                        cause.bag(),
                        cause.fields().stream()
                                .map(field -> new Line.Field(null, field.condition()))
                                .toList()))
                .map(guard -> "give its when a line such as: "
                        + RuleText.print(List.of(guard)).strip())
                .orElse("give its when an rd line that shows the danger to be over");
    }

    private static List<Line.Seek> readings(List<Line> lines) {
        return lines.stream()
                .filter(line -> line.is(Line.Verb.RD) || line.is(Line.Verb.OR) || line.is(Line.Verb.NONE))
                .map(Line.Seek.class::cast)
                .toList();
    }

    /** What an {@code if} makes of a value is not followed, so reading it into a variable then counts. */
    private static boolean contradicts(Line.Seek guard, Line.Seek cause, boolean compares) {
        int last = cause.fields().size() - 1;
        if (!guard.bag().equals(cause.bag())
                || guard.fields().size() != cause.fields().size()
                || IntStream.range(0, last).anyMatch(field -> areApart(guard, cause, field))) {
            return false;
        }
        if (guard.is(Line.Verb.NONE) || cause.is(Line.Verb.NONE)) {
            Condition absent = (guard.is(Line.Verb.NONE) ? guard : cause)
                    .fields()
                    .get(last)
                    .condition();
            Condition present = (guard.is(Line.Verb.NONE) ? cause : guard)
                    .fields()
                    .get(last)
                    .condition();
            return guard.verb() != cause.verb()
                    && telling(absent, present).filter(present::accepts).allMatch(absent::accepts);
        }
        return areApart(guard, cause, last)
                || (compares && guard.fields().get(last).variable() != null)
                || (cause.fields().get(last).variable() != null
                        && cause.fields().get(last).condition() instanceof Condition.Any);
    }

    private static boolean areApart(Line.Seek one, Line.Seek other, int field) {
        Condition its = one.fields().get(field).condition();
        Condition others = other.fields().get(field).condition();
        return telling(its, others).noneMatch(value -> its.accepts(value) && others.accepts(value));
    }

    /** Values on each side of every bound. If any value meets both conditions, or only one, so does one of these. */
    private static Stream<Value> telling(Condition one, Condition other) {
        List<Value> bounds = Stream.of(one, other).flatMap(ResetGuards::bounds).toList();
        return bounds.isEmpty() ? Stream.of(Value.of(true)) : bounds.stream().flatMap(ResetGuards::around);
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
