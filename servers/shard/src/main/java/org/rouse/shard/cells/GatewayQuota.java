package org.rouse.shard.cells;

import org.rouse.platform.TokenBucket;

/** How much one gateway may say of one cell, so that a stolen one leaves the leader time for the other cells. */
final class GatewayQuota {
    /** More than a radio can carry, so only a gateway that makes things up runs out. It then loses its session for a moment. */
    private static final long ITEMS_A_SECOND = 5_000;

    private static final long ITEMS_AT_ONCE = 30_000;
    private static final long ITEMS_FOR_A_ROSTER = 200;

    /**
     * A sample is logged and may set off a transaction, so it costs far more than another item. A radio can beat this only
     * for a moment, with a backlog, and a device repeats whatever was not logged.
     */
    private static final long SAMPLES_A_SECOND = 400;

    private static final long SAMPLES_AT_ONCE = 2_000;

    private final TokenBucket items;
    private final TokenBucket samples;

    GatewayQuota(long nowUs) {
        items = new TokenBucket(ITEMS_A_SECOND, ITEMS_AT_ONCE, nowUs);
        samples = new TokenBucket(SAMPLES_A_SECOND, SAMPLES_AT_ONCE, nowUs);
    }

    boolean allowsBatch(int itemCount, long nowUs) {
        return items.spend(1L + itemCount, nowUs);
    }

    boolean allowsSample(long nowUs) {
        return samples.spend(1, nowUs);
    }

    void chargeRoster(int deviceCount, long nowUs) {
        items.spend(ITEMS_FOR_A_ROSTER + deviceCount, nowUs);
    }
}
