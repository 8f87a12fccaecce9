package org.rouse.wire;

import org.rouse.tuples.Value;

/** What every device has room for, and what things take of it. A shard promises no part that would not fit. */
public final class DevicePool {
    public static final int TUPLES_A_POINT = 64;

    /** A lock may fill the pool of tuples, holds and locks this far. */
    public static final int FOR_LOCKS_BYTES = 3968;

    /** Beside its ops, and the tuples and holds that they will leave. */
    public static final int LOCK_BYTES = 20;

    public static final int EVENT_TIME_BYTES = 5;

    /** An id, a point and a length. */
    private static final int TUPLE_BYTES = 11;

    /** An owner, a time and what is left of it. */
    private static final int TERMS_BYTES = 12;

    private DevicePool() {}

    public static int tupleBytes(Value value) {
        return TUPLE_BYTES + ValueCodec.sizeOf(value);
    }

    public static int holdBytes(Value value) {
        return tupleBytes(value) + TERMS_BYTES;
    }
}
