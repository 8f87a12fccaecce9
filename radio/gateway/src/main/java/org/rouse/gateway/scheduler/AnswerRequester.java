package org.rouse.gateway.scheduler;

import static org.rouse.gateway.scheduler.Contact.LONG_AGO;
import static org.rouse.gateway.scheduler.Contact.MARGIN_US;
import static org.rouse.gateway.scheduler.Contact.NEVER;

import java.util.Comparator;
import java.util.List;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.PointSpec;
import org.rouse.wire.Brief;
import org.rouse.wire.Hints;
import org.rouse.wire.Uplink;

/** Gets an answer out of one device: a vote, an overdue acknowledgement, or a sign of life. */
final class AnswerRequester {
    static final Comparator<Contact> ORDER = (one, other) -> one.answerRequester.rank != other.answerRequester.rank
            ? one.answerRequester.rank.compareTo(other.answerRequester.rank)
            : Long.compare(one.answerRequester.orderUs, other.answerRequester.orderUs);

    /** Who goes first. */
    enum Rank {
        SAFETY,
        NORMAL,
        COMFORT,
        /** Nobody waits for it, or the device is probably gone. */
        SPARE,
        /** Nothing is wanted. */
        NONE
    }

    private static final long EXPECT_LASTS_US = 50_000;

    /** A tentative prepare that has waited longer than a distant majority takes waits for a stalled log. */
    private static final long LOGGED_WITHIN_US = 250_000;

    private static final int QUICK_TRIES = 3;
    private static final int FEW_DEVICES = 8;
    /** Calls that should have drawn this many answers, and drew none, are not lost but ignored. */
    private static final double LIKELY_ANSWERS = 3.5;

    /** The same where each takes up a slot. */
    private static final double LIKELY_RESERVED_ANSWERS = 2.4;

    /** The same in a crowd, where some device always has such bad luck, and a frame for it takes the time of several answers. */
    private static final double LIKELY_CROWD_ANSWERS = 5.5;

    /** A locked device that is called is taken to listen for no longer than this. */
    private static final int LOCKED_LISTENS_MS = 500;

    /** A device whose vote is still wanted after so many unasked ones has guessed its part wrong. */
    private static final int MOST_READIES = 2;

    private static final int CROWD_TRIES = 20;
    private static final long CROWD_MARGIN_US_A_HOP = 20_000;
    private static final int DOUBTFUL_TRIES = 32;
    private static final double BUSY_LOAD = 0.5;

    /** A busy channel is never empty. A poll waits so long for that, and one of a crowd, or of a doubtful device, so long. */
    private static final long POLL_YIELDS_US = 100_000;

    private static final long LONGEST_YIELD_US = 1_000_000;

    private static final long STARVED_AFTER_US = 300_000;

    /** A wide transaction ages this many times more slowly, so that small ones pass it. */
    private static final int WIDE_AGEING = 16;

    /** Where a call would draw nothing, a device is asked once it is this likely to be listening, whatever the knob. */
    private static final double MUST_ASK_IF = 0.35;

    private final Contact contact;
    private final Peer peer;
    private final MissingAnswer missingAnswer = new MissingAnswer();
    private final UsageRate usageRate = new UsageRate();

    private Rank rank = Rank.NONE;
    private long orderUs;
    private long sinceUs;
    private long notBeforeUs;
    private boolean begun;
    private boolean booksChanged;

    /** How often calls that draw no answer have probably woken it, since it was last asked. */
    private double wokenUnasked;

    /** What is wanted, as of the last review. */
    private int partsAsked;

    private boolean hasItems;
    private boolean callServes;
    private boolean ofWide;

    private boolean ofCrowd;
    private boolean refreshes;
    private boolean overdue;
    private long transaction;

    private Effort expected = Effort.getDefaultInstance();
    private long expectedUs = LONG_AGO;
    private long foretoldUs = LONG_AGO;
    private long setOffUs;
    private long retryUs;
    private long promptedUs = LONG_AGO;
    private long begunUs;
    private long askedUs = LONG_AGO;
    private long windowTryUs;
    private Hints hints = Hints.PLAIN;
    private boolean toldToRest;

