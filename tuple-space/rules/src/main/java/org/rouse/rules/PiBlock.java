package org.rouse.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * A proportional-integral controller in a loop's expression. Its operands are the error, the gain, the integral time in seconds, its two
 * limits and the integral to start from, and then two variables that the loop supplies: the elapsed time, and the integral so far.
 *
 * <p>It cannot wind up: the integral stays within the limits, and grows only until the output reaches one of them.
 */
public record PiBlock(Expression.Operation operation) {
    /** The variable that {@code elapsed} stands for. No rule can write such a name. */
    public static final String ELAPSED = ":elapsed";

    /** Stands for the integral of a block that has made no step yet. */
    public static final Value UNSTARTED = Value.of(false);

    static final List<String> TUNINGS = List.of("gain", "integral", "min", "max", "start");
    static final String BAD_TUNING = "pi needs an integral time above zero, and a min that is not above its max";
    static final String EXAMPLE = "let ?cooling = pi(?temp - 24, gain 20, integral 10m, min 0, max 100)";

    private static final String INTEGRAL_OF = ":integral:";
    private static final int PLACES = 9;

    /** What one step comes to. */
    public record Result(BigDecimal output, BigDecimal integral) {}

    static Expression.Variable integralOf(String name) {
        return new Expression.Variable(INTEGRAL_OF + name);
    }

    /** Whether the loop gives this variable its value. */
    public static boolean isSupplied(String variable) {
        return variable.startsWith(":");
    }

    /** The blocks in these lines, by name. Given {@code bindings}, only those that a step with them works out. */
    public static Map<String, PiBlock> allIn(List<Line> lines, @Nullable Map<String, Value> bindings) {
        Map<String, PiBlock> blocks = new TreeMap<>();
        visit(lines, bindings, block -> blocks.put(block.name(), block));
        return blocks;
    }

    public static boolean haveOwnNames(List<Line> lines) {
        Set<PiBlock> blocks = new HashSet<>();
        visit(lines, null, blocks::add);
        return blocks.size() == allIn(lines, null).size();
    }

    private static void visit(List<Line> lines, @Nullable Map<String, Value> bindings, Consumer<PiBlock> visitor) {
        lines.forEach(line -> line.expressions().forEach(expression -> collect(expression, bindings, visitor)));
    }

    private static void collect(
            Expression expression, @Nullable Map<String, Value> bindings, Consumer<PiBlock> blocks) {
        if (expression instanceof Expression.Operation each) {
            if (each.operator() == Operator.PI) {
                blocks.accept(new PiBlock(each));
            }
            for (int index = 0; index < each.operands().size(); index++) {
                if (bindings == null || index == 0 || isNeeded(each, index, bindings)) {
                    collect(each.operands().get(index), bindings, blocks);
                }
            }
        }
    }

    private static boolean isNeeded(Expression.Operation outer, int index, Map<String, Value> bindings) {
        return switch (outer.operator()) {
            case AND, CHOOSE -> outer.isTrue(0, bindings) == (index == 1);
            case OR -> !outer.isTrue(0, bindings);
            default -> true;
        };
    }

    public List<Expression> limits() {
        return operation.operands().subList(3, 5);
    }

    /** The variable of its integral. */
    public String variable() {
        return ((Expression.Variable) operation.operands().get(7)).name();
    }

    /** That of its {@code let}, by which its integral outlasts an edit. */
    public String name() {
        return variable().substring(INTEGRAL_OF.length());
    }

    public Result step(Map<String, Value> bindings) {
        List<BigDecimal> given =
                new Expression.Operation(Operator.PI, operation.operands().subList(0, 7)).numbers(bindings);
        BigDecimal proportional = given.get(0).multiply(given.get(1)).setScale(PLACES, RoundingMode.HALF_UP);
        BigDecimal low = given.get(3);
        BigDecimal high = given.get(4);
        if (given.get(2).signum() <= 0 || low.compareTo(high) > 0) {
            throw new ArithmeticException(BAD_TUNING);
        }
        BigDecimal before = bindings.get(variable()) instanceof Value.Decimal kept ? kept.number() : given.get(5);
        before = before.max(low).min(high);
        BigDecimal integral = before.add(
                        proportional.multiply(given.get(6)).divide(given.get(2), PLACES, RoundingMode.HALF_UP))
                .min(before.max(high.subtract(proportional)))
                .max(before.min(low.subtract(proportional)));
        return new Result(proportional.add(integral).max(low).min(high), integral);
    }
}
