package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.scheduler.Job.Kind;
import org.rouse.wire.Downlink;
import org.rouse.wire.DownlinkPacker;
import org.rouse.wire.Hints;

/** One frame, from its packing until its answers are due. */
final class Round {
    static final long ANSWER_HOP_US = Air.hopUs(6);

    /** Asking again too soon draws a second vote, which costs more than the wait. */
    private static final double ANSWERS_MARGIN = 1.05;
    /** A lone answer is more likely lost than late, so the next try may overlap its last hop. */
    private static final double LONE_ANSWER_SHARE = 0.8;

    private static final double HITS_UNKNOWN_WINDOW = 0.01;
    private static final long FLASH_US = 800;
    /** Answers share the channel, so each one more delays those that have waited longer. */
    private static final long ANSWERS_US = 30_000;

    private static final long ANSWERS_YOUNGER_US = 7_000;
    private static final long YOUNGER_US = 65_000;
    private static final int LINGER_MS = 60;
    /** A frame that waited longer than this shows a channel on which its answers may well be dropped. */
    private static final long CONGESTED_US = 60_000;

    private final Backlog backlog;
    private final long handedUs;
    private final int asking;
    private final DownlinkPacker frame;
    private final Map<Contact, Share> shares = new LinkedHashMap<>();
    private long oldestUs = Long.MAX_VALUE;
    private Downlink.@Nullable Attend sharedAttend;
    private boolean onlySought = true;
    private int hops;
    private double answersUs;
    private boolean needed;

    /** What the frame holds for one device. */
    private static final class Share {
        final List<Job> jobs = new ArrayList<>(2);
        boolean reached;
        boolean full;
        boolean logged;
        boolean advised;
        boolean asked;
        double listens;
        long listensAfterUs;

        boolean has(Kind kind) {
            return jobs.stream().anyMatch(job -> job.kind() == kind);
        }
    }

    /** {@code asking} is how many parts wait for a vote in the whole cell. */
    Round(DownlinkPacker frame, Backlog backlog, int asking, long nowUs) {
        this.asking = asking;
        this.frame = frame;
        this.backlog = backlog;
        this.handedUs = nowUs;
    }

    boolean isEmpty() {
        return frame.isEmpty();
    }

    int hops() {
        return hops;
    }

    /** Whether the job's answer has room. One frame of a device answers all that it is asked. */
    boolean hasRoomFor(Job job) {
        Share share = shares.get(job.contact());
        if (!job.kind().drawsAnswer() || answersUs == 0 || (share != null && share.asked)) {
            return true;
        }
        return answersUs < (job.sinceUs() - oldestUs > YOUNGER_US ? ANSWERS_YOUNGER_US : ANSWERS_US);
    }

    boolean reaches(Contact contact) {
        Share share = shares.get(contact);
        return share != null && share.reached;
    }

    /** Packs the job if it fits. A device's later jobs never pass one that did not. */
    void add(Job job) {
        Contact contact = job.contact();
        boolean seeks = job.kind() == Kind.ERRAND && contact.isSought(handedUs);
        if (sharedAttend != null && !seeks) {
            return;
        }
        onlySought &= seeks;
        Share share = share(contact);
        double listens = contact.listens(job, handedUs);
        share.full = share.full || !pack(job, share, listens);
        if (share.full) {
            return;
        }
        share.jobs.add(job);
        needed |= job.rank() != Job.Rank.SPARE;
        if (job.kind().drawsAnswer() && !share.asked) {
            share.asked = true;
            share.listens = listens;
            oldestUs = Math.min(oldestUs, job.sinceUs());
            boolean blind =
                    !contact.peer.hearsCalls() && !contact.peer.windows().isPhaseKnown();
            double hears = blind ? Math.max(HITS_UNKNOWN_WINDOW, contact.awake(job.kind(), handedUs)) : listens;
            answersUs += hears * contact.delivery() * contact.hops() * ANSWER_HOP_US * ANSWERS_MARGIN;
        }
    }

    /** Sends back to sleep a device that a group call has woken for nothing. */
    void dismiss(Contact contact) {
        boolean idle = contact.peer.isServed() && !contact.isExpected(handedUs) && !contact.isAsked();
        boolean awake = contact.wakefulness.chance(handedUs + contact.leadUs(), false) > 0;
        if (idle
                && awake
                && sharedAttend == null
                && contact.hops() <= hops
                && contact.peer.parts().isEmpty()) {
            if (pack(contact, new Downlink.Linger(contact.peer.address(), 0))) {
                contact.wakefulness.served();
            }
        }
    }

    /** Hands the frame to the radio. */
    void send(Air air, Air.Sent sent) {
        List<Peer> peers = new ArrayList<>();
        shares.forEach((contact, share) -> {
            if (share.reached) {
                peers.add(contact.peer);
                settleWakefulness(contact, share);
            }
        });
        air.send(frame, peers, sent);
    }

