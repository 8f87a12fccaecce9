package org.rouse.shard.leading;

import java.util.function.LongSupplier;

/** How long a message may have waited for this leader lately, judging by its own commits and ticks. */
public final class LeaderLag {
    private static final long REMEMBERED_US = 2_000_000;

    private final LongSupplier steadyUs;
    private long readUpToUs;
    private long tickDueUs = Long.MAX_VALUE;
    private long unreadSinceUs = Long.MAX_VALUE;
    private long worstUs;
    private long worstAtUs;

    LeaderLag(LongSupplier steadyUs) {
        this.steadyUs = steadyUs;
        readUpToUs = steadyUs.getAsLong();
    }

    /** A tick joins the loop's queue when it is due, so all that had come by then has been read. */
    void tickBegins() {
        readUpToUs = Math.min(tickDueUs, steadyUs.getAsLong());
    }

    /**
     * The time on the steady clock by which to judge who is silent. By the present time, a leader that is behind would miss every
     * gateway at once, and calling them would put it further behind.
     */
    public long readUpToUs() {
        return Math.min(readUpToUs, unreadSinceUs);
    }

    /** The oldest batch that the leader has put aside came then. */
    public void unreadSince(long sinceUs) {
        unreadSinceUs = sinceUs;
    }

    /** The leader means to tick after this long. */
    void expectTick(long nextInUs) {
        note(overdueUs());
        tickDueUs = steadyUs.getAsLong() + nextInUs;
    }

    public long worstUs() {
        return Math.max(overdueUs(), steadyUs.getAsLong() - worstAtUs < REMEMBERED_US ? worstUs : 0);
    }

    void note(long lateUs) {
        if (lateUs >= worstUs || steadyUs.getAsLong() - worstAtUs >= REMEMBERED_US) {
            worstUs = lateUs;
            worstAtUs = steadyUs.getAsLong();
        }
    }

    private long overdueUs() {
        return Math.max(0, steadyUs.getAsLong() - tickDueUs);
    }
}
