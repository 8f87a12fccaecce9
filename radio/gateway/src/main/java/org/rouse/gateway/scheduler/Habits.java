package org.rouse.gateway.scheduler;

import java.util.Optional;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Peer;
import org.rouse.messages.proto.Effort;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;

/** How often a device is used, and what follows from that and from the cell's load for how it should use its radio. */
final class Habits {
    static final int QUICK_ASKS = 3;

    /** A transaction of this many devices takes so long that they sleep between their votes and its outcome. */
    static final int WIDE = 24;
    /** Long enough to be asked again if the vote is lost, or to hear an outcome that the vote has settled. */
    private static final int BRIEFLY_MS = 30;

    private static final int LISTEN_MS = 50;
    private static final int LISTEN_A_HOP_MS = 40;
    private static final double LISTEN_BY_LOAD = 2;

    private static final double RATE_MEMORY_US = 1_000_000;
    /** At this many parts a second a device would hardly sleep, so it is served in turns. */
    private static final double HOT_PARTS_A_SECOND = 12;

    private static final long BETWEEN_TURNS_US = 150_000;

    private static final long USED_OFTEN_US = 30_000_000;
    private static final int STAYS_ATTENTIVE_MS = 40_000;

    private static final long AWAITS_LOGGED_US = 500_000;

    /** A vote goes twice if its loss, shared among all that are awaited, is above this, and more under load. */
    private static final double TWICE_LOSS = 0.17;

    private static final double TWICE_LOSS_A_LOAD = 0.4;

    private double recentParts;
    private long preparedUs = Long.MIN_VALUE / 2;
    private long preparedBeforeUs = Long.MIN_VALUE / 2;
    private long votedUs;
    private boolean servesWide;
    private boolean servesSafety;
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
        servesSafety = effort.getUrgency() == Effort.Lane.SAFETY;
    }

    boolean servesSafety() {
        return servesSafety;
    }

    boolean servesWide() {
        return servesWide;
    }

    boolean hasBeenPrepared() {
        return recentParts > 0;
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
        boolean twice = !isWide(part.effort())
                && (1 - peer.path().delivery()) / Math.max(1, asking) > TWICE_LOSS + TWICE_LOSS_A_LOAD * load;
        int listenMs = isWide(part.effort()) || isHot(nowUs)
                ? BRIEFLY_MS
                : (int) ((LISTEN_MS + LISTEN_A_HOP_MS * hops) * (1 + LISTEN_BY_LOAD * load));
        return new Hints(part.isSafety(), twice ? 2 : 1, listenMs);
    }

    /** Keeps a device that hears no calls within reach, if it is in steady use. The device watches its own battery. */
    Optional<Downlink> attention(Peer peer, long nowUs) {
        boolean runsOut = peer.windows().attentiveForUs(nowUs) < STAYS_ATTENTIVE_MS * 750L;
        return !peer.hearsCalls() && runsOut && nowUs - preparedBeforeUs < USED_OFTEN_US
                ? Optional.of(peer.attend(STAYS_ATTENTIVE_MS))
                : Optional.empty();
    }

    void heard(boolean reports, long nowUs) {
        awaitsLoggedUntilUs = reports ? nowUs + AWAITS_LOGGED_US : 0;
    }

    /** Its newest frame had samples, so it may have missed every "logged" so far. */
    boolean awaitsLogged(long nowUs) {
        return nowUs < awaitsLoggedUntilUs;
    }

    private double decayed(long nowUs) {
        return recentParts * StrictMath.exp((double) (preparedUs - nowUs) / RATE_MEMORY_US);
    }
}
