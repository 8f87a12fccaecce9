package org.rouse.verification.oracle;

import java.math.BigDecimal;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** An edit that lowered the {@code max} of a point while its device was away. No record has edits, so whoever made it says so. */
public record Narrowing(long atUs, String device, String point, long max) {
    Tuple clamp(Tuple value) {
        return value.get(1) instanceof Value.Decimal given && given.number().compareTo(BigDecimal.valueOf(max)) > 0
                ? Tuple.point(point, Value.of(max))
                : value;
    }
}
