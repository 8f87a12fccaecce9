package org.rouse.gateway.scheduler;

import static org.rouse.gateway.scheduler.Contact.LONG_AGO;
import static org.rouse.gateway.scheduler.Contact.MARGIN_US;
import static org.rouse.gateway.scheduler.Contact.NEVER;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.OutgoingFrame;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.Downlink.Ack;
import org.rouse.wire.Uplink;

/**
 * Tells one device its outcomes, and that its samples are logged.
 *
 * <p>They are repeated blindly until they have very probably been heard: one frame serves a whole room, where
 * acknowledgements would take one each. A device that missed them all asks, and a commit is polled for only when its
 * acknowledgement has failed to come by itself. A sleeper is called first, and told afterwards, since a call that found
 * it unlocked would draw a new vote.
 */
final class Telling {
    /** A crowd has so many members that each must be this unlikely to miss its commit. */
    private static final double CROWD_MISS = 0.0002;

    /** Copies ride on other frames for this long after the last that had one of its own. */
    private static final long RIDES_FOR_US = 100_000;

    /** The longest that a spare copy waits for the channel to clear. */
    private static final long SPARE_WAITS_US = 20_000;

    private static final long SOON_POLL_US = 200_000;

    /** A device that still asks for the outcome of a lock this old is sent to sleep. */
    private static final long RESTS_AFTER_US = 700_000;

    /** One outcome on its way. */
    private static final class Told {
        boolean blind = true;
        boolean inFull;
        boolean prompt;
        long firstUs = NEVER;
        long pollUs = NEVER;
    }

    private final Contact contact;
    private final Peer peer;
    private final Map<Part, Told> outcomes = new LinkedHashMap<>(2);

    /** The chances that it lacks what is being told, and listens; and that it lacks it, and sleeps. */
    private double missed;

    private double sleeps;
    private boolean moves;
    private boolean forSafety;
    private boolean unwanted;
    private boolean hasOutcome;
    private boolean inCrowd;
    private boolean ofCrowd;
    private boolean logs;
    private boolean rests;
    private boolean lacksFloor;
    private boolean repeatsReport;
    private long toldUs = LONG_AGO;
    private long firstToldUs = LONG_AGO;
    private long pollsUs = NEVER;

    Telling(Contact contact) {
        this.contact = contact;
        this.peer = contact.peer;
    }

    void review(long nowUs) {
        boolean news = peer.takeLoggedNews();
        logs |= news;
        boolean mayCall = news;
        for (Part part : peer.parts()) {
            if (part.isOutcome() && !outcomes.containsKey(part)) {
                Told told = new Told();
                outcomes.put(part, told);
                if (part.moves() && part.isOfCrowd() && !contact.briefer.isInCrowd()) {
                    // They have no group, and blind calls by name would take far longer than their acknowledgements.
                    told.blind = false;
                    told.prompt = true;
                    told.pollUs = nowUs;
                } else {
                    news = true;
                    mayCall |= part.hasVoted();
                }
            }
        }
        if (!outcomes.isEmpty()) {
            outcomes.keySet().removeIf(part -> peer.part(part.number()) != part);
        }
        if (news) {
            begin(mayCall, nowUs);
        }
        if (sleeps > 0 && toldUs != LONG_AGO && contact.brief().answersCalls() && !contact.ignoresCalls(nowUs)) {
            // Another call would most likely draw a new vote.
            sleeps = 0;
        }
        if (missed > 0 && nowUs + contact.leadUs() > contact.listensUntilUs()) {
            // Only a first copy is worth waking it for. Otherwise it has almost surely heard, and will ask if not.
            sleeps += toldUs == LONG_AGO || !peer.hearsCalls() ? missed : 0;
            missed = 0;
        }
        survey();
        if (!isWanted() && (missed <= knob(Knob.RIDE_MISS) || nowUs - toldUs > RIDES_FOR_US)) {
            settle();
        }
    }

