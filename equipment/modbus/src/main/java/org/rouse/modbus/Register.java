package org.rouse.modbus;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.RegisterSpec.Format;
import org.rouse.tuples.Value;

/** Where one point is in the equipment, and how its value is written there. */
record Register(
        RegisterSpec spec,
        boolean isBoolean,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max) {
    private static final int WORD_BITS = 16;
    private static final int WORD_MASK = 0xFFFF;

    int address() {
        return spec.getAddress();
    }

    int width() {
        return switch (spec.getFormat()) {
            case UINT32, INT32, FLOAT32 -> 2;
            default -> 1;
        };
    }

    /** Null for a float that is not a number, or is infinite. */
    @Nullable
    Value decode(List<Integer> words) {
        int bits = width() == 1 ? words.get(0) : words.get(highIndex()) << WORD_BITS | words.get(1 - highIndex());
        if (isBoolean) {
            return Value.of((spec.getFormat() == Format.BIT ? bits >> spec.getBit() & 1 : bits) != 0);
        }
        float real = Float.intBitsToFloat(bits);
        BigDecimal raw =
                switch (spec.getFormat()) {
                    case INT16 -> BigDecimal.valueOf((short) bits);
                    case INT32 -> BigDecimal.valueOf(bits);
                    case FLOAT32 -> Float.isFinite(real) ? new BigDecimal(Float.toString(real)) : null;
                    default -> BigDecimal.valueOf(Integer.toUnsignedLong(bits));
                };
        return raw == null ? null : Value.of(raw.multiply(scale()));
    }

    /** The nearest value in the point's range. */
    Value clamp(Value value) {
        if (!(value instanceof Value.Decimal decimal)) {
            return value;
        }
        BigDecimal number = min == null ? decimal.number() : decimal.number().max(min);
        return Value.of(max == null ? number : number.min(max));
    }

    /** The nearest that the register can hold within the point's range. The site has checked that the range fits. */
    List<Integer> encode(Value value) {
        return Stream.of(0, -1, 1)
                .map(steps -> encode(value, steps))
                .filter(words -> {
                    Value held = decode(words);
                    return held != null && held.equals(clamp(held));
                })
                .findFirst()
                .orElseGet(() -> encode(value, 0));
    }

    /** So many steps from the nearest. */
    private List<Integer> encode(Value value, int steps) {
        if (!(value instanceof Value.Decimal decimal)) {
            return List.of(value.equals(Value.of(true)) ? 1 : 0);
        }
        BigDecimal raw = decimal.number().divide(scale(), MathContext.DECIMAL128);
        int bits = steps
                + (spec.getFormat() == Format.FLOAT32
                        ? Float.floatToIntBits(raw.floatValue())
                        : (int) raw.setScale(0, RoundingMode.HALF_UP).longValue());
        int high = bits >>> WORD_BITS;
        int low = bits & WORD_MASK;
        if (width() == 1) {
            return List.of(low);
        }
        return spec.getLowWordFirst() ? List.of(low, high) : List.of(high, low);
    }

    /** Whether these words are what writing the value leaves, or left under a wider range. */
    boolean shows(List<Integer> words, Value value) {
        Value shown = decode(words);
        return shown != null && (shown.equals(decode(encode(value))) || shown.equals(decode(encode(value, 0))));
    }

    private int highIndex() {
        return spec.getLowWordFirst() ? 1 : 0;
    }

    private BigDecimal scale() {
        return ((Value.Decimal) Protos.value(spec.getScale())).number();
    }
}
