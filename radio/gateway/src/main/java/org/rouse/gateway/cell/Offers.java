package org.rouse.gateway.cell;

import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.messages.proto.Offer;
import org.rouse.wire.Cover;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/**
 * Enters in the books the locks that a device took unasked. The shard hears of each, and releases those that serve no
 * part. A "ready" may come before its prepare or after it, and is the part's vote once both are here and it covers.
 */
final class Offers {
    /** The shard takes no older reading's offer, and the clock that dates offers wraps around. */
    private static final long REPEATED_WITHIN_US = 1_000_000;

    private Offers() {}

    static void heard(Peer peer, Uplink.Vote vote, long nowUs) {
        Part part = peer.parts.get(vote.number());
        if (part == null && peer.parts.size() < Orders.MAX_PARTS_A_DEVICE) {
            // Not the shard's doing, but from here on a part like any that has voted.
            part = new Part(peer.address(), vote.number(), Stage.VOTED, nowUs);
            peer.parts.put(vote.number(), part);
        }
        boolean ready = vote.answer() == Uplink.Answer.READY;
        note(part, vote);
        if (part == null || !countIfCovered(peer, part, nowUs)) {
            tell(peer, vote, ready ? Offer.Kind.READY : Offer.Kind.WITH_REPORT, nowUs);
        }
    }

    /**
     * Follows the unlogged samples to a new session, so that their firings need not ask the sensor again. To the shard it is
     * the same as a report that the radio has delayed.
     */
    static void repeat(Peer peer, long nowUs) {
        for (Part part : peer.parts()) {
            if (part.offer != null
                    && part.stage() == Stage.VOTED
                    && part.offer.sample() > peer.samples.logged()
                    && nowUs - part.knownUs < REPEATED_WITHIN_US) {
                tell(peer, part.offer, Offer.Kind.WITH_REPORT, nowUs);
            }
        }
    }

    static void note(@Nullable Part part, Uplink.Vote vote) {
        if (part != null) {
            part.setMayBeLocked(true);
            part.ready = vote.answer() == Uplink.Answer.READY ? vote : null;
            part.offer = vote.answer() == Uplink.Answer.OFFERED ? vote : null;
        }
    }

    /** True if the part needs no prepare. */
    static boolean countIfCovered(Peer peer, Part part, long nowUs) {
        Uplink.Vote ready = part.ready;
        Cover cover = ready == null ? null : ready.cover();
        if (ready == null
                || cover == null
                || !part.isCoveredBy(cover)
                || !OfferClock.isFresh(ready.ask(), peer.offerTimeUs(nowUs))) {
            return false;
        }
        part.enter(Stage.VOTED, nowUs);
        tell(peer, ready, Offer.Kind.COVERS, nowUs);
        return true;
    }

    private static void tell(Peer peer, Uplink.Vote vote, Offer.Kind kind, long nowUs) {
        peer.tell(peer.item().setOffer(Translation.offer(vote, kind, peer.offerTimeUs(nowUs))));
    }
}