    /** Unasked votes that have come since a vote was first wanted. */
    private int readiesHeard;

    AnswerRequester(Contact contact) {
        this.contact = contact;
        this.peer = contact.peer;
    }

    /** A prepare is on its way from the shard, for a change that happened at {@code changedUs}. */
    void expect(Effort effort, long nowUs, long changedUs) {
        expected = effort;
        expectedUs = nowUs;
        setOffUs = changedUs;
        usageRate.used(nowUs);
    }

    Rank rank() {
        return rank;
    }

    long orderUs() {
        return orderUs;
    }

    /** Puts its poll level with {@code safety} votes, until the next review. */
    void press() {
        rank = Rank.SAFETY;
    }

    /** How long its oldest transaction has been under way, or else how long an answer has been wanted. */
    long ageUs(long nowUs) {
        return nowUs - (wantsVote() || contact.channel.losesToCollisions() ? sinceUs : begunUs);
    }

    boolean isLate(long nowUs) {
        return wantsVote() && !ofWide && rank != Rank.SPARE && contact.isLate(ageUs(nowUs));
    }

    /** Whether it is polled for a part that has little time left to show as applied. A crowd has too many such. */
    boolean isAckOverdue() {
        return overdue && !ofCrowd && rank != Rank.SPARE;
    }

    boolean wantsVote() {
        return partsAsked > 0;
    }

    /** The oldest transaction that wants its vote. */
    long transaction() {
        return transaction;
    }

    /** Whether it is locked already, and only its vote has grown stale. */
    boolean refreshes() {
        return refreshes;
    }

    boolean isOfCrowd() {
        return ofCrowd;
    }

    void setOfCrowd() {
        ofCrowd = true;
    }

    boolean isOfWide() {
        return ofWide;
    }

    boolean awaitsAnswer() {
        return begun && missingAnswer.awaitsAnswer();
    }

    MissingAnswer missingAnswer() {
        return missingAnswer;
    }

    UsageRate usageRate() {
        return usageRate;
    }

    void changed() {
        booksChanged = true;
    }

    void review(long nowUs) {
        // Time alone ends errands and expectations, and begins nothing but a poll.
        if (booksChanged || rank != Rank.NONE || contact.outcomeSender.pollsUs() <= nowUs) {
            booksChanged = false;
            boolean callServed = callServes;
            survey(nowUs);
            // What it was believed to do after those calls rested on a brief that it may lack.
            begun &= callServes || !callServed || !contact.channel.isReserved();
        }
        if (rank == Rank.NONE) {
            begun = false;
            return;
        }
        if (!begun) {
            begun = true;
            begunUs = nowUs;
            wokenUnasked = 0;
            missingAnswer.begin(
                    contact.outcomeSender.chanceOfWaiting(), contact.listensFromUs(), contact.listensUntilUs());
        }
        missingAnswer.review(peer, nowUs);
        notBeforeUs =
                Math.max(Math.max(retryUs, peer.retryBackoff().nextTryUs()), usageRate.nextTurnUs(partsAsked, nowUs));
        int lateTries = Math.min(peer.retryBackoff().tries() - QUICK_TRIES, 2 * QUICK_TRIES);
        if (lateTries > 0 && peer.hearsCalls()) {
            notBeforeUs = Math.max(
                    notBeforeUs, promptedUs + lateTries * contact.knobs().us(TuningParameter.BACKOFF_MS));
        }
    }

    /** When to look at it again, if nothing is sent for it now. */
    long nextUs(long nowUs) {
        if (rank == Rank.NONE) {
            return NEVER;
        }
        long nextUs =
                Math.min(missingAnswer.nextUs(nowUs, contact.leadUs()), notBeforeUs > nowUs ? notBeforeUs : NEVER);
        long windowUs = isMetInWindows(nowUs) ? windowUs(nowUs) : NEVER;
        return Math.min(nextUs, windowUs > nowUs ? windowUs : NEVER);
    }

