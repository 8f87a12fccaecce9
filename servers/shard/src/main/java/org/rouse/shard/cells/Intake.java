package org.rouse.shard.cells;

/**
 * How fast a leader that is short of processor time asks each gateway to pass on reports. Logging them all would leave it no
 * time to finish any firing, and its queue would grow until even a {@code safety} rule's votes were too old.
 *
 * <p>The gap between a cell's reports widens while the leader is behind and narrows while it is not, so it hovers around what
 * the leader can finish. One pause, or the rush after an election, is over before it begins.
 */
final class Intake {
    /** More than the time for which a quota commonly freezes a process. */
    private static final long LATE_US = 150_000;
    /** More than start in one turn of the loop. */
    private static final int MANY_UNSTARTED = 128;

    private static final long BEGINS_AFTER_US = 500_000;
    /** About the gap at which a busy cell's reports come by themselves. */
    private static final double FIRST_GAP_US = 150_000;

    private static final double LEAST_GAP_US = 20_000;
    private static final double WIDEST_GAP_US = 3_000_000;
    private static final double DOUBLES_IN_US = 700_000;
    private static final double HALVES_IN_US = 1_500_000;

    /** A gap this wide is from a rush or a stall, and narrows quickly once the leader has nothing waiting. */
    private static final double WIDE_GAP_US = 2 * FIRST_GAP_US;

    private static final long IDLE_LATE_US = 10_000;
    private static final double HALVES_WHEN_IDLE_IN_US = 400_000;

    private long tickedUs;
    private long promptUs;
    private int ticksBehind;
    private double gapUs;

    Intake(long nowUs) {
        tickedUs = nowUs;
        promptUs = nowUs;
    }

    /**
     * @param lateUs how long this tick waited behind messages
     * @param unstarted how many transactions wait for the leader to have time for them
     */
    void tick(long nowUs, long lateUs, int unstarted) {
        long sinceUs = nowUs - tickedUs;
        tickedUs = nowUs;
        if (lateUs < LATE_US && unstarted < MANY_UNSTARTED) {
            promptUs = nowUs;
            ticksBehind = 0;
            boolean idles = gapUs > WIDE_GAP_US && lateUs < IDLE_LATE_US && unstarted == 0;
            gapUs /= 1 + sinceUs / (idles ? HALVES_WHEN_IDLE_IN_US : HALVES_IN_US);
            gapUs = gapUs < LEAST_GAP_US ? 0 : gapUs;
        } else if (++ticksBehind > 1 && (gapUs > 0 || nowUs - promptUs >= BEGINS_AFTER_US)) {
            double widerUs = (gapUs > 0 ? gapUs : FIRST_GAP_US) * (1 + sinceUs / DOUBLES_IN_US);
            // A long queue must drain, and ticks are rare until it has.
            gapUs = Math.min(WIDEST_GAP_US, Math.max(widerUs, 2.0 * lateUs));
        }
    }

    /** Zero while the leader keeps up. */
    int gapMs() {
        return (int) (gapUs / 1_000);
    }
}
