package org.rouse.gateway.scheduler;

import static org.rouse.gateway.scheduler.Contact.LONG_AGO;
import static org.rouse.gateway.scheduler.Contact.MARGIN_US;
import static org.rouse.gateway.scheduler.Contact.NEVER;

import java.util.List;
import org.rouse.gateway.cell.OutgoingFrame;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.gateway.scheduler.OwedOutcomes.News;
import org.rouse.gateway.scheduler.OwedOutcomes.Packed;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.Uplink;

/**
 * Tells one device its outcomes, and that its samples are logged.
 *
 * <p>They are repeated blindly until they have very probably been heard: one frame serves a whole room, where
 * acknowledgements would take one each. A device that missed them all asks, and a commit is polled for only when its
 * acknowledgement has failed to come by itself. A sleeper is called first, and told afterwards, since a call that found
 * it unlocked would draw a new vote.
 */
final class OutcomeSender {
    /** A crowd has so many members that each must be this unlikely to miss its commit. */
    private static final double CROWD_MISS = 0.000_005;

    /** Where each copy has the channel to itself, it is cheaper to let the odd device ask. */
    private static final double RESERVED_MISS = 0.06;

    /** Copies ride on other frames for this long after the last that had one of its own. */
    private static final long RIDES_FOR_US = 100_000;

    /** An actuator that is this likely to lack its commit holds its firing up. */
    private static final double LIKELY_MISS = 0.1;

    /** Where copies that move nothing stop riding. */
    private static final double READER_RIDE_MISS = 0.04;

    /** A report of so many samples most likely has more behind it. */
    private static final int BACKLOG_SAMPLES = 8;

    /** A device that still asks for the outcome of a lock this old is sent to sleep. */
    private static final long RESTS_AFTER_US = 700_000;

    /** So often it may go back to sleep between calls, untold, before a frame follows the very next call. */
    private static final int MOST_LAPSES = 2;

    /** A commit that is repeated until it is acknowledged counts as this likely to be missing, for so long. */
    private static final double PRESSED_MISS = 0.4;

    private static final long PRESSED_FOR_US = 700_000;
    private static final long PRESSED_GAP_US_A_HOP = 9_000;
    private static final int PRESSING_SLOWS_BY = 16;

    private final Contact contact;
    private final Peer peer;
    private final OwedOutcomes owed;

    /** The chances that it lacks what is being told, and listens; and that it lacks it, and sleeps. */
    private double missed;

    private double sleeps;
    private boolean logs;
    private boolean drains;
    private boolean rests;
    private long napUntilUs;
    private boolean lacksFloor;
    private boolean repeatsReport;
    private long toldUs = LONG_AGO;
    private int lapses;

    OutcomeSender(Contact contact) {
        this.contact = contact;
        this.peer = contact.peer;
        this.owed = new OwedOutcomes(contact);
    }

    void changed() {
        owed.changed();
    }

    void review(long nowUs) {
        boolean logged = peer.takeLoggedNews();
        logs |= logged;
        News news = owed.takeNews(nowUs);
        if (news == News.COPIES_ON_CHANCE) {
            contact.listens(nowUs, Math.max(contact.listensUntilUs(), nowUs + RIDES_FOR_US));
        }
        if (logged || news != News.NONE) {
            begin(logged || news == News.CALL, nowUs);
        }
        if (sleeps > 0 && toldUs != LONG_AGO && contact.brief().answersCalls() && !contact.ignoresCalls(nowUs)) {
            // Another call would most likely draw a new vote.
            sleeps = 0;
        }
        if (missed > 0 && nowUs + contact.leadUs() > contact.listensUntilUs()) {
            // Only a first copy is worth waking it for. Otherwise it has almost surely heard, and will ask if not.
            // But the last voters of a crowd listen for only a few copies, and its calls go anyway.
            sleeps += toldUs == LONG_AGO || !peer.hearsCalls() || owed.movesCrowd ? missed : 0;
            lapses += toldUs == LONG_AGO ? 1 : 0;
            missed = 0;
        }
        owed.survey();
        if (news == News.CALL && owed.movesCrowd && contact.brief().repeatsAtCalls()) {
            // It would stop listening long before the copies end, unless it hears the crowd's calls.
            missed = 0;
            sleeps = 1;
        }
        if (!isWanted() && (missed <= knob(TuningParameter.RIDE_MISS) || nowUs - toldUs > RIDES_FOR_US)) {
            missed = 0;
            sleeps = 0;
            logs = false;
            owed.settle();
        }
    }