    /** Whether it is held back by the channel alone. */
    boolean isDue(long nowUs) {
        return rank != Rank.NONE && notBeforeUs <= nowUs && !(isMetInWindows(nowUs) && windowUs(nowUs) > nowUs);
    }

    boolean wantsCall(long nowUs) {
        if (rank == Rank.NONE || notBeforeUs > nowUs || isMetInWindows(nowUs) || awaitsStalledLog(nowUs)) {
            return false;
        }
        if (isAskedByCalls(nowUs)) {
            return contact.channel.isReserved() || !missingAnswer.awaitsAnswer();
        }
        double useful = missingAnswer.asleep() + (repeats(nowUs) ? missingAnswer.listensAt(nowUs + MARGIN_US) : 0);
        // Those of a crowd are many, and those of no haste cost a call to themselves.
        boolean thrifty = rank == Rank.SPARE || isOneOfMany() || usageRate.isHot(nowUs) || onlyConfirmsReleases();
        return useful > (thrifty ? 0.45 : contact.knobs().of(TuningParameter.CALL_IF) * haste(nowUs))
                && !(thrifty && missingAnswer.awaitsAnswer());
    }

    /** No frame could follow a call, so calls would keep the device awake for as long as the log takes. */
    private boolean awaitsStalledLog(long nowUs) {
        return !hasItems && nowUs - Math.max(foretoldUs, expectedUs) > LOGGED_WITHIN_US;
    }

    /** Whether a call alone draws the answer that is wanted. Otherwise a frame must follow while the device listens. */
    boolean answersAtCall() {
        return callServes && contact.brief().answersCalls();
    }

    /** Whether calls alone are to draw its answer, and draw it again, since a frame would take the time of others' answers. */
    boolean isAskedByCalls(long nowUs) {
        return (contact.channel.isReserved()
                        || (ofCrowd && isFar() && contact.channel.timing().slowerCallUs() == 0))
                && contact.channel.devicesAsked() > FEW_DEVICES
                && answersAtCall()
                && contact.brief().repeatsAtCalls()
                && !toldToRest
                && !isMetInWindows(nowUs);
    }

    /** The airtime that a call now would lead to. */
    double airtimeOfCallUs() {
        return missingAnswer.asleep() * contact.delivery() * contact.answerUs();
    }

    boolean wantsFrame(long nowUs, boolean rides) {
        if (!hasItems || notBeforeUs > nowUs || isAskedByCalls(nowUs)) {
            return false;
        }
        double limit = contact.knobs().of(rides ? TuningParameter.ASK_RIDE_IF : TuningParameter.ASK_IF)
                * (rides ? 1 : haste(nowUs));
        double listens = missingAnswer.listensAt(nowUs + contact.leadUs());
        boolean patient =
                (rank == Rank.SPARE || isOneOfMany() || contact.channel.isReserved()) && missingAnswer.awaitsAnswer();
        // With slow calls or over a very poor path it falls asleep as fast as it is woken, and is never likely to be
        // listening.
        double mustAskIf = wokenUnasked < 1 ? MUST_ASK_IF : 0;
        return (!patient && listens > (callServes && repeats(nowUs) ? limit : Math.min(limit, mustAskIf)))
                || isInWindow(nowUs);
    }

    /** Whether it has long been called in vain, since others' answers leave no room for its frame. */
    boolean isStarved(long nowUs) {
        return peer.hearsCalls()
                && rank != Rank.SPARE
                && !ofCrowd
                && (overdue
                        || goesOnTrying(nowUs)
                        || nowUs - Math.max(Math.max(begunUs, askedUs), notBeforeUs) >= STARVED_AFTER_US)
                && wantsFrame(nowUs, false);
    }

