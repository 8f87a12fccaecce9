package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.OutgoingFrame;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.wire.Downlink;

/** One frame, from its packing until its first hop is over. */
final class FrameDraft {
    /** A device that hears no calls stays attentive for this long, if it has been used twice in that time. */
    private static final int STAYS_ATTENTIVE_MS = 60_000;

    /** A brief takes the room of seven outcomes, so few go in a frame, and one that only retimes goes in a small one. */
    private static final int MOST_BRIEFS = 2;

    private static final int SMALL_FRAME_DEVICES = 5;

    /** The most that a turn's four bits can say. */
    private static final long LATEST_TURN_US = 15L * Downlink.Turn.STEP_US;

    /** A device that may well be asleep gets a shorter turn, but no shorter than this. */
    private static final double LEAST_TURN_SHARE = 0.6;

    private final OutgoingFrame frame;
    private final Channel channel;
    private final long handedUs;
    private final long number;
    private final List<Contact> packed = new ArrayList<>();

    /** Those that are to answer, and how long each waits for its turn. */
    private final Map<Contact, Long> turnsUs = new LinkedHashMap<>();

    private double answersUs;
    private long answerSlotsUs;
    private long answersEndUs;
    private int briefs;
    private Downlink.@Nullable Attend sharedAttend;

    /** Each draft of a cell has its own number, above zero. */
    FrameDraft(OutgoingFrame frame, Channel channel, long number, long nowUs) {
        this.number = number;
        this.frame = frame;
        this.channel = channel;
        this.handedUs = nowUs;
    }

    /** Whether all that is wanted is to find a device in its scheduled window. */
    static boolean isSought(Contact contact, long nowUs) {
        return !contact.peer.hearsCalls()
                && contact.peer.listenWindows().attentiveForUs(nowUs) == 0
                && !contact.peer.hasOnlyRoutineErrands(nowUs)
                && !contact.answerRequester.wantsVote();
    }

    OutgoingFrame frame() {
        return frame;
    }

    boolean isEmpty() {
        return frame.isEmpty();
    }

    int hops() {
        return frame.hops();
    }

    /** How long to reserve for it and its answers. */
    long slotUs() {
        return channel.slotUs(hops(), frame.sizeBytes()) + answersEndUs;
    }

    /** {@code own} says that the frame would have gone for this alone. */
    void tell(Contact contact, boolean own) {
        if (!frame.canReach(contact.peer) || !takesOnce(contact)) {
            return;
        }
        if (contact.peer.hasReplies()) {
            contact.peer.packReplies(frame, contact.briefer.copies(contact.knobs(), TuningParameter.REPORT_MISS));
        } else if (contact.outcomeSender.pack(frame, false, false, handedUs)) {
            space(contact);
            brief(contact, contact.toldDelivery());
            contact.outcomeSender.sent(handedUs, own);
            contact.answerRequester.dismissed(handedUs + contact.leadUs());
        }
    }

    /** Packs all that the device is asked, after what it has to be told. False if its answer has no room. */
    boolean ask(Contact contact) {
        if (contact.peer.hasReplies()) {
            // It is blank or has yet to become so, and can answer nothing else.
            tell(contact, true);
            return true;
        }
        if ((channel.isReserved()
                        ? answerSlotsUs > LATEST_TURN_US
                        : answersUs > contact.knobs().us(TuningParameter.ANSWERS_MS))
                || frame.isNearlyFull()
                || !frame.canReach(contact.peer)
                || !takesOnce(contact)) {
            return false;
        }
        Peer peer = contact.peer;
        int steps = channel.isReserved()
                ? (int) (answerSlotsUs / Downlink.Turn.STEP_US)
                : (int) Math.round(answersUs
                        * channel.timing().answerSpread()
                        * contact.knobs().of(TuningParameter.TURN_PATHS)
                        / Downlink.Turn.STEP_US);
        Downlink.Turn turn = new Downlink.Turn(peer.address(), steps);
        if (steps > 0) {
            frame.add(peer, turn);
        }
        boolean polls = !contact.answerRequester.wantsVote() && contact.outcomeSender.pollsUs() <= handedUs;
        boolean told = contact.outcomeSender.pack(frame, polls, true, handedUs);
        boolean prepares = packPrepares(contact);
        // A vote answers a probe too, and the copies of a pong would overrun their turn.
        boolean voteServes = prepares && channel.isReserved() && peer.hearsCalls() && peer.isOnlyProbed(handedUs);
        boolean asks = (!voteServes && packErrands(peer)) || prepares || (told && polls);
        double listens = Math.max(contact.answerRequester.missingAnswer().listensAt(handedUs + contact.leadUs()), 0.1);
        if (told) {
            contact.outcomeSender.sent(handedUs, false);
        }
        if (told || asks) {
            space(contact);
        }
        if (asks) {
            // A brief would make each of a window's many tries twice as long.
            if (prepares || !contact.answerRequester.isOnlyChance(handedUs)) {
                brief(contact, listens * contact.delivery());
            }
            turnsUs.put(contact, (long) turn.steps() * Downlink.Turn.STEP_US);
            double expected = Math.max(listens, Math.max(LEAST_TURN_SHARE, Channel.slotShare(peer.path())));
            long turnUs = (long) (expected * (double) channel.turnUs(peer.path()));
            answersEndUs = answerSlotsUs + channel.slotUs(contact.hops(), 0);
            answerSlotsUs += turnUs;
            // Where frames collide, a turn is taken up whether or not the device speaks in it.
            double share = listens * contact.delivery();
            answersUs +=
                    contact.answerUs() * (share + (1 - share) * channel.timing().contention());
        }
        return true;
    }

