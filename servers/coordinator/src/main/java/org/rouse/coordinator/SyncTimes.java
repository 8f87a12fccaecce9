package org.rouse.coordinator;

/**
 * Judges a disk by how long its log's syncs take. Time that passes with slow syncs fills a measure, and time with quick ones drains it
 * at half the rate. The disk is slow from when the measure is full until it is empty.
 */
final class SyncTimes {
    /** With such disks in its majority, a building's p99 is about four times the usual. */
    private static final long SLOW_US = 100_000;

    private static final long BYTES_A_US = 10;
    private static final long FULL_US = 5_000_000;

    private long syncedUs = Long.MIN_VALUE;
    private long measureUs;
    private long slowSyncUs;
    private boolean slow;

    /** A sync stands for the time since the last one, but no single sync fills the measure. */
    synchronized void add(long tookUs, long bytes, long nowUs) {
        long spanUs = syncedUs == Long.MIN_VALUE ? tookUs : nowUs - syncedUs;
        syncedUs = nowUs;
        boolean isSlow = tookUs >= SLOW_US + bytes / BYTES_A_US;
        if (isSlow) {
            slowSyncUs = measureUs == 0 ? tookUs : (3 * slowSyncUs + tookUs) / 4;
        }
        measureUs += isSlow ? Math.min(spanUs, FULL_US / 2) : -(spanUs + 1) / 2;
        measureUs = Math.max(0, Math.min(measureUs, FULL_US));
        slow = measureUs == FULL_US || (slow && measureUs > 0);
    }

    /** The mean of the last few slow syncs, or 0 if the disk is not slow. */
    synchronized int slowSyncMs() {
        return slow ? Math.toIntExact(slowSyncUs / 1_000) : 0;
    }
}
