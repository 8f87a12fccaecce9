package org.rouse.gateway.scheduler;

import java.util.List;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.scheduler.Job.Kind;
import org.rouse.messages.proto.Effort;
import org.rouse.wire.Pacing;
import org.rouse.wire.Uplink;

/** What the scheduler remembers of its dealings with one device. */
final class Contact {
    static final long NEVER = Long.MAX_VALUE;

    private static final long EXPECT_LASTS_US = 50_000;
    private static final long REPORTER_LISTENS_US = 100_000;
    /** A vote that comes within this many hops' time of an outcome may only have crossed it on the way. */
    private static final int CROSSING_HOPS = 6;
    /** In a window that was aimed at from an old report, over a channel with a queue. */
    private static final double HITS_WINDOW = 0.5;

    final Peer peer;
    final Wakefulness wakefulness = new Wakefulness();
    final Habits habits = new Habits();
    final Advice advice;
    /** The chance that it has missed each "logged" since its newest report. */
    double loggedMissed;

    long reportedUs;
    long errandDueUs;
    /** Until then its answer to a call may yet come, and make its prepare needless. */
    long readyByUs;

    /** When the change that set its newest transaction off is thought to have happened. */
    long setOffUs;
    /** When its newest outcome was first sent, which is about when its lock ended. */
    long toldUs = Long.MIN_VALUE / 2;

    /** Nothing is due before this, unless something changes. */
    long idleUntilUs;

    private final Bursts bursts;
    private Effort expected = Effort.getDefaultInstance();
    private long expectedUs = Long.MIN_VALUE / 2;
    private boolean prepareHasCome;
    private long listensAfterVoteUs;
    private long answerByUs = NEVER;
    private double chanceOfAnswer;

    Contact(Peer peer, Bursts bursts) {
        this.bursts = bursts;
        this.peer = peer;
        this.advice = new Advice(peer, habits);
    }

    int hops() {
        return peer.path().hops();
    }

    double delivery() {
        return peer.path().delivery();
    }

    /** How long a frame is on its way before its last hop begins. */
    long leadUs() {
        return (hops() - 1) * Air.hopUs(0);
    }

    void expect(Effort effort, long nowUs, long setOffUs) {
        this.setOffUs = setOffUs;
        habits.serves(effort);
        expected = effort;
        expectedUs = nowUs;
        prepareHasCome = false;
        wakefulness.forgetAssumedLock();
    }

    Effort expected() {
        return expected;
    }

    long expectedUs() {
        return expectedUs;
    }

    /** Whether a prepare is on its way from the shard. */
    boolean isExpected(long nowUs) {
        return !prepareHasCome && nowUs - expectedUs < EXPECT_LASTS_US;
    }

    /**
     * Whether a commit is repeated until it is acknowledged, and not blindly. Blind repeats to sleeping devices would
     * need blind calls, which wake those that have acted already; and in a burst they are all lost together. A later
     * stage that awaits the acknowledgement should not wait for a poll.
     */
    boolean wantsPromptAck(Part part) {
        return Habits.isWide(part.effort())
                || part.effort().getAwaited()
                || (bursts.areLikely() && !habits.isHot(part.sinceUs()));
    }

    /** Whether a wake call that ends then should draw its vote, with no prepare. */
    boolean answersCall(long atUs) {
        if (!advice.answersCalls() || !Pacing.answersCallAfter(atUs - toldUs) || habits.awaitsLogged(atUs)) {
            return false;
        }
        boolean wanted = isExpected(atUs);
        for (Part part : peer.parts()) {
            if (part.mayBeCovered() && !wanted) {
                wanted = true;
            } else if (!part.isOutcome() || part.tries() == 0) {
                return false;
            }
        }
        return wanted;
    }

    /** A call that draws no vote has ended. */
    void called(long endUs) {
        if (Pacing.heedsCallAfter(endUs - toldUs) || holdsUntoldLock()) {
            wakefulness.called(endUs, delivery());
        }
    }

    /** A call that should draw its vote has ended. Returns the airtime that its answer is likely to take. */
    long calledToAnswer(long endUs) {
        peer.parts().forEach(part -> part.setMayBeLocked(true));
        double answers = (1 - wakefulness.chance(endUs, false)) * delivery();
        wakefulness.calledToAnswer(endUs, delivery(), listensAfterOfferUs());
        return (long) (answers * hops() * Round.ANSWER_HOP_US);
    }

    boolean isAsked() {
        for (Part part : peer.parts()) {
            if (part.stage() == Stage.ASKING) {
                return true;
            }
        }
        return false;
    }

    boolean awaitsAnswer() {
        return answerByUs != NEVER;
    }

    /** To a frame, or to a call. */
    boolean mayAnswerSoon(long nowUs) {
        return awaitsAnswer() || readyByUs > nowUs;
    }

    long answerByUs() {
        return answerByUs;
    }

    /** The chance that it is awake at that time, for a job of this kind. */
    double awake(Kind kind, long atUs) {
        return wakefulness.chance(atUs, kind == Kind.TELL || kind == Kind.POLL || holdsUntoldLock());
    }

