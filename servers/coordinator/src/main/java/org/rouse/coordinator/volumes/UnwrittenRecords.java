package org.rouse.coordinator.volumes;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Bounds the heap that a node's history, audit and trends take while they wait for its disk. A replica cannot refuse a committed entry, and must not
 * drop its records, so the node stops. No snapshot has passed them, and its log gives them again. Any thread may use it.
 */
public final class UnwrittenRecords {
    private static final int PARTS_OF_THE_HEAP = 4;

    /** A replay gives records faster than a sound disk takes them, but not for long. */
    private static final long SLOW_AFTER_US = 3_000_000;

    private final Consumer<String> fatal;
    /** When each batch came. They share one lane of the disk, so the oldest goes first. */
    private final ArrayDeque<Long> addedUs = new ArrayDeque<>();

    private long bytes;
    private boolean hasStopped;
    private long mostBytes = Long.MAX_VALUE;

    public UnwrittenRecords(Consumer<String> fatal) {
        this.fatal = fatal;
    }

    public synchronized void fitTo(long heapBytes) {
        mostBytes = heapBytes / PARTS_OF_THE_HEAP;
    }

    public void add(long batchBytes, long nowUs) {
        long mostMib;
        synchronized (this) {
            bytes += batchBytes;
            addedUs.add(nowUs);
            if (hasStopped || bytes <= mostBytes || nowUs - addedUs.element() < SLOW_AFTER_US) {
                return;
            }
            hasStopped = true;
            mostMib = mostBytes >> 20;
        }
        fatal.accept("the disk is so slow that " + mostMib
                + " MiB of records wait for it; replace the disk or give this node more heap, then start it again");
    }

    /** Whether stores should encode their records at once, and let go of them. */
    synchronized boolean isCrowded() {
        return bytes > mostBytes / 2;
    }

    public synchronized void remove(long batchBytes) {
        bytes -= batchBytes;
        addedUs.poll();
    }
}