    /** The frame's first hop is over, so the time of its answers can be told. */
    void sent(long nowUs, boolean left) {
        long hopUs = Air.hopUs(frame.sizeBytes());
        long waitedUs = nowUs - handedUs - hopUs;
        backlog.sent(nowUs, waitedUs, (hops - 1) * hopUs + (long) answersUs);
        if (needed) {
            backlog.used(nowUs, (double) hops * hopUs);
        }
        shares.forEach((contact, share) -> {
            long aloneUs = (contact.hops() - 1) * hopUs + (long) (LONE_ANSWER_SHARE * contact.hops() * ANSWER_HOP_US);
            long byUs = Math.max(backlog.clearUs(), nowUs + aloneUs) + FLASH_US;
            contact.idleUntilUs = 0;
            if (share.asked) {
                contact.answerBy(byUs, left && waitedUs < CONGESTED_US);
            }
            Peer peer = contact.peer;
            long spacedUs =
                    peer.hearsCalls() ? nowUs : handedUs + peer.windows().spacingUs(nowUs);
            for (Job job : share.jobs) {
                Part part = job.part();
                boolean waits = job.kind().drawsAnswer() && !contact.listensInSlots(job, nowUs);
                long againUs = waits ? Math.max(byUs, spacedUs) : spacedUs;
                if (job.kind() == Kind.ERRAND) {
                    // A window can be shorter than the wait for an answer, and tries that far apart can miss them all.
                    contact.errandDueUs = contact.isSought(nowUs) ? spacedUs : againUs;
                } else if (part != null && part.dueUs() == Contact.NEVER) {
                    part.setDueUs(againUs);
                }
            }
        });
    }

    private void settleWakefulness(Contact contact, Share share) {
        Wakefulness wakefulness = contact.wakefulness;
        boolean told = share.has(Kind.TELL);
        if (share.asked) {
            contact.asked(handedUs, share.listens, share.listensAfterUs);
        }
        if (share.has(Kind.ASK) || share.jobs.isEmpty()) {
            return;
        }
        // An outcome or a "logged" ends the device's listening, so one that has more to come is told to stay.
        boolean more = (contact.isExpected(handedUs) || contact.isAsked()) && !contact.habits.isHot(handedUs);
        if (more && frame.add(new Downlink.Linger(contact.peer.address(), LINGER_MS))) {
            if (wakefulness.isSure(handedUs, told)) {
                wakefulness.listensUntil(handedUs + LINGER_MS * 800L);
            }
            return;
        }
        if (share.logged) {
            wakefulness.listensUntil(0);
        }
        if (told) {
            wakefulness.told(handedUs + contact.leadUs(), contact.delivery());
        }
    }

    private boolean pack(Job job, Share share, double listens) {
        Contact contact = job.contact();
        Peer peer = contact.peer;
        Part part = job.part();
        if (job.kind() == Kind.REPLY && !peer.hasReplies()) {
            return packLogged(contact);
        }
        if (job.kind() == Kind.REPLY) {
            return peer.packReplies(
                    item -> item instanceof Downlink.Logged ? packLogged(contact) : pack(contact, item));
        }
        if (part == null && contact.isSought(handedUs)) {
            return peer.errands(handedUs).stream().allMatch(item -> packForSought(contact, item));
        }
        if (part == null) {
            boolean packed = peer.errands(handedUs).stream().allMatch(item -> pack(contact, item));
            if (packed) {
                advise(contact);
            }
            return packed;
        }
        if (contact.habits.awaitsLogged(handedUs) && !peer.hasUnloggedSamples() && !part.isLarge()) {
            packLogged(contact);
        }
        if (part.stage() == Part.Stage.RELEASING && peer.hearsCalls() && !contact.wakefulness.isSure(handedUs, true)) {
            part.wantConfirmation();
        }
        Hints hints = contact.habits.hints(peer, part, backlog.load(handedUs), asking, handedUs);
        if (!part.pack(part.items(peer.floor(), hints, job.kind() == Kind.TELL), item -> pack(contact, item))) {
            return false;
        }
        if (job.kind() == Kind.ASK) {
            share.listensAfterUs = hints.listenMs() * 1_000L;
            if (part.tries() == 0) {
                contact.habits.prepared(handedUs);
            }
            contact.habits.attention(peer, handedUs).ifPresent(frame::add);
        }
        if (!part.isLarge() && (contact.advice.answersCalls() || !Habits.isWide(part.effort()))) {
            advise(contact);
        }
        if (part.isOutcome() && part.tries() == 0) {
            contact.toldUs = handedUs;
        }
        part.sent(handedUs, listens * contact.delivery());
        part.setDueUs(Contact.NEVER);
        return true;
    }

    /** A frame must fit a window whole, so it stays short however many devices are sought: one "attend" serves all. */
    private boolean packForSought(Contact contact, Downlink item) {
        if (item instanceof Downlink.Attend attend) {
            var forAll = new Downlink.Attend(
                    Downlink.EVERYONE, attend.forMs(), attend.periodMs(), attend.listenMs(), attend.safety());
            // It would be taken by all that the frame is for, so only a frame for the sought may hold it.
            if (!onlySought || (sharedAttend != null && !sharedAttend.equals(forAll))) {
                return sharedAttend == null && pack(contact, item);
            }
            if (sharedAttend == null && frame.add(forAll)) {
                sharedAttend = forAll;
            }
            return sharedAttend != null && reach(contact);
        }
        return (item instanceof Downlink.Floor && !frame.isEmpty()) || pack(contact, item);
    }

    private boolean packLogged(Contact contact) {
        Share share = share(contact);
        if (!share.logged && pack(contact, contact.peer.logged())) {
            share.logged = true;
            contact.loggedMissed *= 1 - contact.delivery();
            advise(contact);
        }
        return share.logged;
    }

    private void advise(Contact contact) {
        Share share = share(contact);
        if (!share.advised) {
            share.advised = true;
            contact.advice.next(backlog.load(handedUs), handedUs).ifPresent(frame::add);
        }
    }

    private boolean pack(Contact contact, Downlink item) {
        return frame.add(item) && reach(contact);
    }

    private boolean reach(Contact contact) {
        share(contact).reached = true;
        hops = Math.max(hops, contact.hops());
        return true;
    }

    private Share share(Contact contact) {
        return shares.computeIfAbsent(contact, none -> new Share());
    }
}
