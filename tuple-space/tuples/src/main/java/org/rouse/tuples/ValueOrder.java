package org.rouse.tuples;

/** A total order of values for indexes: booleans, then numbers, then strings. Rules never see it. */
final class ValueOrder {
    static final Value BELOW_NUMBERS = Value.of(true);
    static final Value ABOVE_NUMBERS = Value.of("");

    private ValueOrder() {}

    static int compare(Value left, Value right) {
        if (left instanceof Value.Decimal a && right instanceof Value.Decimal b) {
            return a.number().compareTo(b.number());
        }
        if (left instanceof Value.Text a && right instanceof Value.Text b) {
            return a.text().compareTo(b.text());
        }
        return Integer.compare(rank(left), rank(right));
    }

    /** Never falls as values rise. Comparing two of these reads no memory, and nearly always settles the order. */
    static double roughly(Value value) {
        if (value instanceof Value.Decimal decimal) {
            return decimal.number().doubleValue();
        }
        return value instanceof Value.Bool ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }

    private static int rank(Value value) {
        if (value instanceof Value.Bool bool) {
            return bool.truth() ? 1 : 0;
        }
        return value instanceof Value.Decimal ? 2 : 3;
    }
}
