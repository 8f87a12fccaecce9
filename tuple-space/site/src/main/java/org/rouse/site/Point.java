package org.rouse.site;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Limits;
import org.rouse.tuples.Value;

/**
 * A row of points.csv. A sensor's {@code initial} is only for simulated hardware. {@code expiry} is how long an event
 * waits to be taken: null for an event that never expires, and for every other role. A sensor with a {@code deadband}
 * publishes a reading only if it differs from the last by more than that. A {@code momentary} actuator takes commands, so a
 * device that joins is given its {@code initial} value and not its last.
 */
public record Point(
        String name,
        Role role,
        Type type,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max,
        @Nullable Value initial,
        @Nullable Duration expiry,
        SortedMap<String, String> labels,
        @Nullable BigDecimal deadband,
        boolean momentary) {
    public static final Duration DEFAULT_EXPIRY = Duration.ofSeconds(60);

    public Point(
            String name,
            Role role,
            Type type,
            @Nullable BigDecimal min,
            @Nullable BigDecimal max,
            @Nullable Value initial,
            @Nullable Duration expiry,
            SortedMap<String, String> labels) {
        this(name, role, type, min, max, initial, expiry, labels, null, false);
    }

    /** What a point holds, and so what rules may do with it. */
    public enum Role {
        SENSOR,
        ACTUATOR,
        EVENT,
        SLOT;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The kind of value that a point holds. */
    public enum Type {
        NUMBER,
        BOOLEAN,
        STRING;

        public static Type of(Value value) {
            if (value instanceof Value.Decimal) {
                return NUMBER;
            }
            return value instanceof Value.Bool ? BOOLEAN : STRING;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The point with the range of the equipment where it gives none itself. Empty if its range or its initial value does not fit. */
    Optional<Point> narrowedTo(BigDecimal least, BigDecimal most) {
        BigDecimal low = min == null ? least : min;
        BigDecimal high = max == null ? most : max;
        return Optional.of(within(low, high))
                .filter(narrowed -> low.compareTo(least) >= 0
                        && high.compareTo(most) <= 0
                        && (initial == null || narrowed.objectionTo(initial) == null));
    }

    boolean isSpannedBy(@Nullable BigDecimal tolerance) {
        return tolerance != null
                && min != null
                && max != null
                && tolerance.signum() > 0
                && tolerance.compareTo(max.subtract(min)) >= 0;
    }

    private Point within(BigDecimal least, BigDecimal most) {
        return new Point(name, role, type, least, most, initial, expiry, labels, deadband, momentary);
    }

    /** Why this point cannot hold the value, or null if it can. */
    public @Nullable String objectionTo(Value value) {
        if (Type.of(value) != type) {
            return name + " holds a " + type + ", and " + value + " is a " + Type.of(value);
        }
        if (value instanceof Value.Text text && !Limits.fitsIn(text.text(), Limits.DEVICE_STRING_BYTES)) {
            return "a string on a device has at most " + Limits.DEVICE_STRING_BYTES + " bytes, and " + value
                    + " has more";
        }
        if (value instanceof Value.Decimal decimal) {
            if (min != null && decimal.number().compareTo(min) < 0) {
                return value + " is below the min of " + name + ", which is " + min.toPlainString();
            }
            if (max != null && decimal.number().compareTo(max) > 0) {
                return value + " is above the max of " + name + ", which is " + max.toPlainString();
            }
        }
        return null;
    }
}