    /** The chance that a frame handed over now finds it listening. */
    double listens(Job job, long nowUs) {
        if (job.kind() == Kind.REPLY) {
            return 1;
        }
        double awake = awake(job.kind(), nowUs + leadUs());
        return peer.hearsCalls() || job.dueUs() > nowUs ? awake : Math.max(awake, HITS_WINDOW);
    }

    /** Whether it can be reached only in its scheduled windows. */
    boolean isSought(long nowUs) {
        return !peer.hearsCalls() && peer.windows().attentiveForUs(nowUs) == 0;
    }

    /** Whether it is attentive, and not known to be awake between its slots. */
    boolean listensInSlots(Job job, long nowUs) {
        return !peer.hearsCalls() && peer.windows().attentiveForUs(nowUs) > 0 && awake(job.kind(), nowUs) < 1;
    }

    /** A frame that wants an answer has been handed over. */
    void asked(long nowUs, double listens, long listensAfterUs) {
        double worst = peer.path().worstDelivery();
        boolean canAnswer = peer.hearsCalls() || peer.windows().attentiveForUs(nowUs) > 0;
        double heard = peer.hearsCalls() ? listens : listens * HITS_WINDOW;
        chanceOfAnswer = canAnswer ? heard * worst / delivery() * worst * worst : 0;
        listensAfterVoteUs = Pacing.listensAfterVoteUs(listensAfterUs, Habits.QUICK_ASKS);
        wakefulness.asked(nowUs + leadUs(), delivery(), listensAfterVoteUs);
    }

    /** In a {@code fairTry} the channel had room for the answer, so its absence says something of the device. */
    void answerBy(long atUs, boolean fairTry) {
        answerByUs = atUs;
        chanceOfAnswer = fairTry ? chanceOfAnswer : 0;
    }

    /** Catches up with the books and the clock. */
    void review(long nowUs) {
        for (Part part : peer.parts()) {
            prepareHasCome |= part.stage() == Stage.ASKING && part.sinceUs() >= expectedUs;
        }
        if (answerByUs <= nowUs) {
            answerByUs = NEVER;
            if (chanceOfAnswer > 0) {
                peer.unanswered(nowUs, chanceOfAnswer);
            }
        }
    }

    void heard(List<Uplink> items, long nowUs) {
        if (awaitsAnswer()) {
            bursts.answered(peer.silence().tries(), delivery());
        }
        answerByUs = NEVER;
        readyByUs = 0;
        boolean reports = false;
        for (Uplink item : items) {
            if (item instanceof Uplink.Vote vote) {
                if (reports && vote.answer() == Uplink.Answer.OFFERED) {
                    offered(vote, nowUs);
                }
                voted(vote, nowUs);
            } else if (item instanceof Uplink.Sample sample) {
                if (sample.kind() == Uplink.Sample.Kind.BOOT) {
                    advice.booted();
                }
                reports = true;
            }
        }
        habits.heard(reports, nowUs);
        if (reports) {
            loggedMissed = 1;
            reportedUs = nowUs;
            wakefulness.listensUntil(nowUs + REPORTER_LISTENS_US);
        }
    }

    private void offered(Uplink.Vote vote, long nowUs) {
        advice.offered();
        if (peer.part(vote.number()) == null && !isExpected(nowUs)) {
            // Its "logged" can wait for the frame that the rest of its room is about to be woken for.
            expectedUs = nowUs;
            prepareHasCome = true;
        }
        wakefulness.waitsForOutcomeUntil(nowUs + listensAfterOfferUs());
    }

    private static long listensAfterOfferUs() {
        return Pacing.listensAfterVoteUs(Pacing.AFTER_OFFER_MS * 1_000L, Habits.QUICK_ASKS);
    }

    private void voted(Uplink.Vote vote, long nowUs) {
        Part part = peer.part(vote.number());

        boolean first = part != null && part.stage() == Stage.ASKING;
        if (first) {
            wakefulness.served();
            habits.voted(nowUs);
        }
        if (vote.answer() == Uplink.Answer.RETRY) {
            wakefulness.listensUntil(nowUs + Math.min(listensAfterVoteUs, Pacing.AFTER_ASKING_US) / 2);
        } else if (vote.answer() == Uplink.Answer.READY && (first || part == null)) {
            wakefulness.waitsForOutcomeUntil(nowUs + listensAfterOfferUs());
        } else {
            wakefulness.waitsForOutcomeUntil(nowUs + (first ? listensAfterVoteUs : Pacing.AFTER_ASKING_US));
        }
        if (part != null && part.isOutcome() && nowUs - part.sinceUs() > Air.hopUs(0) * CROSSING_HOPS * hops()) {
            part.missed();
            part.setDueUs(nowUs);
        }
    }

    private boolean holdsUntoldLock() {
        for (Part part : peer.parts()) {
            if (part.stage() == Stage.VOTED || (part.isOutcome() && part.tries() == 0)) {
                return true;
            }
        }
        return false;
    }
}
