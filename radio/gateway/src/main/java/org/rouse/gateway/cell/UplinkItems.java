package org.rouse.gateway.cell;

import java.util.List;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Vote;
import org.rouse.wire.Downlink;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

/** Enters in the books what a joined device says, and passes on what its shard needs. */
final class UplinkItems {
    /** A vote this soon after a roster may answer a prepare of an earlier session. */
    private static final long SESSION_SETTLES_US = 6_000_000;

    private UplinkItems() {}

    static void take(Peer peer, GatewayLink.Received frame, long nowUs, int mayHaveWaitedMs) {
        boolean wasSilent = peer.retryBackoff().isSilent();
        peer.heardUs = nowUs;
        peer.retryBackoff().end();
        peer.joining.joined();
        if (!frame.overtaken()) {
            peer.newestCount = frame.count();
            peer.newestCountUs = nowUs;
        }
        if (!peer.saidOver) {
            tellFirstOver(peer, frame.items());
        }
        int delayMs = peer.frameAges.delayMs(peer, frame, nowUs);
        boolean awaitsARepeat = FrameAges.isLate(delayMs)
                && frame.items().stream()
                        .anyMatch(item -> item instanceof Uplink.Sample sample && isEvent(peer, sample))
                && peer.frameAges.asksForARepeat(nowUs);
        for (Uplink item : frame.items()) {
            if (item instanceof Uplink.Sample sample) {
                if (!awaitsARepeat) {
                    sample(peer, sample, nowUs, Math.max(mayHaveWaitedMs, doubtMs(peer, sample, delayMs)));
                }
            } else if (item instanceof Uplink.Vote vote) {
                vote(peer, vote, frame, nowUs);
            } else if (item instanceof Uplink.Applied applied) {
                over(peer, applied.number());
            } else if (item instanceof Uplink.Began began) {
                applied(peer, began.number(), peer.item().setBegan(MessageTranslator.began(began)));
            } else if (item instanceof Uplink.Over over) {
                peer.highestHeard = Math.max(peer.highestHeard, over.through());
                peer.overThrough = Math.max(peer.overThrough, over.through());
                for (Part part : peer.parts.below(over.through() + 1)) {
                    over(peer, part.number());
                }
            } else if (item instanceof Uplink.Pong pong && !frame.overtaken()) {
                // Its times count from when it was sent, so a late one would put the windows in the wrong place.
                pong(peer, pong, nowUs, mayHaveWaitedMs);
            } else if (item instanceof Uplink.Grouped) {
                peer.owesGroups = false;
                peer.knowsGroups = true;
            } else if (item instanceof Uplink.Spending spending) {
                peer.tell(peer.item().setSpending(MessageTranslator.spending(spending, peer.radioVersion())));
            }
        }
        if (!peer.hearsCalls()) {
            noteAcks(peer, frame.items());
        }
        // One without a receiver is reachable only once it is attentive, so it has merely been heard.
        boolean isAnswer = peer.isProbed(nowUs) && (peer.hearsCalls() || nowUs >= peer.soughtUntilUs);
        if (isAnswer || (wasSilent && peer.hearsCalls())) {
            peer.probedUntilUs = Long.MIN_VALUE;
            peer.tell(peer.item().setReachableMs(peer.hearsCalls() ? 0 : 1).setFirsthand(true));
        }
    }

    /** The device listens for this only after a frame that it has sent for its acknowledgements alone. */
    private static void noteAcks(Peer peer, List<Uplink> items) {
        long highest = 0;
        for (Uplink item : items) {
            if (item instanceof Uplink.Over over) {
                highest = Math.max(highest, over.through());
            } else if (item instanceof Uplink.Applied applied) {
                highest = Math.max(highest, applied.number());
            } else if (item instanceof Uplink.Began began) {
                highest = Math.max(highest, began.number());
            } else if (!(item instanceof Uplink.Manner || item instanceof Uplink.Spending)) {
                return;
            }
        }
        peer.reply(new Downlink.Noted(peer.address(), highest));
    }

    private static void tellFirstOver(Peer peer, List<Uplink> items) {
        for (Uplink item : items) {
            if (item instanceof Uplink.Over over) {
                peer.saidOver = true;
                if (over.through() >= peer.floor) {
                    peer.tell(peer.item().setOver(over.through()));
                }
            }
        }
    }

    /** A device that is ahead of the log is the shard's to judge. */
    static void passOn(Peer peer, int incarnation, List<Uplink> items) {
        for (Uplink item : items) {
            if (item instanceof Uplink.Vote vote
                    && vote.answer() != Answer.RETRY
                    && !vote.answer().isUnasked()) {
                peer.tell(peer.item().setIncarnation(incarnation).setVote(MessageTranslator.vote(vote)));
            } else if (item instanceof Uplink.Pong) {
                peer.tell(peer.item().setIncarnation(incarnation));
            } else if (item instanceof Uplink.Sample sample) {
                peer.tell(peer.item().setIncarnation(incarnation).setSample(MessageTranslator.sample(sample)));
            }
        }
    }

    /** A stamp is always somewhat old. That can make an event early, and is less than rules allow for in a reading. */
    private static int doubtMs(Peer peer, Uplink.Sample sample, int delayMs) {
        return isEvent(peer, sample) || FrameAges.isLate(delayMs) ? delayMs : 0;
    }