    /** For a device that hears no calls. */
    long reachableUs(long nowUs) {
        return missingAnswer.awaitsAnswer() || wantsFrame(nowUs, false) ? nowUs : windowUs(nowUs);
    }

    /** Whether a frame now would aim at a moment in which the device listens by itself. */
    boolean isInWindow(long nowUs) {
        return isMetInWindows(nowUs) && windowUs(nowUs) <= nowUs;
    }

    /** Whether no call can wake the device, and its next window after this one is a whole period away. */
    boolean isOnlyChance(long nowUs) {
        return !peer.hearsCalls() && peer.listenWindows().isOnlyChance(nowUs);
    }

    /** A call that named it has ended. */
    void called(long endUs) {
        if (!begun) {
            return;
        }
        long awakeUs = endUs + RadioTiming.WAKING_US;
        double woken = missingAnswer.reachSleeper(contact.delivery());
        if (answersAtCall()) {
            double again = repeats(endUs) ? missingAnswer.reachListener(contact.delivery(), awakeUs) : 0;
            long spokeUs = awakeUs + contact.brief().turnMs() * 1_000L;
            prompted(woken + again, contact.brief().voteCopies(), spokeUs, contact.afterVoteUs(), true);
        } else {
            double locked = woken * chanceOfLock();
            long lockedUs = Math.min(LOCKED_LISTENS_MS, contact.brief().calledMs()) * 1_000L;
            missingAnswer.listens(woken - locked, awakeUs, awakeUs + Brief.AFTER_CALL_MS * 1_000L - MARGIN_US);
            missingAnswer.listens(locked, awakeUs, awakeUs + lockedUs - MARGIN_US);
            wokenUnasked += woken;
        }
        if (contact.brief().answersCalls()) {
            for (Part part : peer.parts()) {
                part.mayHaveLocked();
            }
        }
    }

    /** The hints for its prepares in this frame. */
    Hints hints(Part part, boolean inCrowd, long nowUs) {
        boolean presses = part.isSafety()
                && peer.retryBackoff().tries() > 2 * QUICK_TRIES
                && contact.channel.timing().contention() == 0;
        int restsAfterMs = restsAfterMs(part, inCrowd, nowUs);
        hints = new Hints(
                part.isSafety(),
                isOneOfMany() || contact.channel.isReserved()
                        ? 1
                        : Math.max(contact.briefer.copies(contact.knobs(), TuningParameter.ASK_MISS), presses ? 2 : 1),
                restsAfterMs);
        toldToRest = restsAfterMs > 0;
        return hints;
    }

    /** One that has been told to rest no longer repeats a lost vote at a call, which a far path often needs. */
    private int restsAfterMs(Part part, boolean inCrowd, long nowUs) {
        if (inCrowd) {
            return peer.hearsCalls() && !part.isRefresh() && contact.brief().asks() == 0 && isFar() ? 0 : 64;
        }
        return peer.hearsCalls() && (usageRate.isHot(nowUs) || part.isKept()) ? 24 : 0;
    }

    /** Its answers then fill the data channel about as soon as its calls fill the wake channel. */
    private boolean isFar() {
        return contact.hops() > 2;
    }

    /** The first hop of a frame that wants an answer is over. */
    void asked(long handedUs, long reachesUs, long turnUs, boolean fair) {
        wokenUnasked = 0;
        askedUs = handedUs;
        double reached = missingAnswer.reachListener(contact.delivery(), handedUs + contact.leadUs());
        if (isMetInWindows(handedUs)) {
            // Most tries of a search find no window, and say nothing.
            boolean aimed = peer.listenWindows().attentiveForUs(handedUs) > 0;
            reached += aimed ? missingAnswer.reachSleeper(contact.delivery() * contact.hitsWindow(handedUs)) : 0;
            boolean sweeps =
                    !peer.listenWindows().isPhaseKnown() && !peer.retryBackoff().isSilent();
            boolean presses = rank != Rank.SPARE && (sweeps || isOnlyChance(handedUs));
            windowTryUs = handedUs
                    + (presses
                            ? peer.listenWindows().closeSpacingUs(handedUs)
                            : peer.listenWindows().spacingUs(handedUs));
        }
        long listensUs = wantsVote() ? listensAfterUs() : 0;
        prompted(reached, wantsVote() ? hints.copies() : 1, reachesUs + turnUs, listensUs, fair);
    }

