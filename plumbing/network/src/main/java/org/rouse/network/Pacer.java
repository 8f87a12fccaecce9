package org.rouse.network;

/**
 * Limits how often a reactor wakes. Waking costs several times what handling a message does, so one that is woken all the time naps
 * instead, and then handles what has gathered. A quiet one, or a short burst, never waits.
 */
final class Pacer {
    private static final int BURST_WAKES = 32;
    /** Longer than a commit takes between nodes that are near enough for a nap to show. */
    private static final long HURRY_US = 3_000;

    private static final long RUSH_LINGERS_US = 20_000;

    final long napUs;
    private long nextWakeUs = Long.MIN_VALUE;
    private volatile long hurriedUntilUs = Long.MIN_VALUE;
    private volatile long rushUntilUs = Long.MIN_VALUE;

    Pacer(long napUs) {
        this.napUs = napUs;
    }

    /** Whether a reactor that has nothing to do should nap. If not, it may block until it is woken. */
    boolean naps(long nowUs) {
        if (isHurried(nowUs)) {
            return false;
        }
        boolean naps = nextWakeUs > nowUs;
        nextWakeUs = Math.min(Math.max(nextWakeUs, nowUs - BURST_WAKES * napUs) + napUs, nowUs + 4 * napUs);
        if (naps) {
            rushUntilUs = nowUs + RUSH_LINGERS_US;
        }
        return naps;
    }

    void hurry(long nowUs) {
        hurriedUntilUs = nowUs + HURRY_US;
    }

    boolean isHurried(long nowUs) {
        return nowUs < hurriedUntilUs;
    }

    /** Whether more work is about to come, and nobody would notice a wait for it. */
    boolean gathers(long nowUs) {
        return nowUs < rushUntilUs && !isHurried(nowUs);
    }
}
