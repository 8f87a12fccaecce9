package org.rouse.device.memory;

import org.rouse.wire.Cover;
import org.rouse.wire.DevicePool;

/**
 * How a device's 8 KiB of RAM are shared out. Sizes are those of packed records, as a port to a small chip would keep them.
 * A lock counts the tuples that it will put, so applying it never needs more room.
 */
public final class RamBudget {
    public static final int TUPLES_A_POINT = DevicePool.TUPLES_A_POINT;
    public static final int LOCKS = 64;
    /** Locked and finished numbers from the floor up. */
    public static final int NUMBERS = 128;

    /** The most that the rest of a report takes of its frame. */
    public static final int BESIDE_A_SAMPLES_VALUE_BYTES = 18;

    // Tuples, holds and locks share one pool. Events fill it least far, so that there is room left to take them.
    public static final int POOL_FOR_EVENTS_BYTES = DevicePool.FOR_EVENTS_BYTES;
    public static final int POOL_FOR_LOCKS_BYTES = DevicePool.FOR_LOCKS_BYTES;
    public static final int POOL_FOR_READINGS_BYTES = 4096;
    /** A part this small that puts nothing may lock a device that is otherwise unlocked, however full. */
    public static final int SMALL_PART_BYTES = 128;

    /** A ready lock may grow by its value, which it will hold once as an op and once as a tuple. */
    public static final int FOR_READY_VALUE_BYTES = 2 * Cover.MOST_VALUE_BYTES;

    /** When a timed part began. That is kept in the room which its lock has left. */
    public static final int BEGAN_BYTES = 5;

    /** A blank device has an empty pool, and gathers its snapshot there. */
    public static final int POOL_BYTES = POOL_FOR_READINGS_BYTES + SMALL_PART_BYTES;
    /** A blank device has no samples, and keeps its early events here. */
    public static final int BACKLOG_BYTES = 1280;
    /** Each as its distance from the floor. */
    public static final int NUMBERS_BYTES = 3 * NUMBERS;
    /** With so much waiting for flash, the device takes no frame. */
    public static final int UNWRITTEN_BYTES = 384;
    /** What waits for flash, and the record of the frame that was taken last. */
    public static final int JOURNAL_BYTES = UNWRITTEN_BYTES + 192;
    /** Counters, the battery account, timers, a few bits for each point, and one piece of a checkpoint. */
    public static final int FIXED_BYTES = 192;
    /** Frames on their way out, the first pieces of a long item, and the radio's timers. */
    public static final int LINK_BYTES = 1536;
    /** Of the link's share. Further pieces lie in the free room of the pool. */
    public static final int OWN_PIECES_BYTES = 256;

    private RamBudget() {}
}
