package org.rouse.shard.leading;

import org.jspecify.annotations.Nullable;

/**
 * Turns the steady times of another shard's leader into this one's, so that its changes are dated by when they happened, however long
 * a message was held up.
 *
 * <p>A message takes some time. So each one's <b>lag</b>, its time of arrival less its time of sending, is more than the true offset
 * between the clocks, and the least lag is the best such bound. The other side's least lag bounds the offset from below. Any offset
 * between the two keeps cause before effect, since whatever tells one shard of the other's commit takes at least the quickest way.
 */
final class PeerClock {
    /** Two clocks drift apart by one part in so many at most, and an old bound is loosened by as much. */
    private static final long DRIFT = 5_000;

    private @Nullable Long leastLagUs;
    private long heardUs;
    private long offsetUs;
    private boolean isBoundedBelow;

    /** {@code itsLeastLagUs} is what the other side has seen of this leader's messages, if it has had any. */
    void heard(long sentUs, long nowUs, @Nullable Long itsLeastLagUs) {
        long lagUs = nowUs - sentUs;
        long boundUs = leastLagUs == null ? lagUs : Math.min(lagUs, leastLagUs + (nowUs - heardUs) / DRIFT);
        // Bounds that cross show that a clock has stood still, as on a suspended machine.
        if (itsLeastLagUs != null && boundUs < -itsLeastLagUs) {
            boundUs = lagUs;
        }
        leastLagUs = boundUs;
        isBoundedBelow = itsLeastLagUs != null;
        heardUs = nowUs;
        offsetUs = itsLeastLagUs == null ? boundUs : Math.min(boundUs, (boundUs - itsLeastLagUs) / 2);
    }

    @Nullable
    Long leastLagUs(long nowUs) {
        return leastLagUs == null ? null : Long.valueOf(leastLagUs + (nowUs - heardUs) / DRIFT);
    }

    /** By how much {@link #toOwnUs} may be too early, since the two ways need not be equal. */
    long earlyByUs() {
        return leastLagUs == null ? 0 : leastLagUs - offsetUs;
    }

    /** Whether {@link #toOwnUs} is right to within so much. Until a message has gone each way, the only ones may have been held up for any time. */
    boolean isKnownWithin(long us) {
        return isBoundedBelow && earlyByUs() <= us;
    }

    /** Null before the first message that has a time. */
    @Nullable
    Long toOwnUs(long itsUs) {
        return leastLagUs == null ? null : Long.valueOf(itsUs + offsetUs);
    }
}
