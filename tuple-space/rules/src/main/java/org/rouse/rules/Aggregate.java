package org.rouse.rules;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * One number made of the logged readings of many sensors. Its bag holds {@code (value)}, if there is one, and {@code ("counted", n)}.
 *
 * @param condition what a reading must meet to be part of the value. One that does not is still counted towards the quorum
 * @param quorum how many healthy devices must have a reading
 * @param fallback the value while there is no other
 */
public record Aggregate(
        Kind kind,
        List<String> devices,
        String point,
        Condition condition,
        int quorum,
        @Nullable Value fallback) implements Derivation {
    public static final String COUNTED = "counted";

    /** One of these stands in place of a value that is unknown, and not gone. They tell that to readers in every building. */
    public static final Tuple AFTER_A_PAUSE = Tuple.point("unknown after", Value.of("pause"));

    public static final Tuple AFTER_A_RESTORE = Tuple.point("unknown after", Value.of("restore"));
    public static final Tuple AFTER_A_FAILURE = Tuple.point("unknown after", Value.of("failure"));

    private static final Pattern BAG = Pattern.compile("[^/]+/_(min|max|avg|sum|count)\\.[0-9a-f]{12}");

    /** Whether this is the name that is made up for an aggregate's bag. Another building knows no more of it. */
    public static boolean isBag(String name) {
        return name.contains("/_") && BAG.matcher(name).matches();
    }

    /** Whether it has a value even with no healthy device. */
    public boolean alwaysHasValue() {
        return fallback != null || (quorum == 0 && (kind == Kind.COUNT || kind == Kind.SUM));
    }

    /** What is worked out. */
    public enum Kind {
        MIN,
        MAX,
        AVG,
        SUM,
        COUNT;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