    /** An outcome has gone without a prepare, and may have sent the device to sleep. */
    void dismissed(long reachesUs) {
        if (begun && !contact.awaitsOutcome()) {
            missingAnswer.sleeps(missingAnswer.reachListener(contact.delivery(), reachesUs));
        }
    }

    /** How long the device listens after this vote. */
    long listensAfterUs(Uplink.Vote vote) {
        return vote.answer().isUnasked() ? contact.afterVoteUs() : listensAfterUs();
    }

    void heard(List<Uplink> items, long nowUs) {
        begun = false;
        retryUs = 0;
        for (Uplink item : items) {
            readiesHeard += item instanceof Uplink.Vote vote && vote.answer().isUnasked() ? 1 : 0;
            Part part = item instanceof Uplink.Vote vote ? peer.part(vote.number()) : null;
            if (item instanceof Uplink.Vote vote && part != null && part.stage() == Part.Stage.ASKING) {
                usageRate.voted(nowUs);
                if (callServes) {
                    contact.briefer.voted(vote.answer().isUnasked());
                }
                retryUs = vote.answer() == Uplink.Answer.RETRY ? peer.retryUs(part, nowUs) : retryUs;
            }
        }
    }

    /** A locked device listens for longer after a call. One of a crowd that has been called in vain may have lost only its votes. */
    private double chanceOfLock() {
        if (contact.channel.timing().contention() == 0) {
            return 0;
        }
        return refreshes ? 1 : ofCrowd && wantsVote() && contact.brief().answersCalls() ? 0.5 : 0;
    }

    private double haste(long nowUs) {
        return isLate(nowUs) || isAckOverdue() ? contact.knobs().of(TuningParameter.LATE_HASTE) : 1;
    }

    /** While a crowd fills the channel each try must count. Its stragglers are pressed like anyone else. */
    private boolean isOneOfMany() {
        return ofCrowd
                && contact.channel.devicesAsked() >= Contact.WIDE / 2
                && peer.retryBackoff().tries() < (contact.briefer.isInCrowd() ? CROWD_TRIES : QUICK_TRIES);
    }

    private boolean onlyConfirmsReleases() {
        return rank != Rank.SAFETY
                && contact.briefer.isInCrowd()
                && peer.parts().length > 0
                && !peer.hasPart(part -> part.stage() != Part.Stage.RELEASING)
                && !wantsVote();
    }

    /** A crowd's answers queue for longer than can be foreseen, and a needless try keeps a device awake. */
    private long marginUs() {
        return isOneOfMany() && contact.briefer.isInCrowd() && !contact.channel.isReserved()
                ? CROWD_MARGIN_US_A_HOP * contact.hops()
                : contact.knobs().us(TuningParameter.MARGIN_MS);
    }

    private long listensAfterUs() {
        return hints.restsAfterMs() > 0 ? hints.restsAfterMs() * 1_000L : contact.afterVoteUs();
    }

    /** In this share the device speaks then, and afterwards listens for so long. */
    private void prompted(double share, int copies, long atUs, long listensUs, boolean fair) {
        Channel channel = contact.channel;
        double comes = share * (1 - StrictMath.pow(1 - contact.delivery(), copies));
        long speaksUs = atUs + RadioTiming.WRITING_US;
        if (share > 0) {
            channel.expect(speaksUs, share * copies * contact.answerUs());
            promptedUs = atUs;
        }
        long aloneUs = speaksUs
                + contact.hops() * (channel.timing().hopUs(2) + channel.timing().queueUs() / 2);
        long comesUs = channel.isReserved()
                ? speaksUs + copies * channel.slotUs(contact.hops(), 0)
                : Math.max(channel.clearUs(), aloneUs);
        long dueUs = comesUs + marginUs() + channel.lagUs() + peer.path().linkUs();
        double worse = peer.path().worstDelivery() / contact.delivery();
        boolean counts = fair && !channel.isCongested(atUs);
        double passesLink = channel.timing().link().delivery(atUs);
        missingAnswer.answers(comes, dueUs, counts ? comes * worse * worse * worse * passesLink : 0);
        missingAnswer.listens(share - comes, speaksUs, Math.max(speaksUs, atUs + listensUs - MARGIN_US));
    }

