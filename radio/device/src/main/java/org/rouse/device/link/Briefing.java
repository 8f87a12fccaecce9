package org.rouse.device.link;

import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Lock;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/** The gateway's brief, and its clock. Both are in RAM, so after a boot the device votes only when it is asked. */
final class Briefing {
    private final Board board;
    private Brief brief = Brief.NONE;
    private boolean briefed;
    private boolean urgent;
    private boolean gatewayIsCurrent;
    private int clock;
    private long heardUs;
    private long spacingUs;
    private long spacedUntilUs;

    Briefing(Board board) {
        this.board = board;
    }

    Brief brief() {
        return brief;
    }

    boolean isBriefed() {
        return briefed;
    }

    /** As the last brief said, since another gateway does not change the rules. */
    boolean isUrgent() {
        return urgent;
    }

    void set(Downlink.Briefing briefing) {
        brief = briefing.brief();
        briefed = true;
        urgent = brief.urgent();
        clock = briefing.clock();
        heardUs = board.uptimeUs();
    }

    void space(Downlink.Spacing spacing) {
        spacingUs = spacing.ms() * Uptime.MS;
        spacedUntilUs = board.uptimeUs()
                + Math.min(Downlink.Spacing.LASTS_SPACINGS * spacingUs, 2L * Downlink.Spacing.MOST_MS * Uptime.MS);
    }

    /** How long after a frame the device must leave a swamped channel to others, or zero. */
    long spacingUs() {
        return board.uptimeUs() < spacedUntilUs ? spacingUs : 0;
    }

    /** The gateway has answered something said since the boot. Until then a brief may be a former gateway's late frame. */
    void confirmGateway() {
        gatewayIsCurrent = true;
    }

    /** Another gateway speaks, by another clock. */
    void forget() {
        brief = Brief.NONE;
        briefed = false;
    }

    /** What the device says of a lock. One that nobody asked for is dated by the gateway's clock while it holds true. */
    Uplink.Vote vote(Lock lock) {
        if (lock.basis() instanceof Lock.Asked asked) {
            Uplink.Answer answer = lock.withdrawn() ? Uplink.Answer.WITHDRAWN : Uplink.Answer.OK;
            return new Uplink.Vote(lock.number(), answer, asked.ask(), lock.sample());
        }
        int stamp = briefed && gatewayIsCurrent && !lock.withdrawn()
                ? OfferClock.after(clock, board.uptimeUs() - heardUs) + 1
                : 0;
        return lock.basis() instanceof Lock.Ready ready
                ? new Uplink.Vote(lock.number(), Uplink.Answer.READY, stamp, lock.sample(), ready.cover())
                : new Uplink.Vote(lock.number(), Uplink.Answer.OFFERED, stamp, lock.sample());
    }
}