    private static boolean isEvent(Peer peer, Uplink.Sample sample) {
        return sample.point() < peer.spec().getPointsCount()
                && peer.spec().getPoints(sample.point()).getRole() == PointSpec.Role.EVENT;
    }

    private static void sample(Peer peer, Uplink.Sample heard, long nowUs, int mayHaveWaitedMs) {
        if (heard.number() <= peer.samples.logged()) {
            peer.loggedNews = true;
            return;
        }
        // The first boot follows the join, whose phase is still good.
        if (heard.kind() == Uplink.Sample.Kind.BOOT && heard.number() > 1) {
            peer.listenWindows().forget();
        }
        Sample sample = MessageTranslator.sample(heard);
        if (sample.hasAgeMs()) {
            sample = sample.toBuilder()
                    .setAgeMs(sample.getAgeMs() + peer.path().crossingUs() / 1_000)
                    .setUnsureMs(mayHaveWaitedMs)
                    .build();
        }
        if (peer.samples.keep(sample, nowUs)) {
            peer.tell(peer.item().setSample(sample));
        }
    }

    private static void vote(Peer peer, Uplink.Vote vote, GatewayLink.Received frame, long nowUs) {
        Part part = peer.parts.get(vote.number());
        boolean locked = vote.answer().holdsLock();
        peer.highestHeard = Math.max(peer.highestHeard, locked ? vote.number() : 0);
        if (vote.number() < peer.floor && locked && part == null && peer.parts.size() < ShardItems.MAX_PARTS_A_DEVICE) {
            part = new Part(peer.address(), vote.number(), Stage.RELEASING, nowUs);
            peer.parts.add(part);
        }
        if (part != null && part.isOutcome()) {
            if (locked) {
                part.heardLocked(vote, false);
            }
            return;
        }
        if (vote.number() < peer.floor || vote.answer() == Answer.RETRY) {
            return;
        }
        if (vote.answer().isUnasked()) {
            UnaskedVotes.heard(
                    peer, peer.stamps.dated(vote, frame.count(), peer.offerTimeUs(nowUs)), frame.wasShort(), nowUs);
            return;
        }
        Vote.Builder passed = MessageTranslator.vote(vote).toBuilder();
        if (part != null && part.stage() == Stage.ASKING && (vote.ask() >= part.ask() || vote.answer() != Answer.OK)) {
            boolean isOurs = part.enteredUs() - peer.enrolledUs > SESSION_SETTLES_US;
            if (vote.ask() >= part.ask() && (isOurs || part.isFirstAskedHere())) {
                peer.stamps.answeredUs(frame.count());
            }
            passed.setWaitedMs(isOurs ? (int) (part.sentAfterUs() / 1_000) : 0);
            part.enter(Stage.VOTED, nowUs);
            peer.listenWindows().pace.used();
        }
        if (part != null && locked) {
            part.heardLocked(vote, false);
        }
        peer.tell(peer.item().setVote(passed));
    }

    /** A device that is told a stage's age says when the part began, and nothing less acknowledges it. */
    private static void over(Peer peer, long number) {
        Part part = peer.parts.get(number);
        if (part != null && part.start == null) {
            applied(peer, number, peer.item());
        }
    }

    private static void applied(Peer peer, long number, GatewayItem.Builder item) {
        Part part = peer.parts.get(number);
        if (part != null && part.stage() == Stage.COMMITTING) {
            peer.parts.remove(part);
            peer.holdEnds.applied(number, part.ops(), peer.heardUs);
            long deliveredUs = part.sentAfterUs() + peer.path().crossingUs();
            peer.tell(item.setApplied(number).setDeliveredAfterUs(deliveredUs));
        } else if (part != null) {
            peer.released(part);
        }
    }

    private static void pong(Peer peer, Uplink.Pong pong, long nowUs, int mayHaveWaitedMs) {
        boolean isMeeting = peer.listenWindows().attentiveForUs(nowUs) == 0;
        peer.learnWindows(nowUs, pong.windowInMs(), pong.attentiveMs(), true, mayHaveWaitedMs);
        if (!peer.hearsCalls() && pong.attentiveMs() > 0) {
            peer.probedUntilUs = Long.MIN_VALUE;
            if (isMeeting) {
                peer.tellsMeetingUs = peer.listenWindows().roundBeginsUs(nowUs);
            }
            if (nowUs >= peer.tellsMeetingUs) {
                tellAttentive(peer, nowUs);
            }
        } else if (!peer.hearsCalls() && pong.spent() && peer.isProbed(nowUs)) {
            peer.probedUntilUs = Long.MIN_VALUE;
            peer.tell(peer.item().setVote(Vote.newBuilder().setAnswer(Vote.Answer.BUDGET)));
        }
    }

    static void tellAttentive(Peer peer, long nowUs) {
        long promisedMs = peer.listenWindows().promisedUs(nowUs - peer.path().crossingUs()) / 1_000;
        // Zero would say that it always listens.
        if (promisedMs > 0) {
            peer.tell(peer.item().setReachableMs((int) promisedMs));
        }
    }
}
