package org.rouse.shard.leading;

/** How long this leader's entries have lately taken to commit, and so how long the next one will. */
final class CommitTimes {
    /** Each time is remembered for one to two of these. */
    private static final long SPAN_US = 2_000_000;

    /** A stall that has ended counts for no more, or each would stop the rules on sensors for seconds after it. */
    private static final long MOST_FOR_A_PAST_STALL_US = 1_000_000;

    private record Span(long quickestUs, long slowestUs) {
        Span and(Span other) {
            return new Span(Math.min(quickestUs, other.quickestUs), Math.max(slowestUs, other.slowestUs));
        }
    }

    private static final Span EMPTY = new Span(Long.MAX_VALUE, 0);

    private Span earlier = EMPTY;
    private Span present = EMPTY;
    private long presentSinceUs;
    private long latestUs;
    private long notedUs;

    void note(long nowUs, long tookUs) {
        if (!areKnown() || nowUs - presentSinceUs >= SPAN_US) {
            earlier = nowUs - notedUs > 2 * SPAN_US + tookUs ? EMPTY : present;
            present = EMPTY;
            presentSinceUs = nowUs;
        }
        present = present.and(new Span(tookUs, tookUs));
        latestUs = tookUs;
        notedUs = nowUs;
    }

    boolean areFresh(long nowUs) {
        return areKnown() && nowUs - notedUs < SPAN_US;
    }

    boolean areKnown() {
        return !present.equals(EMPTY);
    }

    /** An entry is neither sent nor synced until those before it have been, so it may wait for one trip and then take its own. */
    long behindUs(long oldestAgeUs) {
        long tripUs = areKnown() ? earlier.and(present).quickestUs : 0;
        return Math.max(aloneUs(), Math.max(oldestAgeUs, 2 * tripUs - oldestAgeUs));
    }

    long aloneUs() {
        return Math.max(latestUs, Math.min(earlier.and(present).slowestUs, MOST_FOR_A_PAST_STALL_US));
    }
}
