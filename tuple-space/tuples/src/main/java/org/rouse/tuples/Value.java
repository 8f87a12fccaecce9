package org.rouse.tuples;

import java.math.BigDecimal;

/** One field of a tuple. {@code toString} gives it as the rule language writes it. */
public sealed interface Value {
    static Value of(String text) {
        return CommonValues.text(text);
    }

    static Value of(long number) {
        return CommonValues.whole(number);
    }

    static Value of(BigDecimal number) {
        return new Decimal(number);
    }

    static Value of(boolean truth) {
        return truth ? CommonValues.TRUE : CommonValues.FALSE;
    }

    /** Whether both are numbers, and differ by no more than the distance. */
    default boolean isWithin(BigDecimal distance, Value other) {
        return this instanceof Decimal a
                && other instanceof Decimal b
                && a.number().subtract(b.number()).abs().compareTo(distance) <= 0;
    }

    /** A string. */
    record Text(String text) implements Value {
        @Override
        public String toString() {
            return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
        }
    }

    /** A number, kept without trailing zeros after its point so that 1 equals 1.0. */
    record Decimal(BigDecimal number) implements Value {
        public Decimal {
            if (number.scale() > 0) {
                number = number.stripTrailingZeros();
            }
            if (number.scale() < 0) {
                number = number.setScale(0);
            }
        }

        @Override
        public String toString() {
            return number.toPlainString();
        }
    }

    /** True or false. */
    record Bool(boolean truth) implements Value {
        @Override
        public String toString() {
            return Boolean.toString(truth);
        }
    }
}
