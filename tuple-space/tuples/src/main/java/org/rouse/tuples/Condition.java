package org.rouse.tuples;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** What a pattern asks of one field. {@code toString} gives it as the rule language writes it. */
public sealed interface Condition {
    Condition ANY = new Any();

    boolean accepts(Value value);

    /** The one value that it accepts, if it names one. */
    @Nullable
    Value only();

    /** Accepts every value. */
    record Any() implements Condition {
        @Override
        public boolean accepts(Value value) {
            return true;
        }

        @Override
        public @Nullable Value only() {
            return null;
        }

        @Override
        public String toString() {
            return "_";
        }
    }

    /** Accepts the values that stand in a relation to the operand. */
    record Compare(Relation relation, Value operand) implements Condition {
        @Override
        public boolean accepts(Value value) {
            return relation.holds(value, operand);
        }

        @Override
        public @Nullable Value only() {
            return relation == Relation.EQUAL ? operand : null;
        }

        @Override
        public String toString() {
            return relation == Relation.EQUAL ? operand.toString() : relation + " " + operand;
        }
    }

    /** Accepts the numbers from low to high, with both ends. If low is the greater, it wraps round as hours do. */
    record Within(BigDecimal low, BigDecimal high) implements Condition {
        @Override
        public boolean accepts(Value value) {
            if (!(value instanceof Value.Decimal decimal)) {
                return false;
            }
            boolean fromLow = decimal.number().compareTo(low) >= 0;
            boolean upToHigh = decimal.number().compareTo(high) <= 0;
            return wraps() ? fromLow || upToHigh : fromLow && upToHigh;
        }

        public boolean wraps() {
            return low.compareTo(high) > 0;
        }

        @Override
        public @Nullable Value only() {
            return null;
        }

        @Override
        public String toString() {
            return "in " + low.toPlainString() + ".." + high.toPlainString();
        }
    }

    static Condition equalTo(Value value) {
        return new Compare(Relation.EQUAL, value);
    }
}
