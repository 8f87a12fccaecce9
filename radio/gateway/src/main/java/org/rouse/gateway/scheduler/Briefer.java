package org.rouse.gateway.scheduler;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.messages.proto.PointSpec;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.WakeAddress;

/**
 * Works out one device's {@link Brief}, and tells it. A brief rides on frames that go anyway and is never acknowledged, so
 * it is told until it has very probably been heard. A device that has none says so.
 */
final class Briefer {
    private static final long CLOCK_TOLD_EVERY_US = 600_000_000;
    private static final double TOLD_UNTIL_MISS = 0.03;

    /** Timing alone is told again after this long, or a tenth of it if the load has changed much , and less surely. */
    private static final long RETIMED_EVERY_US = 60_000_000;

    private static final double MUCH_LOAD = 0.3;
    private static final double RETIMED_UNTIL_MISS = 0.25;

    private static final int ASKED_IN_A_ROW = 3;

    /** An acknowledgement waits long for a ride only where airtime is worth saving. */
    private static final double LAZY_ABOVE_LOAD = 0.15;

    private static final int LAZY_ACK_MS = 3_600;

    /** Sooner, a crowd's acknowledgements would hold up the copies of its commit. Later, its polls would have no time. */
    private static final int CROWD_ACK_MS = 2_400;

    private static final int QUIET_ACK_MS = 1_400;
    private static final int EARLIEST_ACK_MS = 700;
    private static final int SHOWN_WITHIN_MS = 5_000;
    private static final int A_POLL_MS = 50;
    private static final int POLLS_QUEUE_MS = 500;
    private static final double LOG_OF_ALL_POLLS_LOST = StrictMath.log(1e-5);

    /** An actuator of a wide rule listens while other cells vote; one of a crowd, from its call until its commit. */
    private static final int WIDE_LISTEN_MS = 600;

    private static final int CROWD_CALLED_MS = 2_500;

    /** A crowd's calls go on for about this long after the first of them has its commit. */
    private static final int CROWD_CALLS_MS = 250;

    private static final int TURNS_IN_A_ROOM = 6;
    private static final int SPACING_MS = 10;
    private static final double CHATTY_SAMPLES = 9;

    /** From a vote's arrival until its outcome can be back, at the least. A longer nap misses the first copy. */
    private static final long DECIDING_US = 500;

    /** The same for a sample and its "logged", with time for a queue. */
    private static final long LOGGING_US = 14_500;

    private static final long SLOW_LOG_US = 80_000;

    private final Peer peer;
    private final Channel channel;
    private final Groups.Membership groups;
    private @Nullable Brief told;
    private boolean unbriefed;
    private final UsageRate samples = new UsageRate();
    private boolean chatty;
    private boolean first = true;
    private boolean hasBeenAsked;
    private int askedInARow;
    private double missed;
    private double toldLoad;
    private long toldUs = Contact.LONG_AGO;

    Briefer(Peer peer, Channel channel, Groups.Membership groups) {
        this.peer = peer;
        this.channel = channel;
        this.groups = groups;
    }

    /** What the device most likely goes by. */
    Brief inForce() {
        return told == null || unbriefed ? Brief.NONE : told;
    }

    void heard(boolean saysUnbriefed) {
        unbriefed = saysUnbriefed;
        first |= saysUnbriefed;
        missed = saysUnbriefed ? 1 : missed;
    }

    /** An offer has come. If it was told to spare itself those, it has missed that. */
    void offered(long nowUs) {
        missed = peer.offerWaste().isTooMuch(nowUs) ? 1 : missed;
    }

    /** It is quiet, and far ahead of its allowance. If it was told to report promptly all the same, it may have missed that. */
    void seemsToSave() {
        missed = inForce().urgent() ? 1 : missed;
    }

    /** A wanted vote has come. One that keeps waiting to be asked has most likely missed its invitation. */
    void voted(boolean unasked) {
        askedInARow = unasked || !inForce().answersCalls() ? 0 : askedInARow + 1;
        if (askedInARow == ASKED_IN_A_ROW) {
            askedInARow = 0;
            missed = Math.max(missed, TOLD_UNTIL_MISS / RETIMED_UNTIL_MISS);
        }
    }

    /** Whether the device may have had no brief from this gateway before. */
    boolean isFirst() {
        return first;
    }

    /** A new sample has come. A device that has very many is told to send them in batches. */
    void sampled(long nowUs) {
        samples.used(nowUs);
        chatty = samples.exceeds(chatty ? CHATTY_SAMPLES / 4 : CHATTY_SAMPLES, nowUs);
    }

    /** Whether one address wakes it with all of a crowd. */
    boolean isInCrowd() {
        return groups.isInCrowd();
    }

