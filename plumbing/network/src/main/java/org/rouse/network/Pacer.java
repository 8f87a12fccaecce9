package org.rouse.network;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often one thread wakes. Waking it costs several times what handling a message does, so a thread that is
 * woken all the time naps instead, and then handles what has gathered. A quiet thread, or a short burst, never waits.
 */
final class Pacer {
    private static final int BURST_WAKES = 32;

    private final long gapNs;
    private long nextWakeNs = System.nanoTime();

    Pacer(Duration gap) {
        gapNs = gap.toNanos();
    }

    /** For a thread that has nothing to do. If it did not nap, it may block until it is woken. */
    boolean naps() {
        long nowNs = System.nanoTime();
        nextWakeNs = Math.max(nextWakeNs, nowNs - BURST_WAKES * gapNs) + gapNs;
        if (nextWakeNs <= nowNs) {
            return false;
        }
        // A whole gap, which repays a little more than this wake cost, so the naps end when the rush does.
        LockSupport.parkNanos(gapNs);
        return true;
    }
}
