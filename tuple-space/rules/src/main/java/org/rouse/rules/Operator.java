package org.rouse.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;

/** The decimal arithmetic of expressions. {@code toString} gives an operator as the rule language writes it. */
public enum Operator {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    NEGATE("-"),
    MIN("min"),
    MAX("max"),
    ABS("abs"),
    ROUND("round");

    private final String symbol;

    Operator(String symbol) {
        this.symbol = symbol;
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
                    case ROUND -> first.setScale(0, RoundingMode.HALF_UP);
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
