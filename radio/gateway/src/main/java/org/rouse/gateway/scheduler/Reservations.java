package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;

/**
 * Who may use the data channel when, in a cell of deep paths on which frames collide. Two frames that are under way at once are
 * most likely both lost there, and each loss draws more frames. So each frame, and each answer that a call or a frame draws,
 * has the channel to itself for its whole path. Frames and calls take turns, so neither shuts the other out.
 */
final class Reservations {
    private record Slot(long fromUs, long untilUs) {}

    private final List<Slot> slots = new ArrayList<>();
    private boolean frameWaits;
    private boolean frameWentLast;

    void forgetPast(long nowUs) {
        if (!slots.isEmpty()) {
            slots.removeIf(slot -> slot.untilUs <= nowUs);
        }
    }

    /** Whether a call may now draw answers. */
    boolean isCallsTurn() {
        return !frameWaits || frameWentLast;
    }

    /** False if some of that time is taken. */
    boolean reserveAnswer(long fromUs, long lengthUs) {
        if (slots.stream().anyMatch(slot -> slot.fromUs < fromUs + lengthUs && fromUs < slot.untilUs)) {
            return false;
        }
        slots.add(new Slot(fromUs, fromUs + lengthUs));
        frameWentLast = false;
        return true;
    }

    /** When to look again, for a frame that needs the channel for so long. It may go if that is now. */
    long awaitFrame(long nowUs, long lengthUs) {
        frameWaits = true;
        return slots.stream()
                .filter(slot -> slot.fromUs - nowUs < lengthUs)
                .mapToLong(Slot::untilUs)
                .max()
                .orElse(nowUs);
    }

    void noFrameWaits() {
        frameWaits = false;
    }

    void reserveFrame(long nowUs, long lengthUs) {
        slots.add(new Slot(nowUs, nowUs + lengthUs));
        frameWentLast = true;
    }
}
