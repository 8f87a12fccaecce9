package org.rouse.rules;

import java.time.ZonedDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * A setpoint or a schedule. Its bag holds people's <em>orders</em>, which are tuples of two or more fields, and one tuple {@code (value)}
 * that follows from those and from the declaration.
 */
public sealed interface Setting extends Derivation permits Setpoint, WeeklySchedule {
    int MOST_ORDERS = 1_000;

    /** The word that declares it. */
    String kind();

    /** What is wrong with the order, or null. */
    @Nullable
    String objectionTo(Tuple order);

    /** Whether an order that has been committed counts, though an edit may have changed the declaration since. */
    default boolean heeds(Tuple order) {
        return objectionTo(order) == null;
    }

    /** The bag's tuples without those that no longer say anything. */
    default List<Tuple> tidied(List<Tuple> tuples) {
        return tuples;
    }

    /** Given the bag's tuples, oldest first, of which it passes over any that is no sound order. Null if it needs the time and has none. */
    @Nullable
    Value valueAt(List<Tuple> tuples, @Nullable ZonedDateTime time);
}