    /** Whether a call would draw a lost vote again. */
    private boolean repeats(long nowUs) {
        return contact.brief().repeatsAtCalls()
                && callServes
                && wantsVote()
                && !toldToRest
                && nowUs + contact.channel.timing().callUs() - promptedUs
                        > contact.brief().guardMs() * 1_000L;
    }

    /** A routine probe can wait for a window. An acknowledgement cannot, since it has less time than a period may last. */
    private boolean isMetInWindows(long nowUs) {
        return !peer.hearsCalls()
                || (partsAsked == 0 && !overdue && rank == Rank.SPARE && peer.canWaitForWindow(nowUs));
    }

    private long windowUs(long nowUs) {
        return peer.nextListensUs(Math.max(nowUs, Math.max(windowTryUs, notBeforeUs)));
    }

    /** Finds what is wanted of the device, and how urgently. Its parts go together, with the best rank and age of any. */
    private void survey(long nowUs) {
        rank = Rank.NONE;
        orderUs = nowUs;
        sinceUs = nowUs;
        partsAsked = 0;
        hasItems = false;
        // A device that cannot guess its part says nothing at a call, whatever its brief.
        callServes = mayAnswerCalls();
        ofWide = false;
        ofCrowd = false;
        refreshes = false;
        overdue = false;
        for (Part part : peer.parts()) {
            if (part.stage() == Part.Stage.ASKING) {
                expectedUs = part.sinceUs() >= expectedUs ? LONG_AGO : expectedUs;
                callServes &= partsAsked > 0 || part.mayBeCovered();
                hasItems |= !part.isTentative();
                foretoldUs = Math.max(foretoldUs, part.knownUs());
                ofCrowd |= part.isOfCrowd();
                refreshes |= part.isRefresh();
                want(part.effort(), part.isRefresh() ? LONG_AGO : Math.min(part.sinceUs(), setOffUs), nowUs);
            } else if (part.stage() == Part.Stage.VOTED) {
                // Its ready may have come before the prepare, or be for another part.
                expectedUs = part.knownUs() >= expectedUs ? LONG_AGO : expectedUs;
                callServes = false;
            }
        }
        if (nowUs - expectedUs < EXPECT_LASTS_US && peer.hearsCalls()) {
            want(expected, setOffUs, nowUs);
        }
        if (partsAsked == 0) {
            setOffUs = NEVER;
            toldToRest = false;
            readiesHeard = 0;
        }
        boolean polls = partsAsked == 0 && contact.outcomeSender.pollsUs() <= nowUs;
        if (polls) {
            ofCrowd = peer.hasPart(Part::isOfCrowd);
            boolean awaited = contact.outcomeSender.isAckAwaited();
            long dueUs = contact.outcomeSender.pollsUs();
            boolean passes = nowUs - dueUs
                    >= (ofCrowd || awaited || contact.channel.losesToCollisions() ? LONGEST_YIELD_US : POLL_YIELDS_US);
            // Where frames collide it is not pressed, but neither does it wait for the end of new work.
            overdue = passes && !contact.channel.losesToCollisions();
            rank = lacksSafetyAck() ? Rank.SAFETY : passes || awaited ? Rank.NORMAL : Rank.SPARE;
            // It is as old as its outcome, and so passes the firings that have begun since.
            orderUs = dueUs - (passes ? contact.brief().ackMs() * 1_000L : 0);
            callServes &= contact.outcomeSender.hasLikelyHeardAll() && !peer.has(PointSpec.Role.EVENT);
        } else if (partsAsked > 0) {
            // Its vote will bring the acknowledgement.
            overdue = contact.outcomeSender.pollsUs() <= nowUs - POLL_YIELDS_US && !contact.channel.losesToCollisions();
        }
        if (peer.hasErrand(nowUs)) {
            // A search for a window is always due, so at any higher rank it would shut comfort out.
            boolean searches = !peer.hearsCalls() && !peer.listenWindows().isPhaseKnown();
            raise(peer.hasOnlyRoutineErrands(nowUs) ? Rank.SPARE : searches ? Rank.COMFORT : Rank.NORMAL);
            callServes &= partsAsked > 0 || peer.isOnlyProbed(nowUs);
        }
        hasItems |= polls || peer.hasErrand(nowUs);
        if (rank != Rank.NONE && peer.retryBackoff().isHurried()) {
            rank = Rank.SAFETY;
        } else if (rank != Rank.NONE && yieldsAsDoubtful(nowUs)) {
            rank = Rank.SPARE;
        }
    }

