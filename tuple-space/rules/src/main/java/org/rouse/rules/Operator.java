package org.rouse.rules;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Relation;

/** The operators and functions of expressions. {@code toString} gives an operator as the rule language writes it. */
public enum Operator {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    NEGATE("-"),
    MIN("min"),
    MAX("max"),
    ABS("abs"),
    ROUND("round"),
    SQRT("sqrt"),
    EQUAL(Relation.EQUAL),
    NOT_EQUAL(Relation.NOT_EQUAL),
    LESS(Relation.LESS),
    AT_MOST(Relation.AT_MOST),
    GREATER(Relation.GREATER),
    AT_LEAST(Relation.AT_LEAST),
    /** With one operand it only demands that this is a boolean. */
    AND("and"),
    OR("or"),
    NOT("not"),
    /** {@code if A then B else C}. */
    CHOOSE("if"),
    /** Its operands are those of a {@link PiBlock}. */
    PI("pi");

    private static final MathContext ROOT_DIGITS = new MathContext(Limits.WHOLE_DIGITS + 2 * Limits.FRACTION_DIGITS);

    private final String symbol;
    private final @Nullable Relation relation;

    Operator(String symbol) {
        this.symbol = symbol;
        relation = null;
    }

    Operator(Relation relation) {
        symbol = relation.toString();
        this.relation = relation;
    }

    /** Null unless it compares. */
    public @Nullable Relation relation() {
        return relation;
    }

    public boolean isLogical() {
        return this == AND || this == OR || this == NOT;
    }

    public boolean givesTruth() {
        return relation != null || isLogical();
    }

    public boolean needsNumbers() {
        return relation != null ? relation.orders() : !isLogical() && this != CHOOSE;
    }

    public boolean needsTruthAt(int operand) {
        return isLogical() || (this == CHOOSE && operand == 0);
    }

    private static BigDecimal root(BigDecimal square) {
        if (square.signum() < 0) {
            throw new ArithmeticException("sqrt of a negative number");
        }
        return square.sqrt(ROOT_DIGITS).setScale(Limits.FRACTION_DIGITS, RoundingMode.HALF_UP);
    }

    BigDecimal apply(List<BigDecimal> operands) {
        BigDecimal first = operands.get(0);
        BigDecimal result =
                switch (this) {
                    case ADD -> first.add(operands.get(1));
                    case SUBTRACT -> first.subtract(operands.get(1));
                    case MULTIPLY -> first.multiply(operands.get(1));
                    case DIVIDE -> divide(first, operands.get(1));
                    case NEGATE -> first.negate();
                    case MIN -> Collections.min(operands);
                    case MAX -> Collections.max(operands);
                    case ABS -> first.abs();
                    case SQRT -> root(first);
                    case ROUND -> first.setScale(0, RoundingMode.HALF_UP);
                    default -> throw new IllegalStateException(this + " is no arithmetic");
                };
        if (result.scale() > Limits.FRACTION_DIGITS) {
            result = result.setScale(Limits.FRACTION_DIGITS, RoundingMode.HALF_UP);
        }
        if (!Limits.allows(result)) {
            throw new ArithmeticException(
                    "the result of " + this + " has more than " + Limits.WHOLE_DIGITS + " digits");
        }
        return result;
    }

    private static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw new ArithmeticException("division by zero");
        }
        return dividend.divide(divisor, Limits.FRACTION_DIGITS, RoundingMode.HALF_UP);
    }

    @Override
    public String toString() {
        return symbol;
    }
}
