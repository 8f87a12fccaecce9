package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.scheduler.AnswerRequester.Rank;
import org.rouse.platform.Loop;
import org.rouse.wire.Downlink;

/**
 * Runs the data channel, one frame at a time. The queue is kept here, where it can be ordered and merged. What ends a lock
 * or a repeat goes first, and a frame that draws answers waits until the channel is nearly clear for them. A busy
 * one may never be, so now and then a device that has waited long goes ahead of all.
 */
final class Framer {
    private static final long SAFETY_HORIZON_US = 10_000;
    private static final long RIDE_HORIZON_US = 15_000;

    private static final int MOST_SEEKS_IN_A_ROW = 3;
    private static final long STARVED_GO_EVERY_US = 50_000;

    /** Of a frame that tells one room its outcomes. */
    private static final int USUAL_BYTES = 50;

    /** More than this many do not fit one frame, so it is kept to the paths of the first and shorter ones. */
    private static final int SHARE_A_FRAME = 20;

    private static final Comparator<Contact> LEAST_TOLD =
            Comparator.comparingDouble(contact -> contact.peer.hasReplies() ? -1 : -contact.outcomeSender.missed());

    private static final Comparator<Contact> FARTHEST_FIRST =
            Comparator.comparingInt(Contact::hops).reversed();

    private final Loop loop;
    private final Air air;
    private final Channel channel;
    private final Runnable done;
    private final List<Contact> toTell = new ArrayList<>();
    private final List<Contact> toAsk = new ArrayList<>();
    private long drafts;
    private int seeksInARow;
    private boolean sending;
    private long sentUs = Contact.LONG_AGO;
    private long starvedWentUs = Contact.LONG_AGO;

    Framer(Loop loop, Air air, Channel channel, Runnable done) {
        this.loop = loop;
        this.air = air;
        this.channel = channel;
        this.done = done;
    }

    /** Sends a frame if one is worth sending, and gives when to look again. Those that are asked something are in order. */
    long send(List<Contact> asked, List<Contact> told, long nowUs) {
        if (sending || channel.nextFrameUs() > nowUs) {
            return sending ? Contact.NEVER : channel.nextFrameUs();
        }
        long againUs = Contact.NEVER;
        toTell.clear();
        for (Contact contact : told) {
            long dueUs = contact.peer.hasReplies() ? nowUs : contact.outcomeSender.dueUs(nowUs);
            if (dueUs <= nowUs) {
                toTell.add(contact);
            } else {
                againUs = Math.min(againUs, dueUs);
            }
        }
        toAsk.clear();
        for (Contact contact : asked) {
            if (contact.answerRequester.wantsFrame(nowUs, false)) {
                long readyUs = channel.isReserved() ? nowUs : channel.clearUs() - horizonUs(contact, nowUs);
                againUs = Math.min(againUs, readyUs);
                if (readyUs <= nowUs) {
                    toAsk.add(contact);
                }
            }
        }
        if (channel.isReserved()
                && toTell.isEmpty()
                && !toAsk.isEmpty()
                && FullFrames.waitForMore(toAsk, asked.size(), sentUs, nowUs)) {
            toAsk.clear();
            againUs = nowUs + Downlink.Turn.STEP_US;
        }
        Contact starved = firstStarved(asked, nowUs);
        if (toTell.isEmpty() && toAsk.isEmpty() && starved == null) {
            channel.reservations.noFrameWaits();
            return againUs;
        }
        long gapEndsUs = sentUs + channel.knobs(1).us(TuningParameter.FRAME_GAP_MS);
        if (gapEndsUs > nowUs && channel.timing().contention() == 0 && mayWaitForGap(asked)) {
            return gapEndsUs;
        }
        if (channel.isReserved()) {
            // One that draws no answer may fit between others.
            boolean onlyTells = toAsk.isEmpty() && starved == null;
            long goesUs = channel.reservations.awaitFrame(
                    nowUs, onlyTells ? nowUs + channel.slotUs(toTell.get(0).hops(), USUAL_BYTES) : Contact.NEVER);
            if (goesUs > nowUs) {
                return goesUs;
            }
        }
        toTell.sort(LEAST_TOLD);
        FrameDraft draft = new FrameDraft(air.newFrame(), channel, ++drafts, nowUs);
        if (starved != null) {
            starvedWentUs = nowUs;
            toAsk.add(0, starved);
            draft.ask(starved);
        }
        fill(draft, asked, told, nowUs);
        if (draft.isEmpty()) {
            channel.reservations.noFrameWaits();
            return nowUs + Contact.MARGIN_US;
        }
        if (channel.isReserved()) {
            channel.reservations.reserveFrame(nowUs, draft.slotUs());
        }
        sending = true;
        sentUs = nowUs;
        air.send(draft.frame(), left -> {
            sending = false;
            draft.sent(loop.nowUs(), left);
            done.run();
        });
        return Contact.NEVER;
    }

    private boolean mayWaitForGap(List<Contact> asked) {
        boolean may = true;
        for (Contact contact : toAsk) {
            may &= contact.answerRequester.rank() != Rank.SAFETY;
        }
        for (Contact contact : toTell) {
            may &= !contact.outcomeSender.isForSafety()
                    && !contact.peer.hasReplies()
                    && !contact.outcomeSender.isOfCrowd();
        }
        for (Contact contact : asked) {
            may &= contact.peer.hearsCalls();
        }
        return may;
    }

