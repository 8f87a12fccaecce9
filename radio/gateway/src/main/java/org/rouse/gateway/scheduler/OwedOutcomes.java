package org.rouse.gateway.scheduler;

import static java.util.Objects.requireNonNull;
import static org.rouse.gateway.scheduler.Contact.LONG_AGO;
import static org.rouse.gateway.scheduler.Contact.NEVER;

import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.OutgoingFrame;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink.Ack;

/**
 * How far each of one device's outcomes has got. {@link OutcomeSender} says when the copies go.
 *
 * <pre>
 * blind --told often enough--> a release is gone, and a commit waits --its acknowledgement is overdue--> polled for
 * any --the device shows that it is still locked--> blind, and told in full
 * </pre>
 */
final class OwedOutcomes {
    private static final long SOON_POLL_US = 200_000;

    /** A device that listens for its outcome asks sooner than this, so a later sign of its lock may be a frame that was held up. */
    private static final long ASKS_WITHIN_US = 500_000;

    private static final class Told implements Part.Notes {
        boolean blind = true;
        boolean inFull;
        boolean prompt;

        /** As a {@link PromptAck}, which is polled for while the copies still go. */
        boolean hurried;

        long firstUs = NEVER;
        long pollUs = NEVER;

        /** When the very first copy went, and whether the device may have acted on that though it has since seemed locked. */
        long earliestUs = NEVER;

        boolean mayHaveActed;
    }

    /** What new outcomes ask of the radio, from least to most. */
    enum News {
        NONE,
        /** Copies, for a device that may be listening. */
        COPIES,
        /** The same, where nothing is known of its listening. */
        COPIES_ON_CHANCE,
        /** A sleeper must be called. */
        CALL
    }

    /** What the outcomes that are being told blindly have among them, as of the last {@link #survey}. */
    boolean any;

    boolean moves;
    boolean wantsPromptAck;
    boolean forSafety;
    boolean unwanted;
    boolean inCrowd;
    boolean movesCrowd;
    long movesSinceUs;

    /** Whether all of the last that there were belong to transactions with few devices. */
    boolean ofFew;

    /** When an acknowledgement is overdue. */
    long pollsUs = NEVER;

    /** When the first copy of the newest outcome went. */
    long firstToldUs = LONG_AGO;

    private final Contact contact;
    private final HurryRation hurryRation = new HurryRation();
    private final Peer peer;

    /** Whether the parts may differ from what the last {@link #survey} found. */
    private boolean stale;

    OwedOutcomes(Contact contact) {
        this.contact = contact;
        this.peer = contact.peer;
    }

    void changed() {
        stale = true;
    }

    /** Catches up with the books. */
    News takeNews(long nowUs) {
        if (!stale) {
            return News.NONE;
        }
        News most = News.NONE;
        for (Part part : peer.parts()) {

            if (part.isOutcome() && !has(part)) {
                Told told = new Told();
                part.setNotes(told);
                if (!Contact.isWide(part.effort())) {
                    part.setOfCrowd(false);
                }
                told.hurried = PromptAck.isWanted(contact, part) && hurryRation.admits(contact, part, nowUs);
                if (part.moves() && part.isOfCrowd() && !contact.briefer.isInCrowd()) {
                    // They have no group, and blind calls by name would take far longer than their acknowledgements.
                    told.blind = false;
                    told.prompt = true;
                    told.pollUs = nowUs;
                } else {
                    News news = isLikelyDone(part) ? News.COPIES_ON_CHANCE : part.hasVoted() ? News.CALL : News.COPIES;
                    most = news.compareTo(most) > 0 ? news : most;
                }
            }
        }

        return most;
    }

    boolean haveAllGoneOut() {
        return !peer.hasPart(part -> part.notes() instanceof Told told && told.firstUs == NEVER);
    }

    boolean isAckAwaited() {
        return peer.hasPart(part -> part.notes() instanceof Told told && told.prompt);
    }

    boolean isAckHurried() {
        return peer.hasPart(part -> part.notes() instanceof Told told && told.hurried);
    }

    /** Whether its commit is acknowledged at once, and repeated until it is. Where losses come in bursts, blind copies would share one fate. */
    boolean isPressed() {
        return (contact.channel.isInBursts() || wantsPromptAck)
                && moves
                && !inCrowd
                && peer.hearsCalls()
                && contact.channel.timing().contention() == 0
                && !contact.channel.isSwamped();
    }

    boolean isBlind(Part part) {
        Told told = told(part);
        return told != null && told.blind;
    }

    boolean has(Part part) {
        return told(part) != null;
    }

    /** How an outcome went into a frame. */
    enum Packed {
        NO_ROOM,
        IN_FULL,
        SHORT
    }