    /** The chance that it listens when it said that it would, and has not been sent to sleep by an outcome. */
    double chanceOfWaiting() {
        return contact.awaitsOutcome() || peer.hasUnloggedSamples() || toldUs == LONG_AGO ? 1 : missed;
    }

    boolean isIdle(long nowUs) {
        return missed == 0 && sleeps == 0 && !rests && contact.receipt.lacking(nowUs) == 0;
    }

    /** When an acknowledgement is overdue. */
    long pollsUs() {
        return pollsUs;
    }

    /** Whether a call would find it unlocked, so that it may answer with a vote that acknowledges all. */
    boolean hasLikelyHeardAll() {
        return outcomes.values().stream().allMatch(told -> told.firstUs != NEVER);
    }

    boolean isAckAwaited() {
        return outcomes.values().stream().anyMatch(told -> told.prompt);
    }

    /** When the first copy of its newest outcome went. */
    long firstToldUs() {
        return firstToldUs;
    }

    /** Whether all that it lacks is a "logged", for which it is not listening by itself. */
    boolean onlyLogsToASleeper() {
        return !hasOutcome && sleeps > 0;
    }

    boolean isOfCrowd() {
        return inCrowd;
    }

    /** Whether it has a {@code safety} commit that need not take turns with a crowd's. */
    boolean isForSafety() {
        return forSafety;
    }

    boolean hasOutcome() {
        return hasOutcome;
    }

    double missed() {
        return missed;
    }

    boolean wantsCall(long nowUs) {
        return peer.hearsCalls() && sleeps > callsUntil() && !waitsForOutcome() && nowUs >= callableUs(nowUs);
    }

    /** When a copy is worth a frame of its own. */
    long dueUs(long nowUs, boolean farVotesAwaited) {
        if (rests) {
            return nowUs;
        }
        if (!isWanted() || waitsForOutcome()) {
            return NEVER;
        }
        if (!peer.hearsCalls() && missed == 0) {
            return peer.nextListensUs(Math.max(nowUs, toldUs + peer.windows().spacingUs(toldUs)));
        }
        if (peer.hearsCalls() && sleeps > (mustCallFirst() ? callsUntil() : 0.4)) {
            return callableUs(nowUs) > nowUs ? callableUs(nowUs) : NEVER;
        }
        Tuning.Values knobs = contact.knobs();
        long reachableUs = contact.listensFromUs() - contact.leadUs();
        if (missed <= enough() / 2) {
            return NEVER;
        }
        if (ofCrowd
                || (forSafety && contact.channel.isSwamped())
                || missed > (moves ? knobs.of(Knob.URGENT_MISS) : 0.6)) {
            return Math.max(reachableUs, toldUs + (ofCrowd ? 0 : knobs.us(Knob.URGENT_GAP_MS)));
        }
        long gapUs = knobs.us(Knob.SPARE_GAP_MS) + (farVotesAwaited ? knobs.us(Knob.SPARE_YIELD_MS) : 0);
        long dueUs = Math.max(reachableUs, toldUs + gapUs);
        return Math.max(dueUs, Math.min(contact.channel.clearUs(), dueUs + SPARE_WAITS_US));
    }

    /** Whether a copy is worth its bytes in a frame that goes now. */
    boolean rides(long nowUs) {
        double worth = hasOutcome ? knob(Knob.RIDE_MISS) : Math.min(knob(Knob.LOGGED_MISS), 0.05);
        boolean callsGoOn = sleeps > callsUntil() && mustCallFirst();
        return missed > worth && !callsGoOn && contact.listensFromUs() <= nowUs + contact.leadUs();
    }

