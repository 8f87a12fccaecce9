package org.rouse.network;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits how often a reactor wakes. Waking costs several times what handling a message does, so one that is woken all the time naps
 * instead, and then handles what has gathered. A quiet one, or a short burst, never waits.
 */
final class WakeupLimiter {
    private static final int BURST_WAKES = 32;
    /** Longer than a commit takes between nodes that are near enough for a nap to show. */
    private static final long HURRY_US = 3_000;

    private static final long RUSH_LINGERS_US = 20_000;

    private static final long LATELY_US = 50_000;
    /** A stream is more than one message in this time, beyond a burst. */
    private static final long STREAM_GAP_US = 1_000;

    private static final int BURST_MESSAGES = 64;

    final long napUs;
    private long nextWakeUs = Long.MIN_VALUE;
    private long streamUs = Long.MIN_VALUE;
    private final AtomicLong wakeByUs = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong hurriedUntilUs;
    private volatile long rushUntilUs = Long.MIN_VALUE;

    WakeupLimiter(long napUs) {
        this(napUs, new AtomicLong(Long.MIN_VALUE));
    }

    private WakeupLimiter(long napUs, AtomicLong hurriedUntilUs) {
        this.napUs = napUs;
        this.hurriedUntilUs = hurriedUntilUs;
    }

    /** For another reactor, which is in a hurry whenever this one is. */
    WakeupLimiter another() {
        return new WakeupLimiter(napUs, hurriedUntilUs);
    }

    /** Whether a reactor that has nothing to do should nap. If not, it may block until it is woken. */
    boolean naps(long nowUs) {
        if (isHurried(nowUs)) {
            return false;
        }
        boolean naps = nextWakeUs > nowUs;
        nextWakeUs = Math.min(Math.max(nextWakeUs, nowUs - BURST_WAKES * napUs) + napUs, nowUs + 4 * napUs);
        return naps;
    }

    /** How long a nap lasts that begins now. */
    long napUs(long nowUs) {
        long leftUs = Math.max(wakeByUs.get(), nowUs) - nowUs;
        return leftUs > 0 ? Math.min(napUs, leftUs) : napUs;
    }

    /** No nap is to pass this time. Of several such times only the next is kept. */
    void wakeBy(long atUs, long nowUs) {
        wakeByUs.updateAndGet(earlierUs -> earlierUs > nowUs ? Math.min(earlierUs, atUs) : atUs);
    }

    /** So many sockets had something to read. A stream is judged by these, since a reactor that is always working seldom wakes. */
    void heard(int sockets, long nowUs) {
        long burstUs = BURST_MESSAGES * STREAM_GAP_US;
        streamUs = Math.min(Math.max(streamUs, nowUs - burstUs) + sockets * STREAM_GAP_US, nowUs + burstUs);
        if (streamUs > nowUs) {
            rushUntilUs = nowUs + RUSH_LINGERS_US;
        }
    }

    void hurry(long nowUs) {
        hurriedUntilUs.set(nowUs + HURRY_US);
    }

    boolean wasBusyLately(long nowUs) {
        return nowUs - LATELY_US < Math.max(hurriedUntilUs.get(), rushUntilUs);
    }

    boolean isHurried(long nowUs) {
        return nowUs < hurriedUntilUs.get();
    }

    /** Whether more work is about to come, and nobody would notice a wait for it. */
    boolean gathers(long nowUs) {
        return nowUs < rushUntilUs && !isHurried(nowUs);
    }
}
