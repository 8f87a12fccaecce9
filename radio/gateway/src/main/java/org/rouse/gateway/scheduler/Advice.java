package org.rouse.gateway.scheduler;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Peer;
import org.rouse.wire.Downlink;
import org.rouse.wire.OfferClock;

/**
 * What a device is told of its path, and whether it is invited to vote unasked. Advice rides on frames that go anyway and
 * is never acknowledged, so it is told a few times after each change.
 */
final class Advice {
    private static final long CLOCK_TOLD_EVERY_US = 600_000_000;
    private static final int TOLD_TIMES = 4;
    private static final int UNHEARD_TRIES = 12;
    /** Below this load for each hop past the first, reports go twice. */
    private static final double TWICE_BELOW_LOAD_A_HOP = 0.22;
    /** Below this, the longest paths send them three times, and repeat them in pairs. */
    private static final double THRICE_BELOW_LOAD = 0.08;

    /** On a fuller channel votes must wait their turn, which only a prepare can make them do. */
    private static final double ANSWERS_CALLS_BELOW_LOAD = 0.55;

    private static final double HYSTERESIS = 1.3;

    private final Peer peer;
    private final Habits habits;
    private Downlink.@Nullable Path told;
    private int timesTold;
    private long clockToldUs = Long.MIN_VALUE / 2;

    Advice(Peer peer, Habits habits) {
        this.peer = peer;
        this.habits = habits;
    }

    /** Whether the device has been invited to take a wake call for its prepare. */
    boolean answersCalls() {
        return told != null && told.answersCalls();
    }

    /** A boot ends a device's invitations. */
    void booted() {
        timesTold = 0;
    }

    /** An offer shows that the device has missed the end of its invitation, if that was told. */
    void offered() {
        timesTold = told != null && told.clock() == 0 ? 0 : timesTold;
    }

    /** What to add to a frame for the device, unless it has been told often enough. */
    Optional<Downlink> next(double load, long nowUs) {
        Downlink.Path path = path(load, nowUs);
        boolean clockIsOld = path.clock() != 0 && nowUs - clockToldUs > CLOCK_TOLD_EVERY_US;
        if (told == null || clockIsOld || differs(told, path)) {
            clockToldUs = nowUs;
            told = path;
            timesTold = 0;
        }
        if (timesTold >= TOLD_TIMES && !isUnheard()) {
            return Optional.empty();
        }
        timesTold = Math.min(TOLD_TIMES, timesTold + 1);
        return Optional.of(path);
    }

    private Downlink.Path path(double load, long nowUs) {
        int hops = peer.path().hops();
        boolean inRules = habits.hasBeenPrepared()
                || peer.spec().getGroupsCount() > 0
                || peer.spec().getWidestRule() > 0;
        boolean twice =
                inRules && isBelow(load, TWICE_BELOW_LOAD_A_HOP * (hops - 1), told != null && told.reportCopies() > 1);
        boolean idle = isBelow(load, THRICE_BELOW_LOAD, told != null && told.reportCopies() > 2);
        int copies = !twice ? 1 : idle && hops > 2 ? 3 : 2;
        // An offer is a vote with no hints, and would keep its device awake through all of a wide transaction.
        boolean offers = inRules && !habits.servesWide();
        boolean answers = offers
                && peer.hearsCalls()
                && !isUnheard()
                && peer.spec().getWidestRule() < Habits.WIDE
                && isBelow(load, ANSWERS_CALLS_BELOW_LOAD, told == null || answersCalls());
        // It changes with every frame, and each change would cost the device a write to its flash.
        int lossPercent = told != null && told.hops() == hops
                ? told.lossPercent()
                : (int) (100 * (1 - peer.path().delivery()));
        int clock = offers ? OfferClock.at(peer.offerTimeUs(nowUs)) + 1 : 0;
        return new Downlink.Path(peer.address(), hops, lossPercent, copies, Habits.QUICK_ASKS, clock, answers);
    }

    /** If it hears and is not heard, each call would leave it locked under a number that nobody knows to release. */
    private boolean isUnheard() {
        return peer.hearsCalls() && peer.silence().tries() >= UNHEARD_TRIES;
    }

    private static boolean isBelow(double load, double limit, boolean was) {
        return load < limit * (was ? HYSTERESIS : 1);
    }

    private static boolean differs(Downlink.Path one, Downlink.Path other) {
        return one.hops() != other.hops()
                || one.reportCopies() != other.reportCopies()
                || one.answersCalls() != other.answersCalls()
                || (one.clock() == 0) != (other.clock() == 0);
    }
}
