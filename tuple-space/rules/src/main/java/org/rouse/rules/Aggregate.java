package org.rouse.rules;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Condition;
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