    /** A call that named it has ended. */
    void called(long endUs) {
        contact.receipt.called(endUs);
        if (sleeps > 0) {
            long awakeUs = endUs + RadioTiming.WAKING_US;
            boolean locked = hasOutcome || contact.awaitsOutcome();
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
            Told told = outcomes.get(part);
            if (told == null || !(told.blind || polls)) {
                continue;
            }
            told.prompt |= !ofCrowd && (isAwaited(part) || (sleeps > 0 && confirms(part)));
            Ack ack = polls ? Ack.NOW : !told.prompt ? Ack.LAZY : part.isSafety() && part.moves() ? Ack.SOON : Ack.NOW;
            owesLogged |= part.wasOffered() && !logged;
            if (ack == Ack.LAZY && !told.inFull && frame.addShortOutcome(peer, part, owesLogged && !logged)) {
                logged |= owesLogged;
            } else if (!frame.addOutcome(peer, part, ack)) {
                return packed;
            }
            packed = true;
            told.firstUs = Math.min(told.firstUs, nowUs);
            firstToldUs = Math.max(firstToldUs, told.firstUs);
            part.sent(missed + sleeps > 0.99, nowUs);
        }
        packed |= owesLogged && !logged && frame.add(peer, peer.logged());
        if (packed && lacksFloor) {
            // It has missed a number altogether, and until it knows that, its frames have no short form.
            frame.add(peer, new Downlink.Floor(peer.address(), peer.floor()));
        }
        if (rests && !asked && frame.add(peer, new Downlink.Rest(peer.address()))) {
            contact.listens(nowUs, LONG_AGO);
            packed = true;
        }
        rests = false;
        return packed;
    }

    /** What was packed has been handed to the radio. */
    void sent(long nowUs, boolean ownFrame) {
        double delivery = delivery();
        missed *= 1 - delivery;
        contact.receipt.told(delivery);
        sleeps *= peer.hearsCalls() ? 1 : 1 - delivery * Asking.HITS_WINDOW;
        toldUs = ownFrame || toldUs == LONG_AGO || isWanted()
                ? nowUs + contact.channel.timing().hopUs(0)
                : toldUs;
        repeatsReport = false;
    }

    void heard(List<Uplink> items, boolean reportsOffer, long nowUs) {
        boolean asks = false;
        boolean fresh = false;
        boolean reports = false;
        for (Uplink item : items) {
            if (item instanceof Uplink.Sample sample) {
                reports = true;
                fresh |= sample.number() > peer.newestSample();
            } else if (item instanceof Uplink.Vote vote && vote.answer().holdsLock()) {
                Part part = peer.part(vote.number());
                asks |= lacks(part, nowUs);
                rests |= part != null
                        && part.stage() == Part.Stage.VOTED
                        && (part.isOfCrowd()
                                || contact.channel.isBacklogged()
                                || nowUs - part.sinceUs() > RESTS_AFTER_US);
            } else if (item instanceof Uplink.Over over) {
                asks |= lacks(peer.part(over.through() + 1), nowUs);
                lacksFloor = over.through() + 1 < peer.floor();
            }
        }
        rests &= peer.hearsCalls() && contact.listensUntilUs() > nowUs;
        contact.receipt.heard(reportsOffer, fresh, nowUs);
        repeatsReport = reports && !fresh && contact.listensFromUs() <= nowUs;
        logs &= reports;
        if (asks || sleeps > 0 || (missed == 0 && toldUs != LONG_AGO)) {
            boolean owed = asks || sleeps > 0;
            missed = 0;
            sleeps = 0;
            toldUs = LONG_AGO;
            if (owed) {
                begin(true, nowUs);
            }
        }
    }

    /** Whether a frame that shows this part still locked left the device after its outcome should have come. */
    private boolean lacks(@Nullable Part part, long nowUs) {
        Told told = part == null ? null : outcomes.get(part);
        long crossingUs = 2 * (contact.leadUs() + contact.hops() * contact.channel.queueUs())
                + contact.channel.timing().hopUs(0)
                + MARGIN_US;
        if (told == null || (told.blind && (told.firstUs == NEVER || nowUs < told.firstUs + crossingUs))) {
            return false;
        }
        told.blind = true;
        told.inFull = true;
        told.firstUs = NEVER;
        told.pollUs = NEVER;
        return true;
    }