    private boolean mayAnswerCalls() {
        int tries = peer.retryBackoff().tries();
        boolean reserved = contact.channel.isReserved();
        if (reserved && readiesHeard >= MOST_READIES) {
            return false;
        }
        double share = reserved ? Channel.slotShare(peer.path()) : contact.delivery();
        double likely = ofCrowd ? LIKELY_CROWD_ANSWERS : reserved ? LIKELY_RESERVED_ANSWERS : LIKELY_ANSWERS;
        return tries < 2 * QUICK_TRIES
                || (tries * Math.max(0.25, share * share) < likely
                        && (reserved || contact.channel.timing().contention() == 0));
    }

    /** On a quiet channel a silent device's tries follow one another anyway. */
    private boolean goesOnTrying(long nowUs) {
        return contact.channel.load() > BUSY_LOAD && peer.retryBackoff().isAmidTries(nowUs);
    }

    /** It may be healthy and have been unlucky, which only a try can show. */
    private boolean yieldsAsDoubtful(long nowUs) {
        return peer.retryBackoff().tries() >= DOUBTFUL_TRIES
                && !peer.retryBackoff().isResumed()
                && (contact.channel.losesToCollisions()
                        || (!goesOnTrying(nowUs)
                                && !owesSafetyVote()
                                && nowUs - Math.max(askedUs, peer.retryBackoff().nextTryUs()) < LONGEST_YIELD_US));
    }

    /** Until it is reported silent, its transaction holds everything else and waits for it alone. */
    private boolean owesSafetyVote() {
        return rank == Rank.SAFETY && wantsVote() && !peer.retryBackoff().isSilent();
    }

    /** The device may have missed every copy of its commit. A crowd's polls would shut everyone else out. */
    private boolean lacksSafetyAck() {
        return peer.hasPart(part -> part.isSafety() && part.moves() && !part.isOfCrowd());
    }

    private void want(Effort effort, long fromUs, long nowUs) {
        sinceUs = Math.min(sinceUs, fromUs);
        if (partsAsked++ == 0) {
            transaction = effort.getTransaction();
            ofWide = Contact.isWide(effort);
        }
        long waitedUs = nowUs - fromUs + contact.hops() * contact.knobs().us(TuningParameter.HEAD_START_MS);
        orderUs = Math.min(orderUs, nowUs - (Contact.isWide(effort) ? waitedUs / WIDE_AGEING : waitedUs));
        raise(
                switch (effort.getUrgency()) {
                    case SAFETY -> Rank.SAFETY;
                    case COMFORT -> Rank.COMFORT;
                    case NORMAL, UNRECOGNIZED -> Rank.NORMAL;
                });
    }

    private void raise(Rank to) {
        rank = to.compareTo(rank) < 0 ? to : rank;
    }
}
