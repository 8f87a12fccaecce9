package org.rouse.device.memory;

import org.rouse.tuples.Value;
import org.rouse.wire.ValueCodec;

/**
 * A tuple of one point.
 *
 * @param atMs when an event occurred, in powered time; zero for other tuples
 */
public record Stored(long id, Value value, long atMs) {
    /** An id, a point and a length. */
    private static final int OVERHEAD_BYTES = 11;

    private static final int TIME_BYTES = 5;

    /** What a tuple with this value takes in RAM, apart from an event's time. */
    public static int bytesFor(Value value) {
        return OVERHEAD_BYTES + ValueCodec.sizeOf(value);
    }

    int bytes() {
        return bytesFor(value) + (atMs == 0 ? 0 : TIME_BYTES);
    }
}