    /** How long one call takes. */
    int callMs() {
        return ms((double) channel.timing().callUs());
    }

    void asked() {
        hasBeenAsked = true;
    }

    /** What to add to a frame for the device, unless it has been told often enough. */
    Optional<Downlink> next(boolean mayRetime, long nowUs) {
        Brief wanted = wanted(nowUs);
        missed = peer.takeOwedClock() ? 1 : missed;
        long sinceUs = nowUs - toldUs;
        boolean matters = told == null
                || invitesOtherwise(told, wanted)
                || ((wanted.offers() || wanted.answersCalls()) && sinceUs > CLOCK_TOLD_EVERY_US);
        boolean due = mayRetime
                && wanted.offers()
                && !groups.isInCrowd()
                && sinceUs > RETIMED_EVERY_US / (Math.abs(channel.load() - toldLoad) > MUCH_LOAD ? 10 : 1);
        if (told == null || matters || (due && isTimedOtherwise(told, wanted))) {
            told = wanted;
            toldUs = nowUs;
            toldLoad = channel.load();
            missed = Math.max(missed, matters ? 1 : TOLD_UNTIL_MISS / RETIMED_UNTIL_MISS);
        }
        return missed > TOLD_UNTIL_MISS || isUnheard()
                ? Optional.of(new Downlink.Briefing(peer.address(), OfferClock.at(peer.offerTimeUs(nowUs)), told))
                : Optional.empty();
    }

    /** It has gone in a frame that the device heard with this chance. */
    void sent(double chance) {
        missed *= 1 - chance;
        unbriefed &= missed > 0.5;
        first &= missed > TOLD_UNTIL_MISS;
    }

    /** The fewest copies that are all lost with at most the knob's chance. */
    int copies(Tuning.Values knobs, TuningParameter miss) {
        double loss = (1 - peer.path().delivery())
                / (1
                        + (miss == TuningParameter.REPORT_MISS
                                        ? channel.timing().spread()
                                        : channel.timing().answerSpread())
                                / 2);
        int copies = 1;
        for (double lost = loss; lost > knobs.of(miss) && copies < Brief.MOST_COPIES; lost *= loss) {
            copies++;
        }
        return copies;
    }

    private Brief wanted(long nowUs) {
        Tuning.Values knobs = channel.usualKnobs(peer.path().hops());
        RadioTiming timing = channel.timing();
        int hops = peer.path().hops();
        boolean called = peer.hearsCalls();
        boolean inCrowd = called && groups.isInCrowd();
        boolean wide = called && peer.spec().getWidestRule() >= Contact.WIDE;
        boolean offers = (hasBeenAsked
                || peer.spec().getWidestRule() > 0
                || !groups.all().isEmpty());
        boolean wastes = peer.offerWaste().isTooMuch(nowUs);
        // With no offer it has no call for a receipt, and would listen for as long as a slow log takes. So it naps,
        // after one copy.
        long slowLogUs = wastes && peer.offerWaste().lastHeldUs() > SLOW_LOG_US
                ? peer.offerWaste().lastHeldUs()
                : 0;
        long roundTripUs = 2 * peer.path().leadUs() + DECIDING_US;
        double callsUs = knobs.us(TuningParameter.RECEIPT_MS)
                + timing.spread() * hops * timing.hopUs(0)
                + Math.max(0, hops - 3) * 2.0 * timing.hopUs(0)
                + timing.slowerCallUs();
        double framesUs = (double) (roundTripUs + LOGGING_US + timing.jitterUs() * hops);
        boolean reserved = timing.isFragile() || ((inCrowd || wide) && timing.contention() > 0);
        double listenMs =
                knobs.of(TuningParameter.LISTEN_A_HOP_MS) * (1 + (inCrowd ? 0 : 1.5 * timing.answerSpread())) * hops
                        + timing.slowerCallUs() * (2.0 + hops) / 1_000;
        int listensMs = wide && !inCrowd && peer.has(PointSpec.Role.ACTUATOR) ? WIDE_LISTEN_MS : (int) listenMs;
        return new Brief(
                hops,
                offers && !wastes && !inCrowd && !(chatty && !peer.has(PointSpec.Role.EVENT)),
                offers && called && !isUnheard() && slowLogUs == 0,
                inCrowd || wide || knobs.of(TuningParameter.REPEATS_AT_CALLS) > 0.5,
                offers && !chatty && slowLogUs == 0
                        ? Math.min(reserved ? 2 : Brief.MOST_COPIES, copies(knobs, TuningParameter.REPORT_MISS))
                        : 1,
                inCrowd || reserved ? 1 : copies(knobs, TuningParameter.VOTE_MISS),
                wide || inCrowd ? 0 : (int) Math.max(1, Math.round(knobs.of(TuningParameter.ASKS))),
                ms(reserved ? reservedTurnUs() : turnInRoomUs(knobs)),
                ms((knobs.us(TuningParameter.COPY_GAP_MS) + timing.spread() * timing.hopUs(0)) * (hops - 1)),
                ms((double) (roundTripUs + slowLogUs)),
                ms(chatty ? 3 * framesUs : offers && !wastes && called && !inCrowd ? callsUs : framesUs + slowLogUs),
                inCrowd ? CROWD_CALLS_MS : callMs(),
                ms((double) knobs.us(TuningParameter.GUARD_MS)),
                called ? ms((double) (knobs.us(TuningParameter.MEET_MS) + timing.slowerCallUs())) : 0,
                listensMs,
                inCrowd ? CROWD_CALLED_MS : listensMs,
                chatty ? (int) (UsageRate.BETWEEN_TURNS_US / 2_000) * (hops + 1) : SPACING_MS,
                inCrowd
                        ? CROWD_ACK_MS
                        : Math.min(latestAckMs(), channel.load() > LAZY_ABOVE_LOAD ? LAZY_ACK_MS : QUIET_ACK_MS),
                peer.isUrgent() && (peer.has(PointSpec.Role.SENSOR) || peer.has(PointSpec.Role.EVENT)));
    }

