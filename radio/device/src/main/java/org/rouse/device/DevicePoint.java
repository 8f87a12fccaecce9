package org.rouse.device;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * One point of a device.
 *
 * @param initial an actuator's first position or a slot's first tuple; never set for a sensor
 * @param expiresMs how long an event waits to be taken, or zero for ever
 * @param deadband how far a sensor may stray from its last reading without a new one
 * @param relinquishes whether the output has a value of its own to go back to, so that a hold needs no base value
 * @param momentary whether a put is a one-time command, after which the output rests at its initial value
 */
public record DevicePoint(
        String name,
        Role role,
        Type type,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max,
        @Nullable Value initial,
        long expiresMs,
        @Nullable BigDecimal deadband,
        boolean relinquishes,
        boolean momentary) {
    public DevicePoint(
            String name,
            Role role,
            Type type,
            @Nullable BigDecimal min,
            @Nullable BigDecimal max,
            @Nullable Value initial,
            long expiresMs,
            @Nullable BigDecimal deadband) {
        this(name, role, type, min, max, initial, expiresMs, deadband, false, false);
    }

    public DevicePoint(
            String name,
            Role role,
            Type type,
            @Nullable BigDecimal min,
            @Nullable BigDecimal max,
            @Nullable Value initial,
            long expiresMs) {
        this(name, role, type, min, max, initial, expiresMs, null);
    }

    /** Whether the value is of this point's type, and in its range. */
    public boolean takes(Value value) {
        if (value instanceof Value.Decimal decimal) {
            return type == Type.NUMBER
                    && (min == null || decimal.number().compareTo(min) >= 0)
                    && (max == null || decimal.number().compareTo(max) <= 0);
        }
        return type == (value instanceof Value.Bool ? Type.BOOLEAN : Type.STRING);
    }

    /** What rules may do with a point. */
    public enum Role {
        SENSOR,
        ACTUATOR,
        EVENT,
        SLOT
    }

    /** The kind of value that a point holds. */
    public enum Type {
        NUMBER,
        BOOLEAN,
        STRING
    }
}
