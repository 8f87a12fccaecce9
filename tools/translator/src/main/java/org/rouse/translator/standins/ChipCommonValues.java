package org.rouse.translator.standins;

import java.math.BigDecimal;
import org.rouse.tuples.Value;

/** Values without the servers' two tables of 1,024, which would fill a chip's heap. */
public final class ChipCommonValues {
    static final Value TRUE = new Value.Bool(true);
    static final Value FALSE = new Value.Bool(false);

    private ChipCommonValues() {}

    static Value whole(long number) {
        return new Value.Decimal(BigDecimal.valueOf(number));
    }

    static Value text(String text) {
        return new Value.Text(text);
    }
}