    /** The chance that it listens when it said that it would, and has not been sent to sleep by an outcome. */
    double chanceOfWaiting() {
        return contact.awaitsOutcome() || peer.hasUnloggedSamples() || toldUs == LONG_AGO ? 1 : missed;
    }

    /** It has voted, and a device that must vote too cannot be reached before then. */
    void nap(long untilUs) {
        napUntilUs = untilUs;
    }

    boolean isIdle(long nowUs) {
        return missed == 0 && sleeps == 0 && !rests && napUntilUs == 0 && contact.receipt.lacking(nowUs) == 0;
    }

    /** When an acknowledgement is overdue. */
    long pollsUs() {
        return owed.pollsUs;
    }

    /** Whether a call would find it unlocked, so that it may answer with a vote that acknowledges all. */
    boolean hasLikelyHeardAll() {
        return owed.haveAllGoneOut();
    }

    boolean isAckAwaited() {
        return owed.isAckAwaited();
    }

    /** When the first copy of its newest outcome went. */
    long firstToldUs() {
        return owed.firstToldUs;
    }

    /** For how long after its outcome it takes a call for one more about that. */
    long ignoresCallsUs() {
        return 1_000L
                * (heedsCalls() ? contact.briefer.callMs() : contact.brief().callMs());
    }

    /** Whether all that it lacks is a "logged", for which it is not listening by itself. */
    boolean onlyLogsToASleeper() {
        return !owed.any && sleeps > 0;
    }

    /** Whether a late firing's actuator may well still lack its commit. */
    boolean isLate(long nowUs) {
        return owed.moves
                && !owed.inCrowd
                && missed > LIKELY_MISS
                && contact.isLate(nowUs - owed.movesSinceUs + 2 * peer.path().crossingUs());
    }

    boolean isOfCrowd() {
        return owed.inCrowd;
    }

    /** Whether it has a {@code safety} commit that need not take turns with a crowd's. */
    boolean isForSafety() {
        return owed.forSafety;
    }

    /** Whether it has an outcome, or more samples that it sends only once these are logged. */
    boolean holdsWorkUp() {
        return owed.any || (logs && drains);
    }

    double missed() {
        return missed;
    }

    boolean wantsCall(long nowUs) {
        return peer.hearsCalls() && sleeps > callsUntil() && !waitsForOutcome() && nowUs >= callableUs(nowUs);
    }

    /** When a copy is worth a frame of its own. */
    long dueUs(long nowUs) {
        if (rests || napUntilUs != 0) {
            return nowUs;
        }
        if (!isWanted() || waitsForOutcome()) {
            return NEVER;
        }
        if (!peer.hearsCalls() && missed == 0) {
            return peer.nextListensUs(
                    Math.max(nowUs, toldUs + peer.listenWindows().spacingUs(toldUs)));
        }
        boolean callsAreTooSlow = lapses >= MOST_LAPSES && missed > 0 && !owed.inCrowd;
        if (peer.hearsCalls() && !callsAreTooSlow && sleeps > (mustCallFirst() ? callsUntil() : 0.4)) {
            return callableUs(nowUs) > nowUs ? callableUs(nowUs) : NEVER;
        }
        Tuning.Values knobs = contact.knobs();
        long reachableUs = contact.listensFromUs() - contact.leadUs();
        if (missed <= enough() / 2) {
            return NEVER;
        }
        if (owed.isPressed() && toldUs != LONG_AGO) {
            long answerUs = PRESSED_GAP_US_A_HOP * contact.hops() + peer.path().queuesUs();
            return Math.max(reachableUs, toldUs + answerUs + (toldUs - owed.firstToldUs) / PRESSING_SLOWS_BY);
        }
        if (owed.movesCrowd
                || (owed.forSafety && contact.channel.isSwamped())
                || missed > (owed.moves ? knobs.of(TuningParameter.URGENT_MISS) : 0.6)) {
            return Math.max(reachableUs, toldUs + (owed.movesCrowd ? 0 : knobs.us(TuningParameter.URGENT_GAP_MS)));
        }
        if (owed.moves
                && !owed.inCrowd
                && !contact.channel.isSwamped()
                && contact.channel.pressure() < SpareCopies.BELOW_LOAD
                && contact.channel.timing().contention() == 0) {
            return Math.max(reachableUs, SpareCopies.dueUs(contact, missed, toldUs, nowUs));
        }
        long dueUs =
                Math.max(reachableUs, toldUs + knobs.us(TuningParameter.SPARE_GAP_MS) + contact.channel.yieldUs(knobs));
        long waitsUs = knobs.us(TuningParameter.SPARE_WAIT_MS) * (owed.moves && missed > LIKELY_MISS ? 1 : 5);
        return Math.max(dueUs, Math.min(contact.channel.clearUs(), dueUs + waitsUs));
    }

