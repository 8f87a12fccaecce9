package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioPolicy;
import org.rouse.messages.proto.Effort;
import org.rouse.platform.Loop;
import org.rouse.wire.Uplink;

/**
 * The wake-aware policy. Whenever something changes or a channel falls free, it lists who is to be asked and who is to be
 * told, and lets the {@link WakeCaller} and the {@link Framer} each take what they can.
 */
public final class Scheduler implements RadioPolicy {
    /** Work that waits for room on the channel is looked at this often. */
    private static final long LOOK_EVERY_US = 3_000;

    private static final long SETS_OFF_WITHIN_US = 20_000;

    /** A firing whose report was slow counts as older, by up to this much. */
    private static final long OLDEST_REPORT_MS = 150;

    private static final long SHORTEST_NAP_US = 30_000;
    private static final long LONGEST_NAP_US = 1_000_000;

    private final Loop loop;
    private final Channel channel;
    private final Groups groups = new Groups();
    private final RightOfWay rightOfWay = new RightOfWay();
    private final HeldNaps heldNaps = new HeldNaps();
    private final WakeCaller wakeCaller;
    private final Framer framer;
    private final Worklist worklist = new Worklist();

    /** By {@link Peer#place}. */
    private final List<@Nullable Contact> contacts = new ArrayList<>();

    private final List<Contact> locked = new ArrayList<>();

    /** Each plan fills these two afresh. */
    private final List<Contact> asked = new ArrayList<>();

    private final List<Contact> told = new ArrayList<>();
    private long reportedUs = Contact.LONG_AGO;
    private long reportAgeUs;

    private @Nullable Contact reporter;
    private Loop.@Nullable Timer timer;
    private long timerUs = Contact.NEVER;

    public Scheduler(Loop loop, Air air, Tuning tuning) {
        this.loop = loop;
        this.channel = new Channel(air, tuning);
        this.wakeCaller = new WakeCaller(loop, air, channel, this::planSoon);
        this.framer = new Framer(loop, air, channel, this::planSoon);
    }

    @Override
    public void expected(Peer peer, Effort effort) {
        long nowUs = loop.nowUs();
        boolean followsReport = nowUs - reportedUs < SETS_OFF_WITHIN_US;
        contact(peer).transaction = effort.getTransaction();
        if (followsReport && reporter != null) {
            reporter.transaction = effort.getTransaction();
        }
        contact(peer).answerRequester.expect(effort, nowUs, followsReport ? nowUs - reportAgeUs : nowUs);
    }

    @Override
    public void changed(Peer peer) {
        Contact contact = contact(peer);
        boolean wasLocked = contact.awaitsOutcome();
        contact.changed();
        if (contact.awaitsOutcome() && !wasLocked) {
            locked.add(contact);
            contact.lockedUs = loop.nowUs();
        } else if (wasLocked && !contact.awaitsOutcome()) {
            locked.remove(contact);
        }
        heldNaps.note(contact);
        planSoon();
    }

    @Override
    public void heard(Peer peer, List<Uplink> items) {
        Contact contact = contact(peer);
        long nowUs = loop.nowUs();
        if (!items.isEmpty() && items.get(0) instanceof Uplink.Sample sample) {
            reportAgeUs = Math.min(sample.ms(), OLDEST_REPORT_MS) * 1_000;
            reportedUs = nowUs;
            reporter = contact;
            if (!peer.isUrgent()) {
                channel.reportRation.reported(contact, nowUs);
            }
        }
        channel.burstDetector.lost(peer.path().lostBeforeNewest(), contact.delivery());
        if (WakeCaller.answeredOnlyToItsName(contact) && !channel.isCongested(nowUs)) {
            peer.doubtGroups();
        }
        boolean awaited = contact.answerRequester.awaitsAnswer();
        contact.heard(items, nowUs);
        if (awaited && !isAnyAnswerAwaited()) {
            channel.answered(nowUs);
        }
    }

    private boolean isAnyAnswerAwaited() {
        for (Contact contact : worklist.active()) {
            if (contact.answerRequester.awaitsAnswer()) {
                return true;
            }
        }
        return false;
    }

    private Contact contact(Peer peer) {
        while (contacts.size() <= peer.place()) {
            contacts.add(null);
        }
        Contact contact = contacts.get(peer.place());
        if (contact == null) {
            contact = new Contact(peer, channel, groups, worklist);
            contacts.set(peer.place(), contact);
        }
        return contact;
    }

