package org.rouse.api;

/** How long a request may have lain unread while this process stood still. Something must ask several times a second. Any thread may. */
final class UnreadTime {
    /** A busy machine has shorter gaps all the time. */
    private static final long STANDSTILL_NS = 1_000_000_000;

    /** Time to read what has piled up. */
    private static final long AFTERMATH_NS = 1_000_000_000;

    private boolean hasLooked;
    private long lookedNs;
    private long stillSinceNs;
    private long doubtedUntilNs;

    /** The earliest {@link System#nanoTime} at which a request that is read now can have come. */
    synchronized long earliestArrivalNs() {
        long nowNs = System.nanoTime();
        if (!hasLooked) {
            hasLooked = true;
            doubtedUntilNs = nowNs;
        } else if (nowNs - lookedNs > STANDSTILL_NS) {
            stillSinceNs = lookedNs - doubtedUntilNs < 0 ? stillSinceNs : lookedNs;
            doubtedUntilNs = nowNs + AFTERMATH_NS;
        }
        lookedNs = nowNs;
        return nowNs - doubtedUntilNs < 0 ? stillSinceNs : nowNs;
    }
}
