package org.rouse.replication;

import java.util.LinkedHashMap;
import java.util.Map;
import org.rouse.platform.Loop;

/**
 * How long the members' tasks wait for their loops, as behind one long task or a thousand elections. Time-outs grow by it, since asking again
 * or electing another would only add to the work. It is kept on the {@link FailureDetector}'s loop.
 */
final class LoopLags {
    /** A loop that runs nothing for this long hangs, and is no longer waited for. */
    static final long LONGEST_US = 5_000_000;

    /** The time-outs allow for so much already. */
    private static final long NEGLIGIBLE_US = 90_000;

    private static final double KEPT_A_PROBE = 0.7;

    private final Map<Loop, Probe> probes = new LinkedHashMap<>();
    private volatile long lagUs;

    private static final class Probe {
        long sentUs;
        boolean hangs;
        volatile boolean waits;
    }

    void add(Loop loop) {
        probes.computeIfAbsent(loop, first -> new Probe());
    }

    /** Any thread may ask. */
    long lagUs() {
        return lagUs;
    }

    /** Tells whether a loop has just been found to hang. The whole process may have stood still before {@code runningSinceUs}. */
    boolean probe(long nowUs, long runningSinceUs) {
        long worstUs = (long) (KEPT_A_PROBE * lagUs);
        boolean foundHanging = false;
        for (Map.Entry<Loop, Probe> entry : probes.entrySet()) {
            Probe probe = entry.getValue();
            long waitedUs = nowUs - Math.max(probe.sentUs, runningSinceUs);
            if (!probe.waits) {
                probe.waits = true;
                probe.hangs = false;
                probe.sentUs = nowUs;
                entry.getKey().execute(() -> probe.waits = false);
            } else if (!probe.hangs) {
                probe.hangs = waitedUs >= LONGEST_US;
                foundHanging |= probe.hangs;
                worstUs = Math.max(worstUs, waitedUs);
            }
        }
        lagUs = foundHanging || worstUs < NEGLIGIBLE_US ? 0 : worstUs;
        return foundHanging;
    }
}