    /** Whether a copy is worth its bytes in a frame that goes now. */
    boolean rides(long nowUs) {
        double worth = contact.channel.isReserved()
                ? RESERVED_MISS / 2
                : owed.moves ? knob(TuningParameter.RIDE_MISS) : READER_RIDE_MISS;

        boolean callsGoOn = sleeps > callsUntil() && mustCallFirst();
        return missed > worth
                && !callsGoOn
                && !waitsForOutcome()
                && contact.listensFromUs() <= nowUs + contact.leadUs();
    }

    /** A call that named it has ended. */
    void called(long endUs) {
        contact.receipt.called(endUs);
        if (sleeps > 0) {
            long awakeUs = endUs + RadioTiming.WAKING_US;
            boolean locked = owed.any || contact.awaitsOutcome();
            long listensUs = 1_000L * (locked ? contact.brief().calledMs() : Brief.AFTER_CALL_MS);
            contact.listens(missed > 0 ? contact.listensFromUs() : awakeUs, awakeUs + listensUs - MARGIN_US);
            missed += sleeps * delivery();
            sleeps *= 1 - delivery();
        }
    }

    /**
     * Packs what it has to be told. False if there was nothing, or no room.
     *
     * @param polls asks for every acknowledgement that is missing
     * @param asked the frame asks it something, so it is told whatever it may lack
     */
    boolean pack(OutgoingFrame frame, boolean polls, boolean asked, long nowUs) {
        boolean packed = false;
        boolean logged = false;
        boolean owesLogged = logs;
        for (Part part : peer.parts()) {
            if (!(polls ? owed.has(part) : owed.isBlind(part))) {
                continue;
            }
            owesLogged |= part.wasOffered() && !logged;
            Packed how = owed.pack(frame, part, polls, sleeps > 0, owesLogged && !logged, nowUs);
            if (how == Packed.NO_ROOM) {
                return packed;
            }
            logged |= how == Packed.SHORT && owesLogged;
            packed = true;
            part.sent(missed + sleeps > 0.99, nowUs);
        }
        if (packed && frame.hasNewItems() && (owed.wantsPromptAck || (polls && owed.isAckHurried()))) {
            frame.add(peer, PromptAck.copies(contact));
        }
        packed |= owesLogged && !logged && frame.add(peer, peer.logged());
        if (packed && owesLogged) {
            frame.addTimesLeft(peer);
        }
        if (packed && owed.any && heedsCalls() && frame.hasNewItems()) {
            frame.add(peer, new Downlink.Heed(peer.address(), contact.briefer.callMs()));
        }
        if (packed && lacksFloor) {
            // It has missed a number altogether, and until it knows that, its frames have no short form.
            frame.add(peer, new Downlink.Floor(peer.address(), peer.floor()));
        }
        if (rests && !asked && frame.add(peer, new Downlink.Rest(peer.address()))) {
            contact.listens(nowUs, LONG_AGO);
            packed = true;
        }
        if (napUntilUs > nowUs
                && !asked
                && frame.add(peer, new Downlink.Nap(peer.address(), (int) ((napUntilUs - nowUs) / 1_000)))) {
            long wakesUs = napUntilUs + peer.path().crossingUs();
            contact.listens(wakesUs, wakesUs + contact.afterVoteUs());
            packed = true;
        }
        napUntilUs = 0;
        rests = false;
        return packed;
    }

    /** What was packed has been handed to the radio. */
    void sent(long nowUs, boolean ownFrame) {
        double delivery = delivery();
        boolean pressed = owed.isPressed() && missed > 0 && nowUs - owed.firstToldUs < PRESSED_FOR_US;
        if (owed.wantsPromptAck) {
            // Or spare copies would find the channel clear, and hold its acknowledgement up.
            contact.channel.expect(nowUs + peer.path().crossingUs(), contact.answerUs());
        }
        missed = pressed ? PRESSED_MISS : missed * (1 - delivery);
        contact.receipt.told(delivery);
        sleeps *= peer.hearsCalls() ? 1 : 1 - delivery * contact.hitsWindow(nowUs);
        toldUs = ownFrame || toldUs == LONG_AGO || isWanted()
                ? nowUs + contact.channel.timing().hopUs(0)
                : toldUs;
        repeatsReport = false;
        lapses = 0;
    }

