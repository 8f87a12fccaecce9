package org.rouse.verification.history;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

/** Arithmetic on the record's microseconds. */
public final class Times {
    public static final long SECOND_US = 1_000_000;

    private Times() {}

    public static long micros(Duration duration) {
        return duration.toNanos() / 1000;
    }

    public static BigDecimal millis(long us) {
        return BigDecimal.valueOf(us, 3);
    }

    /** For messages, such as "1250.5 ms". */
    public static String text(long us) {
        return millis(us).stripTrailingZeros().toPlainString() + " ms";
    }

    /** How many items of a list in time order are no later than the given time. */
    public static <T> int countUpTo(List<T> items, ToLongFunction<T> timeUs, long atUs) {
        int low = 0;
        int high = items.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (timeUs.applyAsLong(items.get(middle)) <= atUs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The items of a list in time order from one time to another, with both ends. */
    public static <T> List<T> between(List<T> items, ToLongFunction<T> timeUs, long fromUs, long toUs) {
        int end = countUpTo(items, timeUs, toUs);
        return items.subList(Math.min(end, countUpTo(items, timeUs, fromUs - 1)), end);
    }
}
