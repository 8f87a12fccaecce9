package org.rouse.gateway.cell;

import java.util.Arrays;

/**
 * What the latest exchanges show of the link between a gateway and its radio. One that has passed nothing since its losses began
 * is not lossy but gone, which {@link RadioWatch} tells. See journal/mended-bugs/radio/bad-link-to-the-radio.md.
 */
public final class LinkToRadio {
    /** A pause of either end holds up a frame, a call and a ping, which is one fewer. */
    private static final int TELLING = 4;
    /** The scheduler's margins cover a shorter round trip. */
    private static final long SHORTEST_US = 8_000;
    /** A loss or an arrival says nothing of the link after this long. */
    private static final long MEMORY_US = 5_000_000;

    private static final int EXCHANGES_KEPT = 16;

    private final long[] waitsUs = new long[TELLING];
    private int next;
    private long delayUs;
    private double delivery = 1;
    private int losses;
    private long firstLostUs;
    private long lostUs = Long.MIN_VALUE / 2;
    private long heardUs = Long.MIN_VALUE / 2;

    /** The round trip of a slow link, and otherwise zero. */
    public long delayUs() {
        return delayUs;
    }

    /** The least chance that a frame and its answer cross the link. */
    public double delivery(long nowUs) {
        return !isBad(nowUs) ? 1 : nowUs - heardUs < Air.REPORT_LOST_AFTER_US ? delivery : 0;
    }

    /** Whether it is slow or lossy. */
    boolean isBad(long nowUs) {
        boolean lossy = losses == TELLING && heardUs > firstLostUs && nowUs - lostUs < MEMORY_US;
        return (lossy || delayUs > 0) && nowUs - heardUs < MEMORY_US;
    }

    /** Something has come from the radio. */
    void heard(long nowUs) {
        heardUs = nowUs;
    }

    void answered(long waitedUs, long nowUs) {
        heard(nowUs);
        delivery += (1 - delivery) / EXCHANGES_KEPT;
        waitsUs[next] = waitedUs;
        next = (next + 1) % TELLING;
        long leastUs = waitedUs < SHORTEST_US ? 0 : Arrays.stream(waitsUs).min().orElseThrow();
        delayUs = leastUs < SHORTEST_US ? 0 : leastUs;
    }

    void lost(long nowUs) {
        if (nowUs - lostUs >= MEMORY_US) {
            losses = 0;
            firstLostUs = nowUs;
        }
        losses = Math.min(losses + 1, TELLING);
        lostUs = nowUs;
        delivery -= delivery / EXCHANGES_KEPT;
    }
}
