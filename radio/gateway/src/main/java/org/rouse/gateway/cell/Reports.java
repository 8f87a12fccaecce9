package org.rouse.gateway.cell;

import java.util.List;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Vote;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

/** Enters in the books what a joined device says, and passes on what its shard needs. */
final class Reports {
    private static final long FIRST_RETRY_PAUSE_US = 15_000;
    private static final long LONGEST_RETRY_PAUSE_US = 500_000;

    private Reports() {}

    static void take(Peer peer, List<Uplink> items, long nowUs) {
        boolean wasSilent = peer.silence().isSilent();
        peer.heardUs = nowUs;
        peer.silence().end();
        peer.joining.joined();
        for (Uplink item : items) {
            if (item instanceof Uplink.Sample sample) {
                sample(peer, sample, nowUs);
            } else if (item instanceof Uplink.Vote vote) {
                vote(peer, vote, nowUs);
            } else if (item instanceof Uplink.Applied applied) {
                applied(peer, applied.number());
            } else if (item instanceof Uplink.Pong pong) {
                pong(peer, pong, nowUs);
            } else if (item instanceof Uplink.Grouped) {
                peer.owesGroups = false;
            } else if (item instanceof Uplink.Spending spending) {
                peer.tell(peer.item().setSpending(Translation.spending(spending)));
            }
        }
        if (peer.hearsCalls() && (wasSilent || peer.isProbed(nowUs))) {
            peer.probedUntilUs = Long.MIN_VALUE;
            peer.tell(peer.item().setReachableMs(0));
        }
    }

    /** A device that is ahead of the log is the shard's to judge. */
    static void passOn(Peer peer, int incarnation, List<Uplink> items) {
        for (Uplink item : items) {
            if (item instanceof Uplink.Vote vote
                    && vote.answer() != Answer.RETRY
                    && !vote.answer().isUnasked()) {
                peer.tell(peer.item().setIncarnation(incarnation).setVote(Translation.vote(vote)));
            } else if (item instanceof Uplink.Pong) {
                peer.tell(peer.item().setIncarnation(incarnation));
            } else if (item instanceof Uplink.Sample sample) {
                peer.tell(peer.item().setIncarnation(incarnation).setSample(Translation.sample(sample)));
            }
        }
    }

    private static void sample(Peer peer, Uplink.Sample heard, long nowUs) {
        if (heard.number() <= peer.samples.logged()) {
            peer.owesLogged = true;
            return;
        }
        // The first boot follows the join, whose phase is still good.
        if (heard.kind() == Uplink.Sample.Kind.BOOT && heard.number() > 1) {
            peer.windows().forget();
        }
        Sample sample = Translation.sample(heard);
        if (peer.samples.keep(sample, nowUs)) {
            peer.tell(peer.item().setSample(sample));
        }
    }

    private static void vote(Peer peer, Uplink.Vote vote, long nowUs) {
        Part part = peer.parts.get(vote.number());
        boolean locked = vote.answer() == Answer.OK
                || vote.answer() == Answer.WITHDRAWN
                || vote.answer().isUnasked();
        if (part != null && part.isOutcome()) {
            return;
        }
        if (vote.number() < peer.floor) {
            if (locked) {
                Orders.release(peer, vote.number(), nowUs);
                Offers.note(peer.parts.get(vote.number()), vote);
            }
            return;
        }
        if (vote.answer().isUnasked()) {
            Offers.heard(peer, vote, nowUs);
            return;
        }
        if (vote.answer() == Answer.RETRY) {
            if (part != null && part.stage() == Stage.ASKING) {
                part.setDueUs(retryUs(peer, part, nowUs));
            }
            return;
        }
        if (part != null && part.stage() == Stage.ASKING && (vote.ask() >= part.ask() || vote.answer() != Answer.OK)) {
            part.enter(Stage.VOTED, nowUs);
        }
        if (part != null && locked) {
            part.setMayBeLocked(true);
            part.setKnown();
        }
        peer.tell(peer.item().setVote(Translation.vote(vote)));
    }

    /** A part that follows one which the device has yet to lock most likely waits for just that, and goes with it. */
    private static long retryUs(Peer peer, Part part, long nowUs) {
        for (Part earlier : peer.parts.headMap(part.number()).values()) {
            if (earlier.stage() == Stage.ASKING) {
                return earlier.dueUs() == Long.MAX_VALUE ? nowUs : Math.max(nowUs, earlier.dueUs());
            }
        }
        return nowUs + Math.min(FIRST_RETRY_PAUSE_US + (nowUs - part.sinceUs()) / 4, LONGEST_RETRY_PAUSE_US);
    }

    private static void applied(Peer peer, long number) {
        Part part = peer.parts.get(number);
        if (part != null && part.stage() == Stage.COMMITTING) {
            peer.parts.remove(number);
            long otherHopsUs = (peer.path().hops() - 1) * Air.hopUs(0);
            peer.tell(peer.item().setApplied(number).setDeliveredAfterUs(part.deliveredAfterUs() + otherHopsUs));
        } else if (part != null) {
            peer.released(part);
        }
    }

    private static void pong(Peer peer, Uplink.Pong pong, long nowUs) {
        long saidUs = nowUs - peer.path().hops() * Air.hopUs(0);
        peer.windows().learn(saidUs, pong.windowInMs(), pong.attentiveMs());
        if (!peer.hearsCalls() && pong.attentiveMs() > 0) {
            peer.probedUntilUs = Long.MIN_VALUE;
            peer.tell(peer.item().setReachableMs(pong.attentiveMs()));
        } else if (!peer.hearsCalls() && pong.spent() && peer.isProbed(nowUs)) {
            peer.probedUntilUs = Long.MIN_VALUE;
            peer.tell(peer.item().setVote(Vote.newBuilder().setAnswer(Vote.Answer.BUDGET)));
        }
    }
}
