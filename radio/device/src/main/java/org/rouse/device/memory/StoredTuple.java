package org.rouse.device.memory;

import org.rouse.tuples.Value;
import org.rouse.wire.DevicePool;

/**
 * A tuple of one point.
 *
 * @param atMs when an event occurred, in powered time; zero for other tuples
 */
public record StoredTuple(long id, Value value, long atMs) {

    /** What a tuple with this value takes in RAM, apart from an event's time. */
    public static int bytesFor(Value value) {
        return DevicePool.tupleBytes(value);
    }

    int bytes() {
        return bytesFor(value) + (atMs == 0 ? 0 : DevicePool.EVENT_TIME_BYTES);
    }
}
