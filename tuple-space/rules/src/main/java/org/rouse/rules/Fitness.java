package org.rouse.rules;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What the bag {@code health} says of a device. {@code toString} gives the word that it holds. */
@SuppressWarnings("ImmutableEnumChecker")
public enum Fitness {
    OK,
    LOW_BATTERY,
    OVERRIDE,
    FAULT,
    /** It has missed its heartbeat, or did not answer when it was needed. */
    SILENT,
    /** Nothing can be told of it, because its cell has been without a gateway or a leader. */
    UNREACHABLE,
    OUT_OF_SERVICE,
    /** It is installed with other points than the site's. */
    MISMATCH;

    private final Value word = Value.of(name().toLowerCase(Locale.ROOT).replace('_', '-'));

    public static @Nullable Fitness of(Value word) {
        for (Fitness fitness : values()) {
            if (fitness.word.equals(word)) {
                return fitness;
            }
        }
        return null;
    }

    /** Whether the last reading of such a device may be taken for the room's. */
    public boolean isTrusted() {
        return this == OK || this == LOW_BATTERY;
    }

    public Tuple tuple(String device) {
        return Tuple.point(device, word);
    }

    @Override
    public String toString() {
        return ((Value.Text) word).text();
    }
}
