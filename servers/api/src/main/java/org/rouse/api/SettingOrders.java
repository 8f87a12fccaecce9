package org.rouse.api;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import org.rouse.rules.Setpoint;
import org.rouse.rules.WeeklySchedule;
import org.rouse.tuples.Value;

/** Turns a request to change a setpoint or a schedule into the line that does it. */
final class SettingOrders {
    static final List<String> FIELDS = List.of("key", "name", "value", "except", "reset", "shown", "shown_exceptions");

    private SettingOrders() {}

    static String lines(String name, RequestFields fields) {
        if (fields.truth("reset") == fields.has("value")) {
            throw Rejection.invalid("give either a value or reset");
        }
        String dates = fields.optionalText("except");
        String exception = dates == null ? null : WeeklySchedule.EXCEPT + ", " + Value.of(dates);
        if (fields.truth("reset")) {
            return "drop " + name + " (" + requireNonNullElse(exception, "_") + ", _)";
        }
        BigDecimal number = fields.decimal("value");
        String key =
                exception != null ? exception : (number != null ? Setpoint.VALUE : WeeklySchedule.HOURS).toString();
        return "set " + name + " (" + key + ", " + (number != null ? Value.of(number) : Value.of(fields.text("value")))
                + ")";
    }
}