    /** A frame must fit a window whole, so it stays short however many devices are sought: one "attend" serves all. */
    void seek(Contact contact) {
        if (!isSought(contact, handedUs) || !frame.canReach(contact.peer)) {
            return;
        }
        boolean first = frame.isEmpty();
        for (Downlink item : contact.peer.errands(handedUs)) {
            if (item instanceof Downlink.Attend attend) {
                var forAll = new Downlink.Attend(
                        Downlink.EVERYONE, attend.forMs(), attend.periodMs(), attend.listenMs(), attend.safety());
                sharedAttend = sharedAttend == null && frame.add(contact.peer, forAll) ? forAll : sharedAttend;
                if (sharedAttend == null || !serves(sharedAttend, forAll)) {
                    return;
                }
            } else if (first || !(item instanceof Downlink.Floor)) {
                frame.add(contact.peer, item);
            }
        }
        frame.reach(contact.peer);
        turnsUs.put(contact, 0L);
    }

    /** For {@code safety}, a nearer device may listen for as long as a farther one needs. */
    private static boolean serves(Downlink.Attend shared, Downlink.Attend wanted) {
        return (shared.safety() ? shared.listenMs() >= wanted.listenMs() : shared.listenMs() == wanted.listenMs())
                && shared.forMs() == wanted.forMs()
                && shared.periodMs() == wanted.periodMs()
                && shared.safety() == wanted.safety();
    }

    /** The frame's first hop is over, so the time of its answers can be told. */
    void sent(long nowUs, boolean left) {
        long hopUs = channel.timing().hopUs(frame.sizeBytes());
        channel.sent(nowUs, nowUs - handedUs - hopUs - channel.timing().lateUs(), (frame.hops() - 1) * hopUs);
        for (Contact contact : packed) {
            contact.stir();
        }
        turnsUs.forEach((contact, turnUs) -> {
            contact.stir();
            contact.answerRequester.asked(handedUs, nowUs + (contact.hops() - 1) * hopUs, turnUs, left);
        });
    }

    /** False if the contact has had its place in this frame. */
    private boolean takesOnce(Contact contact) {
        if (contact.packedInFrame == number) {
            return false;
        }
        contact.packedInFrame = number;
        packed.add(contact);
        return true;
    }

    /** A part may build on those before it, so a device's parts go in order, and none passes one that did not fit. */
    private boolean packPrepares(Contact contact) {
        Peer peer = contact.peer;
        int sizeBefore = frame.sizeBytes();
        for (Part part : peer.parts()) {
            if (part.stage() != Part.Stage.ASKING) {
                continue;
            }
            if (part.isTentative()
                    || !peer.maySend(part)
                    || !frame.addPrepare(peer, part, contact.answerRequester.hints(part, part.isOfCrowd(), handedUs))) {
                break;
            }
            part.sent(true, handedUs);
            contact.briefer.asked();
        }
        boolean any = frame.sizeBytes() > sizeBefore;
        boolean runsOut = peer.listenWindows().attentiveForUs(handedUs) < STAYS_ATTENTIVE_MS * 750L;
        boolean inSteadyUse =
                handedUs - contact.answerRequester.usageRate().usedBeforeUs() < STAYS_ATTENTIVE_MS * 1_000L;
        if (any
                && !peer.hearsCalls()
                && ((runsOut && inSteadyUse) || peer.listenWindows().isTooSlow(handedUs))) {
            frame.add(peer, peer.attend(STAYS_ATTENTIVE_MS, handedUs));
        }
        return any;
    }

    private boolean packErrands(Peer peer) {
        return peer.hasErrand(handedUs) && peer.errands(handedUs).stream().allMatch(item -> frame.add(peer, item));
    }

    private void space(Contact contact) {
        long spacingUs = channel.spacingUs(contact);
        if (spacingUs > 0 && frame.hasNewItems()) {
            Peer peer = contact.peer;
            contact.lacksSpacing = !frame.add(peer, new Downlink.Spacing(peer.address(), (int) (spacingUs / 1_000)));
        }
    }

    /** The floor goes with the first, since a device honours short outcomes only once it has heard a whole number. */
    private void brief(Contact contact, double chance) {
        Peer peer = contact.peer;
        if (briefs == MOST_BRIEFS || contact.answerRequester.isOfCrowd() || contact.outcomeSender.isOfCrowd()) {
            return;
        }
        contact.briefer
                .next(briefs == 0 && packed.size() <= SMALL_FRAME_DEVICES, handedUs)
                .ifPresent(briefing -> {
                    if (frame.add(peer, briefing)
                            && (!contact.briefer.isFirst()
                                    || frame.add(peer, new Downlink.Floor(peer.address(), peer.floor())))) {
                        contact.briefer.sent(chance);
                        briefs++;
                    }
                });
    }
}