    private void begin(boolean mayCall, long nowUs) {
        boolean listens = nowUs + contact.leadUs() <= contact.listensUntilUs();
        if (!listens && !mayCall) {
            // No vote of it was heard, so it is most likely not locked, or still listens after one that was lost.
            contact.listens(nowUs, contact.asking.chase().listensUntilUs());
            listens = nowUs < contact.listensUntilUs();
        }
        missed = listens ? 1 : 0;
        sleeps = listens || (!mayCall && peer.hearsCalls()) ? sleeps : 1;
        toldUs = LONG_AGO;
    }

    private void survey() {
        moves = false;
        forSafety = false;
        unwanted = false;
        hasOutcome = false;
        inCrowd = false;
        ofCrowd = false;
        pollsUs = NEVER;
        for (Part part : peer.parts()) {
            Told told = outcomes.get(part);
            if (told != null && told.blind) {
                hasOutcome = true;
                moves |= part.moves();
                forSafety |= part.moves() && part.isSafety() && !part.isOfCrowd();
                unwanted |= part.isUnwantedReady();
                inCrowd |= part.isOfCrowd();
                ofCrowd |= part.moves() && part.isOfCrowd() && contact.briefer.isInCrowd();
            } else if (told != null) {
                pollsUs = Math.min(pollsUs, told.pollUs);
            }
        }
    }

    /** Ends the blind copies. A release is done with, and a commit waits for its acknowledgement. */
    private void settle() {
        missed = 0;
        sleeps = 0;
        logs = false;
        if (!hasOutcome && !peer.silence().isSilent()) {
            return;
        }
        for (Part part : new ArrayList<>(peer.parts())) {
            Told told = outcomes.get(part);
            if (told != null && told.blind) {
                told.blind = false;
                long waitsUs = told.prompt ? SOON_POLL_US : contact.brief().ackMs() * 1_000L + SOON_POLL_US;
                told.pollUs = told.firstUs == NEVER ? LONG_AGO : told.firstUs + waitsUs;
            }
            if (told != null && (!told.prompt || peer.silence().isSilent())) {
                peer.released(part);
            }
        }
        outcomes.keySet().removeIf(part -> peer.part(part.number()) != part);
        survey();
    }

    private boolean isWanted() {
        return (hasOutcome || logs) && (missed > enough() || sleeps > callsUntil());
    }

    /** A reporter has taken a call for its receipt, so "logged" can wait for its outcome's frame. */
    private boolean waitsForOutcome() {
        return !hasOutcome && peer.hearsCalls() && !repeatsReport && contact.awaitsOutcome();
    }

    /** A sleeper asks only after seconds, so it confirms its outcome, unless the channel has no room for that. */
    private boolean confirms(Part part) {
        return peer.hearsCalls() && !part.isOfCrowd() && !contact.channel.isBacklogged();
    }

    private boolean mustCallFirst() {
        return contact.brief().answersCalls()
                && contact.brief().callMs() * 1_000L
                        < 4 * contact.channel.timing().callUs();
    }

    /** Among a crowd, some path is worse than it has seemed so far. */
    private double delivery() {
        return ofCrowd ? peer.path().worstDelivery() : contact.delivery();
    }

    private double enough() {
        if (ofCrowd) {
            return CROWD_MISS;
        }
        return knob(moves || unwanted ? Knob.SPARE_MISS : hasOutcome ? Knob.READER_MISS : Knob.LOGGED_MISS);
    }

    private double callsUntil() {
        return ofCrowd ? CROWD_MISS : Math.max(enough(), moves ? 0.02 : inCrowd ? 0.45 : 0.25);
    }

    private long callableUs(long nowUs) {
        return Math.max(
                contact.asking.heat().worthACallUs(nowUs), peer.silence().nextTryUs());
    }

    private double knob(Knob knob) {
        return contact.knobs().of(knob);
    }

    private static boolean isAwaited(Part part) {
        return part.stage() == Part.Stage.COMMITTING && (part.effort().getAwaited() || part.isSafety());
    }
}
