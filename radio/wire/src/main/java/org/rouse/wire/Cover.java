package org.rouse.wire;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * The parts that a device is ready for: it has locked a point so that it could say ok to any one of them. The device and
 * its gateway both judge by {@link #covers}, so they cannot disagree on whether such a lock stands for a part.
 */
public sealed interface Cover {
    /** The device sets aside room for a value of this size. */
    int MOST_VALUE_BYTES = 12;

    int point();

    boolean covers(List<Op> part);

    /** Whether some cover could stand for this part. */
    static boolean couldCover(List<Op> part) {
        return part.size() == 1
                && (part.get(0) instanceof Op.Rd || (part.get(0) instanceof Op.Put put && isSmall(put.value())));
    }

    static boolean isSmall(Value value) {
        return !(value instanceof Value.Text)
                && ValueCodec.isReadable(value)
                && ValueCodec.sizeOf(value) <= MOST_VALUE_BYTES;
    }

    private static @Nullable Value valuePut(List<Op> part, int point) {
        return couldCover(part) && part.get(0) instanceof Op.Put put && put.point() == point ? put.value() : null;
    }

    /** Any {@code rd} that this reading of a sensor meets. */
    record Reading(int point, Value value) implements Cover {
        @Override
        public boolean covers(List<Op> part) {
            return part.size() == 1
                    && part.get(0) instanceof Op.Rd rd
                    && rd.point() == point
                    && rd.condition().accepts(value);
        }
    }

    /** A {@code put} of either truth value to an actuator. */
    record Switch(int point) implements Cover {
        @Override
        public boolean covers(List<Op> part) {
            return valuePut(part, point) instanceof Value.Bool;
        }
    }

    /** A {@code put} of any small number in this range to an actuator. */
    record Range(
            int point, @Nullable BigDecimal min, @Nullable BigDecimal max) implements Cover {
        @Override
        public boolean covers(List<Op> part) {
            return valuePut(part, point) instanceof Value.Decimal decimal && holds(decimal.number());
        }

        public boolean holds(BigDecimal number) {
            return (min == null || number.compareTo(min) >= 0) && (max == null || number.compareTo(max) <= 0);
        }
    }
}
