package org.rouse.device.memory;

import org.rouse.wire.Cover;

/**
 * How a device's 8 KiB are shared out. The limits in bytes are on what a checkpoint would hold, so one always fits its
 * slot, and a lock counts the tuples that it will put, so applying it never needs more room.
 */
public final class Room {
    public static final int TUPLES_A_POINT = 64;
    public static final int LOCKS = 64;
    /** Locked and finished numbers from the floor up. */
    public static final int NUMBERS = 128;

    /** The most that the rest of a report takes of its frame. */
    public static final int BESIDE_A_SAMPLES_VALUE_BYTES = 18;

    public static final int BACKLOG_BYTES = 1536;

    // Tuples and locks share one pool. Events fill it least far, so that there is room left to take them.
    public static final int POOL_FOR_EVENTS_BYTES = 3584;
    public static final int POOL_FOR_LOCKS_BYTES = 4608;
    public static final int POOL_FOR_READINGS_BYTES = 4864;
    /** A part this small that puts nothing may lock a device that is otherwise unlocked, however full. */
    public static final int SMALL_PART_BYTES = 128;

    /** A ready lock may grow by its value, which it will hold once as an op and once as a tuple. */
    public static final int FOR_READY_VALUE_BYTES = 2 * Cover.MOST_VALUE_BYTES;

    private Room() {}
}
