package org.rouse.device.memory;

import org.rouse.tuples.Value;
import org.rouse.wire.ValueCodec;

/**
 * A tuple of one point.
 *
 * @param atMs when an event occurred, in powered time; zero for other tuples
 */
public record Stored(long id, Value value, long atMs) {
    private static final int OVERHEAD_BYTES = 20;

    /** No less than a tuple with this value takes in RAM, or in a checkpoint. */
    public static int bytesFor(Value value) {
        return OVERHEAD_BYTES + ValueCodec.sizeOf(value);
    }
}
