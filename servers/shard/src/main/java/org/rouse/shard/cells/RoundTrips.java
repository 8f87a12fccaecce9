package org.rouse.shard.cells;

/**
 * Bounds the transit of one session's batches by their round trips, each from a stamp of the leader's to the batch that echoes it.
 *
 * <p>The two ways may be very unequal, as when a gateway that has just started is slow to read its roster. So all of the quickest round
 * trip may have gone on the way down, and only what a batch took beyond that was surely spent on the way up.
 */
final class RoundTrips {
    /** A gateway's copy of the leader's clock falls behind by at most one part in so many. */
    private static final long DRIFT = 900;

    private long quickestUs = Long.MAX_VALUE;
    private long longestWayDownUs = Long.MAX_VALUE / 2;
    private long heardUs;

    TransitTime add(long roundTripUs, long nowUs) {
        quickestUs = Math.min(quickestUs, roundTripUs);
        longestWayDownUs = Math.min(roundTripUs, longestWayDownUs + (nowUs - heardUs + DRIFT - 1) / DRIFT);
        heardUs = nowUs;
        return new TransitTime((roundTripUs + 999) / 1_000, (roundTripUs - longestWayDownUs) / 1_000);
    }

    long quickestUs() {
        return quickestUs;
    }
}
