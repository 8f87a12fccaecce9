package org.rouse.network;

import java.util.function.LongSupplier;

/**
 * A bound on many queues together, since a node has one for each peer and mailbox. A short queue always takes its next message, so
 * those that are stuck starve no heartbeat, and a node that keeps up never counts.
 */
final class QueueBudget {
    private static final long SHORT_BYTES = 128 << 10;
    private static final long COUNT_EVERY_BYTES = 1 << 20;

    private final long limitBytes;
    private final LongSupplier totalBytes;
    private long uncountedBytes = COUNT_EVERY_BYTES;
    private boolean spent;

    /** The total is counted afresh, so that a queue which has been given up leaves nothing on the books. */
    QueueBudget(long limitBytes, LongSupplier totalBytes) {
        this.limitBytes = limitBytes;
        this.totalBytes = totalBytes;
    }

    boolean admits(long queuedBytes, int messageBytes) {
        return queuedBytes < SHORT_BYTES || hasRoomFor(messageBytes);
    }

    private synchronized boolean hasRoomFor(int messageBytes) {
        uncountedBytes += (long) messageBytes + BoundedInbox.OVERHEAD_BYTES;
        if (uncountedBytes >= COUNT_EVERY_BYTES) {
            uncountedBytes = 0;
            spent = totalBytes.getAsLong() >= limitBytes;
        }
        return !spent;
    }
}
