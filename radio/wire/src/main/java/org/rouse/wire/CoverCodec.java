package org.rouse.wire;

import java.math.BigDecimal;
import org.rouse.tuples.Value;

/** The bytes of a {@link Cover}: its point and its kind in one varint, and then its values. */
final class CoverCodec {
    private static final int KIND_BITS = 3;
    private static final int HAS_MIN = 1;
    private static final int HAS_MAX = 2;
    private static final int SWITCH = 4;
    private static final int READING = 5;

    private CoverCodec() {}

    static void write(ByteWriter out, Cover cover) {
        int point = cover.point() << KIND_BITS;
        if (cover instanceof Cover.Reading reading) {
            ValueCodec.write(out.varint(point | READING), reading.value());
        } else if (cover instanceof Cover.Range range) {
            BigDecimal min = range.min();
            BigDecimal max = range.max();
            out.varint(point | (min == null ? 0 : HAS_MIN) | (max == null ? 0 : HAS_MAX));
            if (min != null) {
                ValueCodec.write(out, Value.of(min));
            }
            if (max != null) {
                ValueCodec.write(out, Value.of(max));
            }
        } else {
            out.varint(point | SWITCH);
        }
    }

    static Cover read(ByteReader in) {
        int head = in.natural();
        int point = head >> KIND_BITS;
        int kind = head - (point << KIND_BITS);
        in.require(kind <= READING, "a cover's kind is unknown");
        return switch (kind) {
            case READING -> new Cover.Reading(point, ValueCodec.read(in));
            case SWITCH -> new Cover.Switch(point);
            default ->
                new Cover.Range(
                        point,
                        (kind & HAS_MIN) == 0 ? null : ValueCodec.readNumber(in),
                        (kind & HAS_MAX) == 0 ? null : ValueCodec.readNumber(in));
        };
    }
}