    private void planSoon() {
        planAt(loop.nowUs());
    }

    private void planAt(long atUs) {
        if (atUs < timerUs) {
            if (timer != null) {
                timer.cancel();
            }
            timerUs = atUs;
            long inUs = atUs - loop.nowUs();
            timer = inUs > 0 ? loop.after(inUs, this::queuePlan) : null;
            if (inUs <= 0) {
                queuePlan();
            }
        }
    }

    /**
     * Timers go ahead of the messages that wait, and a plan costs the more the more is owed. Run from its timer, it would leave a
     * busy gateway no time to read the outcomes and answers that end its work.
     */
    private void queuePlan() {
        timerUs = Contact.LONG_AGO;
        loop.execute(this::plan);
    }

    private void plan() {
        timerUs = Contact.NEVER;
        long nowUs = loop.nowUs();
        channel.review(locked.size(), nowUs);
        asked.clear();
        told.clear();
        worklist.review(asked, told, nowUs);
        long againUs = worklist.nextUs();
        for (Contact contact : worklist.active()) {
            againUs = Math.min(againUs, nextLookUs(contact, nowUs));
        }
        asked.sort(AnswerRequester.ORDER);
        RightOfWay.pressOverduePolls(asked);
        channel.setAsked(asked, told);
        markCrowds();
        offerNaps(nowUs);
        heldNaps.offer(locked, told, nowUs);
        rightOfWay.enforce(asked, told, channel.load(), nowUs);
        ShortWindows.clearChannel(asked, nowUs);
        if (channel.isReserved()) {
            FullFrames.deferStragglers(asked, nowUs);
        }
        wakeCaller.call(asked, told, nowUs);
        planAt(Math.max(nowUs + 1, Math.min(againUs, framer.send(asked, told, nowUs))));
    }

    private long nextLookUs(Contact contact, long nowUs) {

        // The end of a call brings a plan anyway, and a frame that waits for room says when to look again.
        long askUs =
                !wakeCaller.isCalling() && contact.answerRequester.isDue(nowUs) ? nowUs + LOOK_EVERY_US : Contact.NEVER;
        long tellUs = contact.outcomeSender.isIdle(nowUs) ? Contact.NEVER : nowUs + 10 * LOOK_EVERY_US;
        tellUs = Math.min(tellUs, Math.max(nowUs + LOOK_EVERY_US, contact.receipt.dueUs(nowUs)));
        return Math.min(Math.min(askUs, tellUs), contact.answerRequester.nextUs(nowUs));
    }

    /** Lets those that have voted sleep until their transaction's last device next listens by itself. */
    private void offerNaps(long nowUs) {
        Map<Long, Long> untilUs = new HashMap<>(0);
        for (Contact contact : asked) {
            if (!contact.peer.hearsCalls() && contact.answerRequester.wantsVote()) {
                untilUs.merge(
                        contact.answerRequester.transaction(), contact.answerRequester.reachableUs(nowUs), Math::max);
            }
        }
        if (untilUs.isEmpty()) {
            return;
        }
        for (Contact contact : locked) {
            long napUs = Math.min(untilUs.getOrDefault(contact.transaction, nowUs) - nowUs, LONGEST_NAP_US);
            if (napUs > SHORTEST_NAP_US && contact.mayNap(nowUs)) {
                contact.nap(nowUs + napUs, told);
            }
        }
    }

    /** A transaction with many devices in this cell takes so long that they sleep between their votes and its outcome. */
    private void markCrowds() {
        if (asked.size() < Contact.WIDE) {
            return;
        }
        Map<Long, Integer> sizes = new HashMap<>();
        asked.stream()
                .filter(contact -> contact.answerRequester.isOfWide())
                .forEach(contact -> sizes.merge(contact.answerRequester.transaction(), 1, Integer::sum));
        for (Contact contact : asked) {
            if (sizes.getOrDefault(contact.answerRequester.transaction(), 0) >= Contact.WIDE) {
                contact.answerRequester.setOfCrowd();
            }
            for (Part part : contact.peer.parts()) {
                if (sizes.getOrDefault(part.effort().getTransaction(), 0) >= Contact.WIDE) {
                    part.setOfCrowd(true);
                    contact.outcomeSender.changed();
                }
            }
        }
    }
}
