package org.rouse.gateway.cell;

import java.util.List;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/**
 * Tells by their stamps how long one device's frames may have been on their way. A sample's own age leaves that time out.
 *
 * <p>An old stamp means a late frame, or a device whose clock has fallen behind. Either way an event is taken for lost and the
 * device is told the clock, so that it repeats that with an age that can be trusted. If its stamps stay old, the event passes with its doubt.
 * Readings always do: frames are late where the channel is full, and repeats would fill it further.
 */
final class FrameAges {
    /** Frames that were held up together have all come within this. */
    private static final long AWAITS_A_REPEAT_US = 1_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    private long lateSinceUs = NEVER;
    private boolean owesTheClock;

    /** At most how much longer than usual the frame took. Zero if it has no stamp by this gateway's clock. */
    int delayMs(Peer peer, GatewayLink.Received frame, long nowUs) {
        for (Uplink item : peer.stamps.isOurs(frame.count()) ? frame.items() : List.<Uplink>of()) {
            if (item instanceof Uplink.Vote vote && vote.answer().isUnasked() && vote.ask() != 0) {
                long sinceMs = OfferClock.sinceMs(vote.ask() - 1, peer.offerTimeUs(nowUs));
                int delayMs = (int) Math.max(0, sinceMs - peer.path().crossingUs() / 1_000);
                lateSinceUs = isLate(delayMs) ? Math.min(lateSinceUs, nowUs) : NEVER;
                return delayMs;
            }
        }
        return 0;
    }

    /** For a late frame that has an event. Gives whether its samples are to be repeated. */
    boolean asksForARepeat(long nowUs) {
        owesTheClock = true;
        return nowUs - lateSinceUs < AWAITS_A_REPEAT_US;
    }

    /** Whether an old stamp has come since the last call. */
    boolean takeOwedClock() {
        boolean owed = owesTheClock;
        owesTheClock = false;
        return owed;
    }

    static boolean isLate(int delayMs) {
        return delayMs * 1_000L > GatewayStalls.STALL_US;
    }
}
