package org.rouse.gateway.scheduler;

import java.util.List;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.messages.proto.Effort;
import org.rouse.wire.Brief;
import org.rouse.wire.Uplink;

/**
 * The scheduler's dealings with one device. It may be {@link AnswerRequester asked} for something, and be {@link OutcomeSender told}
 * something. Both rest on when it listens, which follows from its last frame and its brief.
 */
final class Contact {
    static final long NEVER = Long.MAX_VALUE;
    static final long LONG_AGO = Long.MIN_VALUE / 2;

    /** A transaction of this many devices takes long, and one with this many in the cell is a crowd. */
    static final int WIDE = 24;

    /** A frame needs some time to reach the device, which must listen to its end. */
    static final long MARGIN_US = 8_000;

    private static final double RESERVED_DELIVERY = 0.5;
    private static final double HITS_WINDOW = 0.5;

    final Peer peer;
    final Channel channel;
    final Briefer briefer;
    final AnswerRequester answerRequester;
    final OutcomeSender outcomeSender;
    final ReportReceipt receipt;
    final Groups.Membership groups;
    private final Worklist worklist;

    /** Its state in the {@link Worklist}. */
    boolean isActive;

    long restsUntilUs = NEVER;

    /** The numbers of the last call that wanted it, of the last that reached it, and of the last frame that it was packed for. */
    long wantedInCall;

    long reachedInCall;
    long packedInFrame;

    /** Its state in the {@link ReportRation}. */
    long reportedUs = LONG_AGO;

    boolean lacksSpacing;
    boolean keepsReporting;

    private boolean awaitsOutcome;

    /** When it last began to await an outcome. */
    long lockedUs = LONG_AGO;

    /** The transaction that it was last asked for, or that its report most likely set off. */
    long transaction;

    /** While it has a lock or an unlogged sample, it listens for this stretch. */
    private long listensFromUs;

    private long listensUntilUs = LONG_AGO;

    Contact(Peer peer, Channel channel, Groups cellsGroups, Worklist worklist) {
        this.worklist = worklist;
        this.peer = peer;
        this.channel = channel;
        groups = cellsGroups.membershipOf(this);
        briefer = new Briefer(peer, channel, groups);
        answerRequester = new AnswerRequester(this);
        outcomeSender = new OutcomeSender(this);
        receipt = new ReportReceipt(this);
    }

    static boolean isWide(Effort effort) {
        return effort.getWidth() >= WIDE;
    }

    /** Has the next plan look at it. */
    void stir() {
        worklist.activate(this);
    }

    /** Its books have changed. A plan reads a device's parts only after this, or while the device is asked something. */
    void changed() {
        groups.update();
        awaitsOutcome = false;
        for (Part part : peer.parts()) {
            awaitsOutcome |= part.stage() == Part.Stage.VOTED;
        }
        outcomeSender.changed();
        answerRequester.changed();
        stir();
    }

    int hops() {
        return peer.path().hops();
    }

    Tuning.Values knobs() {
        return channel.knobs(hops());
    }

    double delivery() {
        return peer.path().delivery();
    }

    /** The chance that it hears a frame. Its own are lost to collisions far more often than one for which the channel is reserved. */
    double toldDelivery() {
        return channel.isReserved() ? Math.max(RESERVED_DELIVERY, delivery()) : delivery();
    }

    /** The chance that a frame finds it listening, in a window that was aimed at from an old report, over a channel with a queue. */
    double hitsWindow(long nowUs) {
        return HITS_WINDOW * peer.listenWindows().shareInTime(nowUs);
    }

    long leadUs() {
        return peer.path().leadUs();
    }

    Brief brief() {
        return briefer.inForce();
    }

    /** Whether a firing of this age needs the channel more than others. One that is far later waits for something else. */
    boolean isLate(long ageUs) {
        RadioTiming timing = channel.timing();
        double lateUs = (double) knobs().us(TuningParameter.LATE_MS) * (1 + timing.contention() * 3 / 4)
                + 3.0 * timing.slowerCallUs();
        return ageUs > lateUs && ageUs < 3 * lateUs;
    }

    /** The airtime of one frame from it, which ends where it is lost. */
    double answerUs() {
        return hops()
                * channel.timing().hopUs(0)
                * (1 + delivery())
                / 2
                * 1.1
                * channel.timing().jam();
    }

    /** How long it listens after a vote that it is not told to sleep on. */
    long afterVoteUs() {
        return 1_000L * brief().listenMs() * (brief().asks() + 1);
    }

