package org.rouse.shard.leading;

/** The time that one kind of work has had in the loop's present turn. Votes, commits and {@code safety} work wait for the end of a turn. */
final class TurnBudget {
    /** A commit takes about five turns. */
    private static final long MOST_US = 20_000;

    private static final int MOST_TURNS_OWED = 10;

    private long spentUs;

    boolean hasTime() {
        return spentUs < MOST_US;
    }

    void spend(long us) {
        spentUs += us;
    }

    /** What a long task has overdrawn is paid off in the next turns. Returns whether one is needed for that. */
    boolean renew() {
        spentUs = Math.max(0, Math.min(spentUs, MOST_TURNS_OWED * MOST_US) - MOST_US);
        return spentUs > 0;
    }
}
