package org.rouse.gateway.cell;

import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/**
 * Knows which of a device's frames are dated by this gateway's clock. A stamp names no clock, and a late frame with another's may
 * happen to look fresh. But a device forgets its clock when it hears another epoch. So a stamp is ours from the first frame that
 * answers something which only this gateway has said.
 */
final class StampOrigin {
    private static final long UNPROVEN = Long.MAX_VALUE;

    private int epoch;
    private long oursFromCount = UNPROVEN;

    /** Zero while another gateway serves the cell. */
    void servedIn(int newEpoch) {
        if (newEpoch != epoch) {
            epoch = newEpoch;
            forget();
        }
    }

    void forget() {
        oursFromCount = UNPROVEN;
    }

    /** An incarnation begins with this gateway's welcome. */
    void welcomed() {
        oursFromCount = 0;
    }

    /** The frame with this count answers a prepare that only this gateway has sent. */
    void answeredUs(long count) {
        oursFromCount = Math.min(oursFromCount, count);
    }

    boolean isOurs(long count) {
        return count >= oursFromCount;
    }

    /** The unasked vote from the frame with this count, dated long ago unless its stamp is ours. */
    Uplink.Vote dated(Uplink.Vote vote, long count, long offerTimeUs) {
        return vote.ask() == 0 || isOurs(count)
                ? vote
                : new Uplink.Vote(
                        vote.number(), vote.answer(), OfferClock.longAgo(offerTimeUs) + 1, vote.sample(), vote.cover());
    }
}
