package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;

/**
 * Who may use the data channel when, where frames collide and paths are deep or many votes are wanted. Two frames that are under way
 * at once are often both lost there, and each loss draws more frames. So a frame and its answers have the channel to themselves for their
 * whole paths. An answer to a call may well not come, so such answers overlap as long as only about one is expected at a time.
 * Frames and calls take turns, so neither shuts the other out.
 */
final class Reservations {
    private static final double MOST_EXPECTED_AT_ONCE = 1.1;

    /** {@code chance} is that of a frame being under way then. */
    private record Slot(long fromUs, long untilUs, double chance) {
        Slot laterBy(long us) {
            return new Slot(fromUs + us, untilUs + us, chance);
        }
    }

    private final List<Slot> answers = new ArrayList<>();

    /** The last so many answers are those of the call that is being made up. */
    private int ofThisCall;

    private long frameUntilUs = Contact.LONG_AGO;

    /** From then on the channel is kept free, for a frame to devices that listen only briefly. */
    private long keptFreeFromUs = Contact.NEVER;

    private boolean frameWaits;
    private boolean frameWentLast;

    void forgetPast(long nowUs) {
        keptFreeFromUs = keptFreeFromUs <= nowUs ? Contact.NEVER : keptFreeFromUs;
        if (!answers.isEmpty()) {
            answers.removeIf(slot -> slot.untilUs <= nowUs);
        }
    }

    /** Whether a call may now draw answers. */
    boolean isCallsTurn() {
        return !frameWaits || frameWentLast;
    }

    /** False if too much of that time is taken. */
    boolean reserveAnswer(long fromUs, long lengthUs, double chance) {
        long untilUs = fromUs + lengthUs;
        double others = 0;
        for (Slot slot : answers) {
            long sharedUs = Math.max(0, Math.min(slot.untilUs, untilUs) - Math.max(slot.fromUs, fromUs));
            others += slot.chance * (double) sharedUs / (double) lengthUs;
        }
        if (fromUs < frameUntilUs || untilUs > keptFreeFromUs || others + chance > MOST_EXPECTED_AT_ONCE) {
            return false;
        }
        answers.add(new Slot(fromUs, untilUs, chance));
        ofThisCall++;
        frameWentLast = false;
        return true;
    }

    /** Sees to it that a frame can go by then. False if the channel is taken for longer. */
    boolean keepFreeFrom(long atUs) {
        if (freeUs(Contact.LONG_AGO, Contact.NEVER) > atUs) {
            return false;
        }
        keptFreeFromUs = Math.min(keptFreeFromUs, atUs);
        return true;
    }

    /** The call has been made up, and ends this much later than one of a single address. */
    void callTakesLonger(long byUs) {
        answers.subList(answers.size() - ofThisCall, answers.size()).replaceAll(slot -> slot.laterBy(byUs));
        ofThisCall = 0;
    }

    /** When to look again, for a frame that needs the channel until that time. It may go if that is now. */
    long awaitFrame(long nowUs, long untilUs) {
        frameWaits = true;
        return freeUs(nowUs, untilUs);
    }

    void noFrameWaits() {
        frameWaits = false;
    }

    void reserveFrame(long nowUs, long lengthUs) {
        frameUntilUs = nowUs + lengthUs;
        frameWentLast = true;
        keptFreeFromUs = Contact.NEVER;
    }

    /** The end of all that begins before that time. */
    private long freeUs(long earliestUs, long beforeUs) {
        long freeUs = Math.max(earliestUs, frameUntilUs);
        for (Slot slot : answers) {
            freeUs = slot.fromUs < beforeUs ? Math.max(freeUs, slot.untilUs) : freeUs;
        }
        return freeUs;
    }
}