    /** An overdue poll passes older votes, whose firings have no time limit. */
    private @Nullable Contact firstStarved(List<Contact> asked, long nowUs) {
        if (nowUs - starvedWentUs < STARVED_GO_EVERY_US || channel.losesToCollisions()) {
            return null;
        }
        Contact first = null;
        for (Contact contact : asked) {
            boolean pressed = RightOfWay.isPressed(contact);
            if ((pressed || first == null) && contact.answerRequester.isStarved(nowUs)) {
                if (pressed || contact.answerRequester.rank() == Rank.SAFETY) {
                    return contact;
                }
                first = contact;
            }
        }
        return first;
    }

    /** Whether this frame is only to seek, for {@code safety}. Other work gets one frame in every few. */
    private boolean isSeekersTurn(long nowUs) {
        boolean seeks = false;
        boolean othersWait = !toTell.isEmpty();
        for (Contact contact : toAsk) {
            seeks |= ShortWindows.isSoughtForSafety(contact, nowUs);
            othersWait |= !FrameDraft.isSought(contact, nowUs);
        }
        seeksInARow = seeks && (!othersWait || seeksInARow < MOST_SEEKS_IN_A_ROW) ? seeksInARow + 1 : 0;
        return seeksInARow > 0;
    }

    private void fill(FrameDraft draft, List<Contact> asked, List<Contact> told, long nowUs) {
        if (isSeekersTurn(nowUs) && draft.isEmpty()) {
            // A phase may be off by more than such a window, and one more addressee costs nothing.
            asked.stream()
                    .filter(contact -> ShortWindows.isSoughtForSafety(contact, nowUs))
                    .sorted(FARTHEST_FIRST)
                    .forEach(draft::seek);
            return;
        }
        for (Contact contact : toAsk) {
            if (contact.answerRequester.isOnlyChance(nowUs)) {
                draft.ask(contact);
            }
        }

        if (draft.isEmpty() && toTell.isEmpty() && FrameDraft.isSought(toAsk.get(0), nowUs)) {
            toAsk.forEach(draft::seek);
            return;
        }
        boolean many = toTell.size() > SHARE_A_FRAME;
        fillForSafety(draft, asked, many, nowUs);
        int hops = many ? toTell.get(0).hops() : Integer.MAX_VALUE;
        boolean roomToAsk = !channel.isReserved() && channel.clearUs() - nowUs <= RIDE_HORIZON_US;
        for (boolean farthest : new boolean[] {true, false}) {
            for (Contact contact : toTell) {
                if (farthest ? contact.hops() == hops : contact.hops() < hops) {
                    // An outcome alone would send to sleep a device that is about to be asked.
                    if (!(contact.answerRequester.wantsFrame(nowUs, true) && draft.ask(contact))) {
                        draft.tell(contact, true);
                    }
                }
            }
        }
        for (Contact contact : toAsk) {
            if (contact.hops() <= hops) {
                draft.ask(contact);
            }
        }
        for (Contact contact : asked) {
            boolean reached = contact.hops() <= draft.hops() && contact.answerRequester.rank() != Rank.SPARE;
            if (roomToAsk && reached && contact.answerRequester.wantsFrame(nowUs, true)) {
                draft.ask(contact);
            }
        }
        for (Contact contact : told) {
            if (contact.hops() <= draft.hops() && contact.outcomeSender.rides(nowUs)) {
                draft.tell(contact, false);
            }
        }
    }

    private void fillForSafety(FrameDraft draft, List<Contact> asked, boolean many, long nowUs) {
        // Among many that are told something, a safety vote must still find room.
        int first = many ? Math.min(toAsk.size(), SHARE_A_FRAME / 4) : 0;
        for (int place = 0; place < first && toAsk.get(place).answerRequester.rank() == Rank.SAFETY; place++) {
            draft.ask(toAsk.get(place));
        }
        // Or else the outcomes of a busy cell would fill every frame.
        for (int place = 0;
                place < asked.size() && asked.get(place).answerRequester.rank() == Rank.SAFETY;
                place++) {
            Contact contact = asked.get(place);
            if (!contact.answerRequester.isOfCrowd() && contact.answerRequester.wantsFrame(nowUs, false)) {
                draft.ask(contact);
            }
        }
        for (Contact contact : toTell) {
            if (contact.outcomeSender.isForSafety() && !contact.answerRequester.wantsFrame(nowUs, true)) {
                draft.tell(contact, true);
            }
        }
    }

    /** How long a queue the frame may meet. A device that hears no calls listens only for moments, which it must not miss. */
    private long horizonUs(Contact contact, long nowUs) {
        Rank rank = contact.answerRequester.rank();
        if (contact.answerRequester.isOnlyChance(nowUs)
                || ShortWindows.isSoughtForSafety(contact, nowUs)
                || (rank != Rank.SPARE
                        && contact.answerRequester.isInWindow(nowUs)
                        && contact.peer.listenWindows().attentiveForUs(nowUs) > 0)) {
            return Integer.MAX_VALUE;
        }
        return rank == Rank.SPARE
                ? 0
                : Math.max(
                        rank == Rank.SAFETY ? SAFETY_HORIZON_US : 0,
                        contact.knobs().us(TuningParameter.ASK_HORIZON_MS));
    }
}
