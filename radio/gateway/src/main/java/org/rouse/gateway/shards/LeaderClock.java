package org.rouse.gateway.shards;

/** The least that a leader's clock can show, judging by the stamps on its messages and the time since they came. */
final class LeaderClock {
    /** This gateway's clock is taken to gain at most one part in so many on the leader's. */
    private static final long DRIFT = 1_000;

    private long stampUs;
    private long heardUs;

    LeaderClock(long stampUs, long nowUs) {
        this.stampUs = stampUs;
        heardUs = nowUs;
    }

    /** A stamp that was held up on its way says less than an earlier one that was not. */
    void heard(long newStampUs, long nowUs) {
        stampUs = Math.max(newStampUs, atLeastUs(nowUs));
        heardUs = nowUs;
    }

    long atLeastUs(long ownUs) {
        long sinceUs = ownUs - heardUs;
        return stampUs + sinceUs - (Math.abs(sinceUs) + DRIFT - 1) / DRIFT;
    }
}
