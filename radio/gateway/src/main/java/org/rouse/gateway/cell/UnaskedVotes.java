package org.rouse.gateway.cell;

import org.rouse.gateway.cell.Part.Stage;
import org.rouse.messages.proto.Offer;
import org.rouse.wire.Cover;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/**
 * Judges the locks that a device took unasked, with a report or at a wake call. The shard hears of each, and releases
 * those that serve no part. One with a cover may come before its prepare or after it, and is the part's vote once both
 * are here and it covers.
 */
final class UnaskedVotes {
    /** The shard takes no older reading's offer, and the clock that dates offers wraps around. */
    private static final long REPEATED_WITHIN_US = 1_000_000;

    private UnaskedVotes() {}

    static void heard(Peer peer, Uplink.Vote vote, boolean inShortFrame, long nowUs) {
        Part part = peer.parts.get(vote.number());
        if (part == null && peer.parts.size() < ShardItems.MAX_PARTS_A_DEVICE) {
            // Not the shard's doing, but from here on a part like any that has voted.
            part = new Part(peer.address(), vote.number(), Stage.VOTED, nowUs);
            peer.parts.add(part);
        }
        if (part != null) {
            part.heardLocked(vote, inShortFrame);
        }
        if (part == null || !countIfCovered(peer, part, nowUs)) {
            tell(peer, vote, vote.cover() != null ? Offer.Kind.READY : Offer.Kind.WITH_REPORT, 0, nowUs);
        }
    }

    /**
     * Follows the unlogged samples to a new session, so that their firings need not ask the sensor again. To the shard it is
     * the same as a report that the radio has delayed.
     */
    static void repeat(Peer peer, long nowUs) {
        for (Part part : peer.parts()) {
            Uplink.Vote offer = part.unasked;
            if (offer != null
                    && part.wasOffered()
                    && part.stage() == Stage.VOTED
                    && offer.sample() > peer.samples.logged()
                    && nowUs - part.knownUs() < REPEATED_WITHIN_US) {
                tell(peer, offer, Offer.Kind.WITH_REPORT, 0, nowUs);
            }
        }
    }

    /** True if the part needs no prepare. */
    static boolean countIfCovered(Peer peer, Part part, long nowUs) {
        Uplink.Vote ready = part.unasked;
        Cover cover = ready == null ? null : ready.cover();
        if (ready == null
                || cover == null
                || !part.isCoveredBy(cover)
                || !OfferClock.isFresh(ready.ask(), peer.offerTimeUs(nowUs))) {
            return false;
        }
        tell(peer, ready, Offer.Kind.COVERS, nowUs - part.enteredUs(), nowUs);
        part.enter(Stage.VOTED, nowUs);
        return true;
    }

    private static void tell(Peer peer, Uplink.Vote vote, Offer.Kind kind, long waitedUs, long nowUs) {
        Offer offer = MessageTranslator.offer(vote, kind, peer.offerTimeUs(nowUs));
        peer.tell(peer.item().setOffer(offer.toBuilder().setWaitedMs((int) (waitedUs / 1_000))));
    }
}
