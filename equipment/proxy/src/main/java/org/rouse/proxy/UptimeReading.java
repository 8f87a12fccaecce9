package org.rouse.proxy;

import org.jspecify.annotations.Nullable;
import org.rouse.proxy.ReadbackCheck.Count;

/**
 * The last reading of an uptime, which tells whether the next may be lower only because the counter has run over. No site gives its unit,
 * so its speed is measured.
 *
 * @param mostPerSecond zero until it has been seen to count
 * @param first the earliest of the rising readings that this process has taken. It is null for a reading from the disk.
 */
record UptimeReading(
        Count count,
        long askedUs,
        long wallUs,
        double mostPerSecond,
        @Nullable First first) {
    /** Until it is measured, an uptime is taken to count milliseconds. */
    private static final double FASTEST_PER_SECOND = 1_000;

    /** Equipment may move its counter in steps. */
    private static final double MARGIN = 2;

    /** For a time that the date cannot tell. With the margin, that is half of 32 bits of milliseconds. */
    private static final double LONGEST_OUTAGE_S = 12 * 86_400;

    record First(double counted, long answeredUs) {}

    /** The reading that follows {@code before}, if there was one. */
    static UptimeReading after(@Nullable UptimeReading before, Count count, long askedUs, long nowUs, long wallUs) {
        double perSecond = before == null ? 0 : before.mostPerSecond;
        First first = (before == null || count.counted() < before.count.counted()) ? null : before.first;
        if (first == null) {
            return new UptimeReading(count, askedUs, wallUs, perSecond, new First(count.counted(), nowUs));
        }
        if (count.counted() > first.counted && askedUs > first.answeredUs) {
            double measured = (count.counted() - first.counted + 1) * 1e6 / (askedUs - first.answeredUs);
            // A short look gives only a loose bound, so it replaces one that is known only if it refutes it.
            double least = (count.counted() - first.counted - 1) * 1e6 / (nowUs - first.answeredUs);
            perSecond = (perSecond == 0 || least > perSecond) ? measured : Math.min(perSecond, measured);
        }
        return new UptimeReading(count, askedUs, wallUs, perSecond, first);
    }

    /**
     * Across a restart of the gateway only the date tells the time, and that may have been set. So the counter must also have had half of
     * its range to go.
     */
    boolean mayRunOverTo(Count next, long nowUs, long nowWallUs) {
        double left = count.range() - count.counted();
        if (first == null ? isInUpperHalf() : left <= count.range() / 256) {
            return true;
        }
        double seconds = first != null
                ? (nowUs - askedUs) / 1e6
                : (wallUs == 0 || nowWallUs < wallUs) ? LONGEST_OUTAGE_S : (nowWallUs - wallUs) / 1e6;
        return left + next.counted() <= MARGIN * seconds * (mostPerSecond == 0 ? FASTEST_PER_SECOND : mostPerSecond);
    }

    /** Whether the disk should have this in place of that. It is seldom so, since each time costs a sync. */
    boolean outdates(UptimeReading stored) {
        return stored.wallUs == 0
                || count.counted() < stored.count.counted()
                || count.counted() > 2 * stored.count.counted()
                || isInUpperHalf() != stored.isInUpperHalf()
                || mostPerSecond > stored.mostPerSecond
                || mostPerSecond < stored.mostPerSecond / 2;
    }

    private boolean isInUpperHalf() {
        return count.counted() >= count.range() / 2;
    }
}
