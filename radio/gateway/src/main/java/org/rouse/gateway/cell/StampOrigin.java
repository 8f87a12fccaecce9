package org.rouse.gateway.cell;

import org.rouse.wire.GatewayLink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/**
 * Knows which of a device's frames are dated by this gateway's clock. A stamp names no clock, and a late frame with another's may
 * happen to look fresh. But a device forgets its clock when it hears another epoch. So a stamp is ours from the first frame that
 * answers something which only this gateway has said.
 *
 * <p>A boot makes a device forget the epoch too. Firmware of 0.2.0 may then take a former gateway's late brief, and stamp by it, so
 * in the older protocol that proof lasts only while no boot can have followed it.
 */
final class StampOrigin {
    private static final long UNPROVEN = Long.MAX_VALUE;

    private int epoch;
    private long oursFromCount = UNPROVEN;
    private BootWatch boots = new BootWatch();
    private boolean mayRelapse;

    /** Zero while another gateway serves the cell. */
    void servedIn(int newEpoch) {
        if (newEpoch != epoch) {
            epoch = newEpoch;
            forget();
        }
    }

    void forget() {
        oursFromCount = UNPROVEN;
        boots = new BootWatch();
    }

    /** An incarnation begins with this gateway's welcome, which is what its first sample tells. */
    void welcomed() {
        oursFromCount = 0;
        boots.heardUsAfter(1);
    }

    void heard(GatewayLink.Received frame) {
        mayRelapse = frame.version() == GatewayLink.PREVIOUS_VERSION;
        if (mayRelapse) {
            boots.heard(frame);
        }
    }

    /** The vote, in the frame with this count, answers a prepare that only this gateway has sent. */
    void answeredUs(Uplink.Vote vote, long count) {
        boolean followsDoubt = mayRelapse && boots.heardUsAfter(vote.sample());
        oursFromCount = followsDoubt ? count : Math.min(oursFromCount, count);
    }

    /** The unasked vote from the frame with this count, dated long ago unless its stamp is ours. */
    Uplink.Vote dated(Uplink.Vote vote, long count, long offerTimeUs) {
        return vote.ask() == 0 || (count >= oursFromCount && (!mayRelapse || boots.rulesOutBoot(vote)))
                ? vote
                : new Uplink.Vote(
                        vote.number(), vote.answer(), OfferClock.longAgo(offerTimeUs) + 1, vote.sample(), vote.cover());
    }
}
