package org.rouse.coordinator.volumes;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Bounds the heap that a node's history, audit and trends take while they wait for its disk. A replica cannot refuse a committed entry, and must not
 * drop its records, so the node stops. No snapshot has passed them, and its log gives them again. Any thread may use it.
 */
public final class UnwrittenRecords {
    private static final int PARTS_OF_THE_HEAP = 4;

    private final Consumer<String> fatal;
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicBoolean hasStopped = new AtomicBoolean();
    private volatile long mostBytes = Long.MAX_VALUE;

    public UnwrittenRecords(Consumer<String> fatal) {
        this.fatal = fatal;
    }

    public void fitTo(long heapBytes) {
        mostBytes = heapBytes / PARTS_OF_THE_HEAP;
    }

    public void add(long more) {
        if (bytes.addAndGet(more) > mostBytes && hasStopped.compareAndSet(false, true)) {
            fatal.accept("the disk is so slow that " + (mostBytes >> 20)
                    + " MiB of records wait for it; replace the disk or give this node more heap, then start it again");
        }
    }

    public void remove(long written) {
        bytes.addAndGet(-written);
    }
}
