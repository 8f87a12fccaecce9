package org.rouse.platform.mesh;

import java.util.ArrayList;
import java.util.List;

/**
 * The times for which a link has lately been held up. One long stall is an outage, and says nothing of the next moment. Two
 * are a habit.
 */
final class Stalls {
    private static final long REMEMBERED_US = 20_000_000;
    /** Up to here a single stall counts, such as a collector's pause or one lost packet. */
    static final long BRIEF_US = 300_000;

    private static final long OUTAGE_US = 5_000_000;
    private static final long NEGLIGIBLE_US = 10_000;

    /** In order of time. One that two later ones outlast can never matter again, and is dropped. */
    private final List<Stall> longest = new ArrayList<>();

    private long briefUs;
    private long briefAtUs;

    private static final class Stall {
        final long endedUs;
        final long lastedUs;
        int outlastedBy;

        Stall(long endedUs, long lastedUs) {
            this.endedUs = endedUs;
            this.lastedUs = lastedUs;
        }
    }

    void note(long lastedUs, long nowUs) {
        if (lastedUs < NEGLIGIBLE_US || lastedUs > OUTAGE_US) {
            return;
        }
        if (lastedUs <= BRIEF_US && lastedUs >= briefUs(nowUs)) {
            briefUs = lastedUs;
            briefAtUs = nowUs;
        }
        longest.removeIf(stall ->
                stall.endedUs < nowUs - REMEMBERED_US || (stall.lastedUs <= lastedUs && ++stall.outlastedBy == 2));
        longest.add(new Stall(nowUs, lastedUs));
    }

    /** The longest of the brief ones. */
    long briefUs(long nowUs) {
        return briefAtUs < nowUs - REMEMBERED_US ? 0 : briefUs;
    }

    /** That, or the longest that has happened twice. */
    long usualUs(long nowUs) {
        long firstUs = 0;
        long secondUs = 0;
        for (Stall stall : longest) {
            if (stall.endedUs >= nowUs - REMEMBERED_US) {
                secondUs = Math.max(secondUs, Math.min(firstUs, stall.lastedUs));
                firstUs = Math.max(firstUs, stall.lastedUs);
            }
        }
        return Math.max(secondUs, briefUs(nowUs));
    }
}
