package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.scheduler.Asking.Rank;
import org.rouse.platform.Loop;

/**
 * Runs the data channel, one frame at a time. The queue is kept here, where it can be ordered and merged. What ends a lock
 * or a repeat goes first, and a frame that draws answers waits until the channel is nearly clear for them. A busy
 * one may never be, so now and then a device that has waited long goes ahead of all.
 */
final class Framer {
    private static final long SAFETY_HORIZON_US = 10_000;
    private static final long RIDE_HORIZON_US = 15_000;

    private static final long STARVED_GO_EVERY_US = 50_000;

    /** Of a frame that tells one room its outcomes. */
    private static final int USUAL_BYTES = 50;

    /** More than this many do not fit one frame, so it is kept to the paths of the first and shorter ones. */
    private static final int SHARE_A_FRAME = 20;

    private static final Comparator<Contact> LEAST_TOLD =
            Comparator.comparingDouble(contact -> contact.peer.hasReplies() ? -1 : -contact.telling.missed());

    private final Loop loop;
    private final Air air;
    private final Channel channel;
    private final Runnable done;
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
        List<Contact> toTell = new ArrayList<>();
        for (Contact contact : told) {
            long dueUs = contact.peer.hasReplies() ? nowUs : contact.telling.dueUs(nowUs);
            if (dueUs <= nowUs) {
                toTell.add(contact);
            } else {
                againUs = Math.min(againUs, dueUs);
            }
        }
        List<Contact> toAsk = new ArrayList<>();
        for (Contact contact : asked) {
            if (contact.asking.wantsFrame(nowUs, false)) {
                long readyUs = channel.isReserved() ? nowUs : channel.clearUs() - horizonUs(contact, nowUs);
                againUs = Math.min(againUs, readyUs);
                if (readyUs <= nowUs) {
                    toAsk.add(contact);
                }
            }
        }
        Contact starved = firstStarved(asked, nowUs);
        if (toTell.isEmpty() && toAsk.isEmpty() && starved == null) {
            channel.reservations.noFrameWaits();
            return againUs;
        }
        long gapEndsUs = sentUs + channel.knobs(1).us(Knob.FRAME_GAP_MS);
        if (gapEndsUs > nowUs
                && channel.timing().contention() == 0
                && toAsk.stream().noneMatch(contact -> contact.asking.rank() == Rank.SAFETY)
                && toTell.stream()
                        .noneMatch(contact -> contact.telling.isForSafety()
                                || contact.peer.hasReplies()
                                || contact.telling.isOfCrowd())
                && asked.stream().allMatch(contact -> contact.peer.hearsCalls())) {
            return gapEndsUs;
        }
        if (channel.isReserved()) {
            // One that draws no answer may fit between others.
            boolean onlyTells = toAsk.isEmpty() && starved == null;
            long goesUs = channel.reservations.awaitFrame(
                    nowUs, onlyTells ? channel.slotUs(toTell.get(0).hops(), USUAL_BYTES) : Contact.NEVER);
            if (goesUs > nowUs) {
                return goesUs;
            }
        }
        toTell.sort(LEAST_TOLD);
        FrameDraft draft = new FrameDraft(air.newFrame(), channel, nowUs);
        if (starved != null) {
            starvedWentUs = nowUs;
            toAsk.add(0, starved);
            draft.ask(starved);
        }
        fill(draft, toAsk, toTell, asked, told, nowUs);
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

    private @Nullable Contact firstStarved(List<Contact> asked, long nowUs) {
        if (nowUs - starvedWentUs < STARVED_GO_EVERY_US || channel.losesToCollisions()) {
            return null;
        }
        for (Contact contact : asked) {
            if (contact.asking.isStarved(nowUs)) {
                return contact;
            }
        }
        return null;
    }

    private void fill(
            FrameDraft draft,
            List<Contact> toAsk,
            List<Contact> toTell,
            List<Contact> asked,
            List<Contact> told,
            long nowUs) {
        if (toTell.isEmpty() && FrameDraft.isSought(toAsk.get(0), nowUs)) {
            toAsk.forEach(draft::seek);
            return;
        }
        // Among many that are told something, a safety vote must still find room.
        boolean many = toTell.size() > SHARE_A_FRAME;
        toAsk.stream()
                .takeWhile(contact -> many && contact.asking.rank() == Rank.SAFETY)
                .limit(SHARE_A_FRAME / 4)
                .forEach(draft::ask);
        // Or else the outcomes of a busy cell would fill every frame.
        asked.stream()
                .takeWhile(contact -> contact.asking.rank() == Rank.SAFETY)
                .filter(contact -> !contact.asking.isOfCrowd() && contact.asking.wantsFrame(nowUs, false))
                .forEach(draft::ask);
        toTell.stream()
                .filter(contact -> contact.telling.isForSafety() && !contact.asking.wantsFrame(nowUs, true))
                .forEach(contact -> draft.tell(contact, true));
        int hops = many ? toTell.get(0).hops() : Integer.MAX_VALUE;
        boolean roomToAsk = !channel.isReserved() && channel.clearUs() - nowUs <= RIDE_HORIZON_US;
        for (boolean farthest : List.of(true, false)) {
            for (Contact contact : toTell) {
                if (farthest ? contact.hops() == hops : contact.hops() < hops) {
                    // An outcome alone would send to sleep a device that is about to be asked.
                    if (!(contact.asking.wantsFrame(nowUs, true) && draft.ask(contact))) {
                        draft.tell(contact, true);
                    }
                }
            }
        }
        toAsk.stream().filter(contact -> contact.hops() <= hops).forEach(draft::ask);
        for (Contact contact : asked) {
            boolean reached = contact.hops() <= draft.hops() && contact.asking.rank() != Rank.SPARE;
            if (roomToAsk && reached && contact.asking.wantsFrame(nowUs, true)) {
                draft.ask(contact);
            }
        }
        for (Contact contact : told) {
            if (contact.hops() <= draft.hops() && contact.telling.rides(nowUs)) {
                draft.tell(contact, false);
            }
        }
    }

    /** How long a queue the frame may meet. An attentive device listens only for moments, which it must not miss. */
    private long horizonUs(Contact contact, long nowUs) {
        Rank rank = contact.asking.rank();
        if (rank != Rank.SPARE
                && contact.asking.isInWindow(nowUs)
                && contact.peer.windows().attentiveForUs(nowUs) > 0) {
            return Integer.MAX_VALUE;
        }
        return rank == Rank.SPARE
                ? 0
                : Math.max(
                        rank == Rank.SAFETY ? SAFETY_HORIZON_US : 0,
                        contact.knobs().us(Knob.ASK_HORIZON_MS));
    }
}
