package org.rouse.tuples;

/** A comparison. Only numbers have an order: an ordering of anything else is false. */
public enum Relation {
    EQUAL("="),
    NOT_EQUAL("!="),
    LESS("<"),
    AT_MOST("<="),
    GREATER(">"),
    AT_LEAST(">=");

    private final String symbol;

    Relation(String symbol) {
        this.symbol = symbol;
    }

    public boolean holds(Value left, Value right) {
        if (!orders()) {
            return left.equals(right) == (this == EQUAL);
        }
        if (!(left instanceof Value.Decimal a && right instanceof Value.Decimal b)) {
            return false;
        }
        int order = a.number().compareTo(b.number());
        return switch (this) {
            case LESS -> order < 0;
            case AT_MOST -> order <= 0;
            case GREATER -> order > 0;
            default -> order >= 0;
        };
    }

    /** Whether it asks for numbers. */
    public boolean orders() {
        return this != EQUAL && this != NOT_EQUAL;
    }

    /** Of two numbers, exactly one of a relation and its opposite holds. */
    public Relation opposite() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> AT_LEAST;
            case AT_MOST -> GREATER;
            case GREATER -> AT_MOST;
            case AT_LEAST -> LESS;
        };
    }

    @Override
    public String toString() {
        return symbol;
    }
}
