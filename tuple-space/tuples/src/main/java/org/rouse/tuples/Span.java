package org.rouse.tuples;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stretch of {@link ValueOrder}. An absent end is unbounded. */
record Span(@Nullable End low, @Nullable End high) {
    static final Span ALL = new Span(null, null);

    record End(Value value, double roughly, boolean included) {
        End(Value value, boolean included) {
            this(value, ValueOrder.roughly(value), included);
        }
    }

    /** Disjoint spans that hold every value that the condition accepts. */
    static List<Span> covering(Condition condition) {
        if (condition instanceof Condition.Within within && !within.wraps()) {
            return List.of(new Span(new End(Value.of(within.low()), true), new End(Value.of(within.high()), true)));
        }
        if (!(condition instanceof Condition.Compare compare)) {
            return List.of(ALL);
        }
        End with = new End(compare.operand(), true);
        End without = new End(compare.operand(), false);
        End numbersStart = new End(ValueOrder.BELOW_NUMBERS, false);
        End numbersEnd = new End(ValueOrder.ABOVE_NUMBERS, false);
        return switch (compare.relation()) {
            case EQUAL -> List.of(new Span(with, with));
            case NOT_EQUAL -> List.of(new Span(null, without), new Span(without, null));
            case LESS -> List.of(new Span(numbersStart, without));
            case AT_MOST -> List.of(new Span(numbersStart, with));
            case GREATER -> List.of(new Span(without, numbersEnd));
            case AT_LEAST -> List.of(new Span(with, numbersEnd));
        };
    }

    boolean startsAfter(AgeTree node) {
        return low != null && node.compareValue(low.roughly(), low.value()) < (low.included() ? 0 : 1);
    }

    boolean endsBefore(AgeTree node) {
        return high != null && node.compareValue(high.roughly(), high.value()) > (high.included() ? 0 : -1);
    }
}
