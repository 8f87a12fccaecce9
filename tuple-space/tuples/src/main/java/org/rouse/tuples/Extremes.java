package org.rouse.tuples;

import org.jspecify.annotations.Nullable;

/** The least and the greatest of some numbers, or of some truth values. False is less than true. */
public record Extremes(Value least, Value greatest) {
    /** Null unless the two can be put in order. */
    public static @Nullable Extremes of(Value one, Value other) {
        boolean areOrdered = !(one instanceof Value.Text) && one.getClass() == other.getClass();
        return areOrdered ? new Extremes(one, one).with(other) : null;
    }

    /** The value must be of the same type. */
    public Extremes with(Value value) {
        return new Extremes(isBelow(value, least) ? value : least, isBelow(greatest, value) ? value : greatest);
    }

    /** Whether the condition may accept some value from the one to the other. */
    public boolean mayMeet(Condition condition) {
        if (condition.accepts(least) || condition.accepts(greatest)) {
            return true;
        }
        Value inside = condition instanceof Condition.Within within ? Value.of(within.low()) : condition.only();
        return inside != null && isBelow(least, inside) && isBelow(inside, greatest);
    }

    private static boolean isBelow(Value one, Value other) {
        if (one instanceof Value.Bool first && other instanceof Value.Bool second) {
            return !first.truth() && second.truth();
        }
        return Relation.LESS.holds(one, other);
    }
}
