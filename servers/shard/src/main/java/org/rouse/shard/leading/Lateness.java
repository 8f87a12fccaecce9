package org.rouse.shard.leading;

import org.rouse.platform.Loop;

/** How long a message may have waited for this leader lately, judging by its own commits and ticks. */
public final class Lateness {
    private static final long REMEMBERED_US = 2_000_000;

    private final Loop loop;
    private long tickDueUs = Long.MAX_VALUE;
    private long worstUs;
    private long worstAtUs;

    Lateness(Loop loop) {
        this.loop = loop;
    }

    /** The leader has ticked, and means to again after this long. */
    public void ticked(long nextInUs) {
        note(overdueUs());
        tickDueUs = loop.nowUs() + nextInUs;
    }

    public long worstUs() {
        return Math.max(overdueUs(), loop.nowUs() - worstAtUs < REMEMBERED_US ? worstUs : 0);
    }

    void note(long lateUs) {
        if (lateUs >= worstUs || loop.nowUs() - worstAtUs >= REMEMBERED_US) {
            worstUs = lateUs;
            worstAtUs = loop.nowUs();
        }
    }

    private long overdueUs() {
        return Math.max(0, loop.nowUs() - tickDueUs);
    }
}
