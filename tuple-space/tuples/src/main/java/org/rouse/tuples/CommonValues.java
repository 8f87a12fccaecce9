package org.rouse.tuples;

import java.math.BigDecimal;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets tuples share the values that most of them have: the names of points, and small whole numbers. Those then stay in the processor's cache,
 * and a tuple that nobody has touched for a while is one read of memory away, and not five.
 */
final class CommonValues {
    static final Value TRUE = new Value.Bool(true);
    static final Value FALSE = new Value.Bool(false);

    private static final int LONGEST_NAME = 24;
    private static final Value[] WHOLE = IntStream.range(0, 1_024)
            .mapToObj(number -> new Value.Decimal(BigDecimal.valueOf(number)))
            .toArray(Value[]::new);
    /** Threads share it with no lock. Values never change, so the worst that a race can do is make a second one. */
    private static final Value.@Nullable Text[] RECENT = new Value.Text[1_024];

    private CommonValues() {}

    static Value whole(long number) {
        return number >= 0 && number < WHOLE.length
                ? WHOLE[(int) number]
                : new Value.Decimal(BigDecimal.valueOf(number));
    }

    static Value text(String text) {
        if (text.length() > LONGEST_NAME) {
            return new Value.Text(text);
        }
        int slot = text.hashCode() & (RECENT.length - 1);
        Value.Text value = RECENT[slot];
        if (value == null || !value.text().equals(text)) {
            value = new Value.Text(text);
            RECENT[slot] = value;
        }
        return value;
    }
}
