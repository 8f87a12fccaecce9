package org.rouse.bacnet.client;

import java.math.BigDecimal;
import java.util.Optional;
import org.rouse.tuples.Value;

/**
 * A value in one slot of a priority array. The proxy is given it as a text such as {@code 80@11}, which it compares and stores like any value. So a hold of 80 over
 * a base value of 80 is another state than that base value alone, and is written, read back and ended like any other.
 */
record SlotValue(int slot, Value value) {
    /** The state in which all of Rouse's slots are empty. */
    static final Value VACANT = Value.of("vacant");

    static Optional<SlotValue> parse(Value state) {
        if (!(state instanceof Value.Text written) || !written.text().contains("@")) {
            return Optional.empty();
        }
        int at = written.text().indexOf('@');
        String text = written.text().substring(0, at);
        Value value = text.equals("true") || text.equals("false")
                ? Value.of(text.equals("true"))
                : Value.of(new BigDecimal(text));
        return Optional.of(new SlotValue(Integer.parseInt(written.text().substring(at + 1)), value));
    }

    Value state() {
        return Value.of(value + "@" + slot);
    }
}
