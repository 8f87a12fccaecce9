package org.rouse.device.link;

import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.memory.Lock;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/** Dates offers by the gateway's clock. It is in RAM, so a device offers nothing after a boot until it is invited again. */
final class Stamps {
    private final Board board;
    private boolean invited;
    private boolean answersCalls;
    private int clock;
    private long heardUs;

    Stamps(Board board) {
        this.board = board;
    }

    /** Takes the clock of a path. A path without one ends the invitation, but not an offer that is already made. */
    void set(Downlink.Path path) {
        invited = path.clock() != 0;
        answersCalls = path.answersCalls();
        if (invited) {
            clock = path.clock();
            heardUs = board.uptimeUs();
        }
    }

    /** Another gateway speaks, by another clock. */
    void forget() {
        invited = false;
        clock = 0;
    }

    boolean areInvited() {
        return invited;
    }

    boolean answersCalls() {
        return invited && answersCalls;
    }

    /** The vote for a lock that nobody asked for. With a cover it says "ready". */
    Uplink.Vote offer(Lock lock, @Nullable Cover cover) {
        int stamp = clock != 0 && !lock.withdrawn() ? OfferClock.after(clock - 1, board.uptimeUs() - heardUs) + 1 : 0;
        Uplink.Answer answer = cover == null ? Uplink.Answer.OFFERED : Uplink.Answer.READY;
        return new Uplink.Vote(lock.number(), answer, stamp, lock.sample(), cover);
    }
}