    /** With reservations, a call needs only as many turns as fill the time until the next. */
    private double reservedTurnUs() {
        double turnUs = (double) channel.turnUs(peer.path());
        double turns = (double) (channel.timing().callUs() - RadioTiming.ADDRESS_US)
                / Math.max(1, turnUs - RadioTiming.ADDRESS_US);
        int spare = peer.spec().getWidestRule() >= Contact.WIDE ? 1 : 0;
        int place = groups.all().isEmpty() ? peer.address() : groups.place();
        return turnUs * (place % Math.max(1, Math.min(WakeAddress.MAX_IN_A_CALL, (int) Math.ceil(turns) + spare)));
    }

    /** A brief outlasts the jam in which it was made, so its turns are never further apart than a crossing. */
    private double turnInRoomUs(Tuning.Values knobs) {
        return knobs.of(TuningParameter.TURN_PATHS)
                * Math.min(1, channel.timing().answerSpread())
                * (double) peer.path().crossingUs()
                * (groups.place() % TURNS_IN_A_ROOM);
    }

    /** The poorer the path, the more polls must fit between a lost acknowledgement and the time by which its part is to show applied. */
    private int latestAckMs() {
        if (channel.timing().isFragile()) {
            // Polls are slow there, and few acknowledgements would find a ride.
            return QUIET_ACK_MS;
        }
        if (channel.timing().contention() > 0) {
            // Where frames can collide, one that need not have gone alone loses others.
            return LAZY_ACK_MS;
        }
        double answered = peer.path().delivery() * peer.path().delivery();
        double polls = LOG_OF_ALL_POLLS_LOST / StrictMath.log1p(-Math.min(answered, 0.99));
        return (int) Math.max(
                EARLIEST_ACK_MS,
                SHOWN_WITHIN_MS
                        - POLLS_QUEUE_MS
                        - (1 + polls) * (A_POLL_MS + channel.timing().slowerCallUs() / 1_000.0));
    }

    /** If it hears and is not heard, each call would leave it locked under a number that nobody knows to release. */
    private boolean isUnheard() {
        return peer.hearsCalls() && peer.retryBackoff().isSilent();
    }

    private static int ms(double us) {
        return (int) Math.round(us / 1_000);
    }

    private static boolean invitesOtherwise(Brief one, Brief other) {
        return one.hops() != other.hops()
                || one.offers() != other.offers()
                || one.answersCalls() != other.answersCalls()
                || one.asks() != other.asks()
                || one.urgent() != other.urgent()
                || one.spacingMs() != other.spacingMs();
    }

    private static boolean isTimedOtherwise(Brief one, Brief other) {
        return one.repeatsAtCalls() != other.repeatsAtCalls()
                || one.reportCopies() != other.reportCopies()
                || one.voteCopies() != other.voteCopies()
                || differ(one.turnMs(), other.turnMs())
                || differ(one.receiptMs(), other.receiptMs())
                || differ(one.listenMs(), other.listenMs())
                || differ(one.ackMs(), other.ackMs());
    }

    private static boolean differ(int oneMs, int otherMs) {
        return Math.abs(oneMs - otherMs) > 1 + Math.max(oneMs, otherMs) / 4;
    }
}
