package org.rouse.gateway.scheduler;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.messages.proto.Effort;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/** How often a device is used, and what follows from that and from the cell's load for how it should use its radio. */
final class Habits {
    static final int QUICK_ASKS = 3;

    /** A transaction of this many devices takes so long that they sleep between their votes and its outcome. */
    private static final int WIDE = 24;
    /** Long enough to be asked again if the vote is lost, or to hear an outcome that the vote has settled. */
    private static final int BRIEFLY_MS = 30;

    private static final int LISTEN_MS = 60;
    private static final int LISTEN_A_HOP_MS = 40;
    private static final double LISTEN_BY_LOAD = 2;

    private static final double RATE_MEMORY_US = 1_000_000;
    /** At this many parts a second a device would hardly sleep, so it is served in turns. */
    private static final double HOT_PARTS_A_SECOND = 12;

    private static final long BETWEEN_TURNS_US = 150_000;

    private static final long USED_OFTEN_US = 30_000_000;
    private static final int STAYS_ATTENTIVE_MS = 40_000;

    private static final long AWAITS_LOGGED_US = 500_000;
    private static final long CLOCK_TOLD_EVERY_US = 600_000_000;
    private static final int PATH_TOLD_TIMES = 4;
    /** Below this load for each hop past the first, reports go twice. */
    private static final double TWICE_BELOW_LOAD_A_HOP = 0.2;

    private static final double TWICE_LOSS = 0.15;
    private static final double TWICE_LOSS_A_LOAD = 0.8;
    private static final double HYSTERESIS = 1.3;

    private double recentParts;
    private long preparedUs = Long.MIN_VALUE / 2;
    private long preparedBeforeUs = Long.MIN_VALUE / 2;
    private long votedUs;
    private Downlink.@Nullable Path told;
    private boolean servesWide;
    private boolean invited;
    private boolean answersCalls;
    private int timesTold;
    private long clockToldUs = Long.MIN_VALUE / 2;
    private long awaitsLoggedUntilUs;

    static boolean isWide(Effort effort) {
        return effort.getWidth() >= WIDE;
    }

    void prepared(long nowUs) {
        recentParts = decayed(nowUs) + 1;
        preparedBeforeUs = preparedUs;
        preparedUs = nowUs;
    }

    /** It takes part in this transaction. */
    void serves(Effort effort) {
        servesWide = isWide(effort);
    }

    boolean servesWide() {
        return servesWide;
    }

    /** Whether it has been invited to take a wake call for its prepare. */
    boolean answersCalls() {
        return answersCalls;
    }

    void voted(long nowUs) {
        votedUs = nowUs;
    }

    boolean isHot(long nowUs) {
        double hotParts = HOT_PARTS_A_SECOND * RATE_MEMORY_US / 1e6;
        return recentParts > hotParts && decayed(nowUs) > hotParts;
    }

    /** When a new part may be asked: now, unless the device is hot and has just had a turn. */
    long nextTurnUs(long nowUs) {
        return isHot(nowUs) ? Math.max(nowUs, votedUs + BETWEEN_TURNS_US) : nowUs;
    }

    /** When a sleeping device should be woken for this outcome alone. A hot one will hear it in its next turn. */
    long worthACallUs(Part part, long nowUs) {
        return isHot(nowUs) ? Math.max(part.sinceUs(), part.sentUs()) + 2 * BETWEEN_TURNS_US : nowUs;
    }

    Hints hints(Peer peer, Part part, double load, int asking, long nowUs) {
        int hops = peer.path().hops();
        boolean twice = !isWide(part.effort()) && (1 - peer.path().delivery()) / Math.max(1, asking) > TWICE_LOSS + TWICE_LOSS_A_LOAD * load;
        int listenMs = isWide(part.effort()) || isHot(nowUs)
                ? BRIEFLY_MS
                : (int) ((LISTEN_MS + LISTEN_A_HOP_MS * hops) * (1 + LISTEN_BY_LOAD * load));
        return new Hints(part.isSafety(), false, twice ? 2 : 1, 0, listenMs);
    }

    /** Keeps a device that hears no calls within reach, if it is in steady use. The device watches its own battery. */
    Optional<Downlink> attention(Peer peer, long nowUs) {
        boolean runsOut = peer.windows().attentiveForUs(nowUs) < STAYS_ATTENTIVE_MS * 750L;
        return !peer.hearsCalls() && runsOut && nowUs - preparedBeforeUs < USED_OFTEN_US
                ? Optional.of(peer.attend(STAYS_ATTENTIVE_MS))
                : Optional.empty();
    }

    void sampled(Uplink.Sample sample) {
        if (sample.kind() == Uplink.Sample.Kind.BOOT) {
            timesTold = 0;
        }
    }

    void heard(boolean reports, long nowUs) {
        awaitsLoggedUntilUs = reports ? nowUs + AWAITS_LOGGED_US : 0;
    }

    /** Its newest frame had samples, so it may have missed every "logged" so far. */
    boolean awaitsLogged(long nowUs) {
        return nowUs < awaitsLoggedUntilUs;
    }

    /** What the device should know of its path, unless it has been told often enough. */
    Optional<Downlink> advice(Peer peer, double load, long nowUs) {
        int hops = peer.path().hops();
        boolean setsRulesOff = recentParts > 0 || peer.spec().getGroupsCount() > 0;
        double slack = told != null && told.reportCopies() > 1 ? HYSTERESIS : 1;
        int copies = setsRulesOff && load < TWICE_BELOW_LOAD_A_HOP * (hops - 1) * slack ? 2 : 1;
        // An offer is a vote with no hints, and would keep its device awake through all of a wide transaction.
        boolean invites = setsRulesOff && !servesWide;
        boolean clockIsOld = invites && nowUs - clockToldUs > CLOCK_TOLD_EVERY_US;
        if (told == null || told.hops() != hops || told.reportCopies() != copies || clockIsOld || invites != invited) {
            invited = invites;
            answersCalls = invites && peer.hearsCalls() && peer.spec().getWidestRule() < WIDE;
            clockToldUs = invites ? nowUs : clockToldUs;
            int lossPercent = (int) (100 * (1 - peer.path().delivery()));
            told = new Downlink.Path(peer.address(), hops, lossPercent, copies, QUICK_ASKS);
            timesTold = 0;
        }
        if (timesTold == PATH_TOLD_TIMES) {
            return Optional.empty();
        }
        timesTold++;
        int clock = invites ? OfferClock.at(nowUs) + 1 : 0;
        return Optional.of(new Downlink.Path(told.device(), hops, told.lossPercent(), copies, QUICK_ASKS, clock, answersCalls));
    }

    private double decayed(long nowUs) {
        return recentParts * StrictMath.exp((double) (preparedUs - nowUs) / RATE_MEMORY_US);
    }
}
