package org.rouse.wire;

import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Value;

/** What every device has room for, and what things take of it. A shard promises no part that would not fit. */
public final class DevicePool {
    public static final int TUPLES_A_POINT = 64;

    /** A lock may fill the pool of tuples, holds and locks this far. */
    public static final int FOR_LOCKS_BYTES = 3968;

    /** Events fill the pool only this far. */
    public static final int FOR_EVENTS_BYTES = 3200;

    /** Beside its ops, and the tuples and holds that they will leave. */
    public static final int LOCK_BYTES = 20;

    public static final int EVENT_TIME_BYTES = 5;

    /** An id, a point and a length. */
    private static final int TUPLE_BYTES = 11;

    /** An owner, a time and what is left of it. */
    private static final int TERMS_BYTES = 12;

    private DevicePool() {}

    /** How many boards' room a device has. Only wired equipment has more points than one board, and its gateway lends it the room. */
    public static int boards(int points) {
        return Math.max(1, (points + Nameplate.BOARD_POINTS - 1) / Nameplate.BOARD_POINTS);
    }

    public static int tupleBytes(Value value) {
        return TUPLE_BYTES + ValueCodec.sizeOf(value);
    }

    public static int holdBytes(Value value) {
        return tupleBytes(value) + TERMS_BYTES;
    }
}
