package org.rouse.rules;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.ZonedDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A number that people may change within a range, with the order {@code ("value", number)}. */
public record Setpoint(BigDecimal declared, BigDecimal min, BigDecimal max, String unit) implements Setting {
    public static final Value VALUE = Value.of("value");

    @Override
    public String kind() {
        return "setpoint";
    }

    @Override
    public @Nullable String objectionTo(Tuple order) {
        BigDecimal wanted = wantedBy(order);
        if (wanted == null) {
            return "a setpoint takes a number, as (\"value\", " + declared.toPlainString() + ")";
        }
        return wanted.compareTo(min) >= 0 && wanted.compareTo(max) <= 0
                ? null
                : (wanted.toPlainString() + " is outside its range, " + min.toPlainString() + " to "
                                + max.toPlainString() + " " + unit)
                        .strip();
    }

    @Override
    public boolean heeds(Tuple order) {
        return wantedBy(order) != null;
    }

    /** An edit may have narrowed the range since the order. */
    @Override
    public Value valueAt(List<Tuple> tuples, @Nullable ZonedDateTime time) {
        BigDecimal wanted = declared;
        for (Tuple tuple : tuples) {
            wanted = requireNonNullElse(wantedBy(tuple), wanted);
        }
        return Value.of(wanted.max(min).min(max));
    }

    private static @Nullable BigDecimal wantedBy(Tuple order) {
        return order.size() == 2 && order.get(0).equals(VALUE) && order.get(1) instanceof Value.Decimal wanted
                ? wanted.number()
                : null;
    }
}