    /** A short outcome can say "logged" too. */
    Packed pack(OutgoingFrame frame, Part part, boolean polls, boolean mayBeAsleep, boolean logs, long nowUs) {
        Told told = requireNonNull(told(part));
        told.prompt |= !movesCrowd && (isAwaited(part) || (mayBeAsleep && confirms(part)));
        told.prompt |= part.moves() && isPressed();
        Ack ack = polls || told.hurried
                ? Ack.NOW
                : !told.prompt ? Ack.LAZY : part.isSafety() && part.moves() ? Ack.SOON : Ack.NOW;
        boolean isShort = ack == Ack.LAZY && !told.inFull && frame.addShortOutcome(peer, part, logs);
        if (!isShort && !frame.addOutcome(peer, part, ack)) {
            return Packed.NO_ROOM;
        }
        stale |= told.hurried && told.firstUs == NEVER;
        told.firstUs = Math.min(told.firstUs, nowUs);
        told.earliestUs = Math.min(told.earliestUs, nowUs);
        firstToldUs = Math.max(firstToldUs, told.firstUs);
        return isShort ? Packed.SHORT : Packed.IN_FULL;
    }

    /** A frame shows this part still locked. True if it left the device after the outcome should have come. */
    boolean isLacking(@Nullable Part part, long nowUs) {
        Told told = part == null ? null : told(part);
        long crossingUs = 2 * (contact.leadUs() + peer.path().queuesUs())
                + contact.channel.timing().hopUs(0)
                + peer.path().linkUs()
                + Contact.MARGIN_US;
        if (told == null || (told.blind && (told.firstUs == NEVER || nowUs < told.firstUs + crossingUs))) {
            return false;
        }
        told.mayHaveActed |= told.earliestUs < nowUs - ASKS_WITHIN_US;
        told.blind = true;
        told.inFull = true;
        told.firstUs = NEVER;
        told.pollUs = NEVER;
        return true;
    }

    void survey() {
        if (!stale) {
            return;
        }
        stale = false;
        any = false;
        moves = false;
        wantsPromptAck = false;
        forSafety = false;
        unwanted = false;
        inCrowd = false;
        movesCrowd = false;
        pollsUs = NEVER;
        for (Part part : peer.parts()) {
            Told told = told(part);
            if (told != null && told.blind) {
                ofFew = (ofFew || !any) && isOfFew(part);
                any = true;
                movesSinceUs = !moves && part.moves() ? part.knownUs() : movesSinceUs;
                moves |= part.moves();
                forSafety |= part.moves() && part.isSafety() && !part.isOfCrowd();
                wantsPromptAck |= told.hurried;
                pollsUs = Math.min(pollsUs, promptPollUs(told));
                unwanted |= part.isUnwantedReady();
                inCrowd |= part.isOfCrowd();
                movesCrowd |= part.moves() && part.isOfCrowd() && contact.briefer.isInCrowd();
            } else if (told != null) {
                pollsUs = Math.min(pollsUs, told.pollUs);
            }
        }
    }

    /** Ends the blind copies. */
    void settle() {
        if (!any && !peer.retryBackoff().isSilent()) {
            return;
        }
        for (Part part : peer.parts()) {
            Told told = told(part);
            if (told != null && told.blind) {
                told.blind = false;
                long waitsUs = SOON_POLL_US
                        + 1_000L
                                * (told.prompt
                                        ? 0
                                        : isLikelyDone(part)
                                                ? Brief.NONE.ackMs()
                                                : contact.brief().ackMs());
                long fromUs = told.firstUs != NEVER ? told.firstUs : isLikelyDone(part) ? part.knownUs() : LONG_AGO;
                // Early polls would crowd a channel that is full, or on which frames can collide.
                boolean hasRoom = !part.isOfCrowd()
                        && contact.channel.timing().contention() == 0
                        && !contact.channel.losesToCollisions();
                told.pollUs = (told.mayHaveActed && !told.prompt && hasRoom ? told.earliestUs : fromUs) + waitsUs;
                told.pollUs = Math.min(told.pollUs, promptPollUs(told));
            }
            if (told != null && (!told.prompt || peer.retryBackoff().isSilent())) {
                peer.released(part);
            }
        }
        changed();
        survey();
    }

    private long promptPollUs(Told told) {
        return told.hurried && told.firstUs != NEVER && peer.hearsCalls()
                ? told.firstUs + PromptAck.overdueAfterUs(contact)
                : NEVER;
    }

    private static @Nullable Told told(Part part) {
        return (Told) part.notes();
    }

    /** A call would find the device unlocked and draw a vote. If it does lack the commit, it listens, or soon asks. */
    private boolean isLikelyDone(Part part) {
        return part.isInherited() && peer.hearsCalls() && !isAwaited(part) && !Contact.isWide(part.effort());
    }

    /** A sleeper asks only after seconds, so it confirms its outcome, unless the channel has no room for that. */
    private boolean confirms(Part part) {
        return peer.hearsCalls() && !part.isOfCrowd() && !contact.channel.isBacklogged();
    }

    private static boolean isOfFew(Part part) {
        return !part.isOfCrowd() && !Contact.isWide(part.effort()) && !part.isUnwantedReady();
    }

    private static boolean isAwaited(Part part) {
        return part.stage() == Part.Stage.COMMITTING && (part.effort().getAwaited() || part.isSafety());
    }
}
