package org.rouse.coordinator.peers;

import java.util.ArrayDeque;
import java.util.stream.LongStream;

/**
 * Times this node's link by the echoes of its heartbeats. Only the shortest round trip to any peer in the last seconds
 * counts, since neither a burst nor a slow peer can lengthen that.
 */
final class RoundTrips {
    private static final long WINDOW_US = 2_000_000;
    /** Below this, a change of leader would cost more than it saves. */
    private static final long TOLERATED_US = 15_000;

    private static final int TIMES_THE_BEST = 3;

    private final ArrayDeque<Trip> trips = new ArrayDeque<>();
    private long queueUs;

    private record Trip(long endedUs, long tookUs) {}

    /** The echo from this node itself shows how long messages wait here, which is not the link's doing. */
    void echoed(boolean own, long sentUs, long nowUs) {
        if (own) {
            queueUs = nowUs - sentUs;
        } else {
            trips.add(new Trip(nowUs, Math.max(1, nowUs - sentUs - queueUs)));
        }
    }

    /** Zero if too few echoes have come to tell. */
    long shortestUs(long nowUs) {
        while (!trips.isEmpty() && trips.element().endedUs < nowUs - WINDOW_US) {
            trips.remove();
        }
        return trips.isEmpty() || trips.element().endedUs > nowUs - WINDOW_US / 2
                ? 0
                : trips.stream().mapToLong(Trip::tookUs).min().orElseThrow();
    }

    static boolean isSlow(long ownUs, LongStream othersUs) {
        return ownUs > TOLERATED_US && othersUs.anyMatch(theirsUs -> theirsUs > 0 && ownUs > TIMES_THE_BEST * theirsUs);
    }
}
