package org.rouse.messages;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.stream.Stream;
import org.rouse.messages.proto.BacnetObjectSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.tuples.Value;

/** The value that a gateway writes for a command: the nearest that the register or object can hold within the point's range. */
public final class WrittenValues {
    /** BACnet numbers its analog input, output and value from 0. Any other object with a number has states. */
    private static final int LAST_ANALOG_TYPE = 2;

    private WrittenValues() {}

    /** The command itself, unless it is a number for Modbus or BACnet. */
    public static Value of(DeviceSpec device, PointSpec point, Value command) {
        if (!(command instanceof Value.Decimal decimal)) {
            return command;
        }
        for (RegisterSpec register : device.getModbus().getRegistersList()) {
            if (register.getPoint().equals(point.getName())) {
                BigDecimal wanted = within(point, decimal.number());
                return Value.of(Stream.of(0, -1, 1)
                        .map(steps -> held(register, wanted, steps))
                        .filter(held -> held.compareTo(within(point, held)) == 0)
                        .findFirst()
                        .orElseGet(() -> held(register, wanted, 0)));
            }
        }
        for (BacnetObjectSpec object : device.getBacnet().getObjectsList()) {
            if (object.getPoint().equals(point.getName())) {
                RegisterSpec.Format format =
                        object.getType() <= LAST_ANALOG_TYPE ? RegisterSpec.Format.FLOAT32 : RegisterSpec.Format.UINT32;
                return Value.of(rounded(format, within(point, decimal.number()), 0));
            }
        }
        return command;
    }

    /** Whether the command is a fraction for a BACnet object that has states, which its gateway always refuses. */
    public static boolean isBetweenStates(DeviceSpec device, PointSpec point, Value command) {
        return device.hasBacnet()
                && command instanceof Value.Decimal decimal
                && decimal.number().stripTrailingZeros().scale() > 0
                && device.getBacnet().getObjectsList().stream()
                        .anyMatch(object ->
                                object.getPoint().equals(point.getName()) && object.getType() > LAST_ANALOG_TYPE);
    }

    private static BigDecimal held(RegisterSpec register, BigDecimal wanted, int steps) {
        BigDecimal scale = number(register.getScale());
        BigDecimal offset = register.hasOffset() ? number(register.getOffset()) : BigDecimal.ZERO;
        return rounded(register.getFormat(), wanted.subtract(offset).divide(scale, MathContext.DECIMAL128), steps)
                .multiply(scale)
                .add(offset);
    }

    /** The number so many steps from the nearest that the format has. */
    private static BigDecimal rounded(RegisterSpec.Format format, BigDecimal raw, int steps) {
        return switch (format) {
            case FLOAT32 -> {
                float single = Float.intBitsToFloat(Float.floatToIntBits(raw.floatValue()) + steps);
                yield Float.isFinite(single) ? new BigDecimal(Float.toString(single)) : raw;
            }
            case FLOAT64 -> {
                double wide = Double.longBitsToDouble(Double.doubleToLongBits(raw.doubleValue()) + steps);
                yield Double.isFinite(wide) ? BigDecimal.valueOf(wide) : raw;
            }
            default -> raw.setScale(0, RoundingMode.HALF_UP).add(BigDecimal.valueOf(steps));
        };
    }

    private static BigDecimal within(PointSpec point, BigDecimal number) {
        BigDecimal atLeastMin = point.hasMin() ? number.max(number(point.getMin())) : number;
        return point.hasMax() ? atLeastMin.min(number(point.getMax())) : atLeastMin;
    }

    private static BigDecimal number(ValueData data) {
        return ((Value.Decimal) Protos.value(data)).number();
    }
}
