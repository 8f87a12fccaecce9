package org.rouse.shard.leading;

import java.util.function.LongSupplier;

/**
 * The clock by which branches are ranked: the latest wall clock among the shards that talk to each other. By its own, a leader whose date is
 * a day ahead would lose every conflict with the others' transactions, however long its own had waited.
 */
public final class RankClock {
    private final LongSupplier wallUs;
    private long aheadUs;

    RankClock(LongSupplier wallUs) {
        this.wallUs = wallUs;
    }

    public long nowUs() {
        return wallUs.getAsLong() + aheadUs;
    }

    /** How far it is ahead of this leader's wall clock. */
    public long aheadUs() {
        return aheadUs;
    }

    void heard(long peersUs) {
        aheadUs = Math.max(aheadUs, peersUs - wallUs.getAsLong());
    }
}