    void heard(List<Uplink> items, boolean reportsOffer, long nowUs) {
        boolean asks = false;
        boolean fresh = false;
        int samples = 0;
        for (Uplink item : items) {
            if (item instanceof Uplink.Sample sample) {
                samples++;
                fresh |= sample.number() > peer.newestSample();
            } else if (item instanceof Uplink.Vote vote && vote.answer().holdsLock()) {
                Part part = peer.part(vote.number());
                asks |= owed.isLacking(part, nowUs);
                rests |= part != null
                        && part.stage() == Part.Stage.VOTED
                        && (part.isOfCrowd()
                                || contact.channel.isBacklogged()
                                || nowUs - part.sinceUs() > RESTS_AFTER_US);
            } else if (item instanceof Uplink.Over over) {
                asks |= owed.isLacking(peer.part(over.through() + 1), nowUs);
                lacksFloor = over.through() + 1 < peer.floor();
            }
        }
        rests &= peer.hearsCalls() && contact.listensUntilUs() > nowUs;
        contact.receipt.heard(reportsOffer, fresh, nowUs);
        drains = samples >= BACKLOG_SAMPLES;
        repeatsReport = samples > 0 && !fresh && contact.listensFromUs() <= nowUs;
        logs &= samples > 0;
        if (asks || sleeps > 0 || (missed == 0 && toldUs != LONG_AGO)) {
            boolean again = asks || sleeps > 0;
            missed = 0;
            sleeps = 0;
            toldUs = LONG_AGO;
            if (again) {
                begin(true, nowUs);
            }
        }
    }

    private void begin(boolean mayCall, long nowUs) {
        boolean listens = nowUs + contact.leadUs() <= contact.listensUntilUs();
        if (!listens && !mayCall) {
            // No vote of it was heard, so it is most likely not locked, or still listens after one that was lost.
            contact.listens(nowUs, contact.answerRequester.missingAnswer().listensUntilUs());
            listens = nowUs < contact.listensUntilUs();
        }
        missed = listens ? 1 : 0;
        sleeps = listens || (!mayCall && peer.hearsCalls()) ? sleeps : 1;
        toldUs = LONG_AGO;
    }

    private boolean isWanted() {
        return (owed.any || logs) && (missed > enough() || sleeps > callsUntil());
    }

    /** A reporter has taken a call for its receipt, so "logged" can wait for its outcome's frame. */
    private boolean waitsForOutcome() {
        return !owed.any && peer.hearsCalls() && !repeatsReport && contact.awaitsOutcome();
    }

    private boolean mustCallFirst() {
        return contact.brief().answersCalls()
                && ignoresCallsUs() < 4 * contact.channel.timing().callUs();
    }

    /** The brief of a crowd's member has it ignore calls for as long as a crowd's go on, which would hold up its next command. */
    private boolean heedsCalls() {
        return owed.ofFew && contact.briefer.isInCrowd() && peer.knowsNewItems();
    }

    /** Among a crowd, some path is worse than it has seemed so far. */
    private double delivery() {
        return owed.movesCrowd ? peer.path().worstDelivery() : contact.toldDelivery();
    }

    private double enough() {
        if (owed.movesCrowd) {
            return CROWD_MISS;
        }
        if (contact.channel.isReserved()) {
            return RESERVED_MISS;
        }
        return knob(
                owed.moves || owed.unwanted
                        ? TuningParameter.SPARE_MISS
                        : holdsWorkUp() ? TuningParameter.READER_MISS : TuningParameter.LOGGED_MISS);
    }

    private double callsUntil() {
        return owed.movesCrowd
                ? CROWD_MISS
                : Math.max(enough(), owed.moves || drains ? 0.02 : owed.inCrowd ? 0.45 : 0.25);
    }

    private long callableUs(long nowUs) {
        return Math.max(
                contact.answerRequester.usageRate().worthACallUs(nowUs),
                peer.retryBackoff().nextTryUs());
    }

    private double knob(TuningParameter knob) {
        return contact.knobs().of(knob);
    }
}