    long listensFromUs() {
        return listensFromUs;
    }

    long listensUntilUs() {
        return listensUntilUs;
    }

    void listens(long fromUs, long untilUs) {
        listensFromUs = fromUs;
        listensUntilUs = untilUs;
    }

    /** Whether a call would now be taken for one about an outcome that it has just had. */
    boolean ignoresCalls(long nowUs) {
        return nowUs + 2 * channel.timing().callUs() < outcomeSender.firstToldUs() + outcomeSender.ignoresCallsUs();
    }

    /** While another's window is awaited. One that hears calls goes on listening, since that wait may end at any moment. */
    boolean mayNap(long nowUs) {
        return !peer.hearsCalls() && isIdlyListening(nowUs);
    }

    boolean isIdlyListening(long nowUs) {
        return peer.isServed()
                && !peer.hasUnloggedSamples()
                && !answerRequester.wantsVote()
                && listensFromUs <= nowUs
                && nowUs < listensUntilUs;
    }

    void nap(long untilUs, List<Contact> told) {
        outcomeSender.nap(untilUs);
        stir();
        if (!told.contains(this)) {
            told.add(this);
        }
    }

    /** Whether it holds a lock that has no outcome yet. */
    boolean awaitsOutcome() {
        return awaitsOutcome;
    }

    /** Catches up with the books and the clock. */
    void review(long nowUs) {
        outcomeSender.review(nowUs);
        answerRequester.review(nowUs);
    }

    /** The books have yet to take these items in. */
    void heard(List<Uplink> items, long nowUs) {
        Uplink.Manner manner = new Uplink.Manner(false, false);
        long sampledUs = NEVER;
        boolean offers = false;
        boolean withdraws = false;
        boolean unasked = false;
        long waitsUs = 0;
        for (Uplink item : items) {
            if (item instanceof Uplink.Manner said) {
                manner = said;
            }
        }

        briefer.heard(manner.unbriefed());
        for (Uplink item : items) {
            if (item instanceof Uplink.Sample sample) {
                sampledUs = Math.min(
                        sampledUs,
                        sample.beforeCut() ? LONG_AGO : nowUs - leadUs() - Math.min(sample.ms(), 1_000) * 1_000);
                if (sample.number() > peer.newestSample()) {
                    briefer.sampled(nowUs);
                }
                waitsUs = Math.max(waitsUs, 3_000L * brief().receiptMs());
            } else if (item instanceof Uplink.Vote vote && vote.answer().holdsLock()) {
                offers |= vote.answer() == Uplink.Answer.OFFERED;
                withdraws |= vote.answer() == Uplink.Answer.OFFERED && vote.ask() == 0;
                unasked |= vote.answer().isUnasked();
                Part part = peer.part(vote.number());
                // A repeat may be its last before it goes quiet.
                boolean repeats = part != null && part.stage() != Part.Stage.ASKING;
                long stillUs = Math.max(brief().listenMs() * 1_000L, listensUntilUs - nowUs);
                waitsUs = Math.max(waitsUs, repeats ? stillUs : answerRequester.listensAfterUs(vote));
            } else if (item instanceof Uplink.Vote vote && vote.answer() == Uplink.Answer.RETRY) {
                waitsUs = Math.max(waitsUs, Brief.AFTER_CALL_MS * 1_000L);
            } else if (item instanceof Uplink.Spending && manner.asleep()) {
                briefer.seemsToSave();
            } else if (item instanceof Uplink.Join) {
                waitsUs = Brief.AFTER_CALL_MS * 1_000L;
            }
        }
        // A device that has taken an offer back listens at once, and takes no call for its receipt.
        offers &= !withdraws;
        if (unasked) {
            briefer.offered(nowUs);
        }
        if (manner.asleep()) {
            listens(nowUs, LONG_AGO);
        } else if (waitsUs > 0) {
            boolean naps = offers && sampledUs != NEVER && !(awaitsOutcome() && listensFromUs <= nowUs);
            long fromUs = naps ? Math.max(nowUs, sampledUs + brief().meetMs() * 1_000L) : nowUs;
            long untilUs = Math.max(fromUs, nowUs - leadUs()) + waitsUs - Math.min(MARGIN_US, waitsUs / 4);
            long linkUs = peer.path().linkUs();
            listens(fromUs - linkUs, untilUs - linkUs);
        }
        outcomeSender.heard(items, offers && sampledUs != NEVER, nowUs);
        answerRequester.heard(items, nowUs);
    }
}
