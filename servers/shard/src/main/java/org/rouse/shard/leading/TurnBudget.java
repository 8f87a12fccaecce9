package org.rouse.shard.leading;

/** The time that one kind of work has had in the loop's present turn. Votes, commits and {@code safety} work wait for the end of a turn. */
final class TurnBudget {
    /** A commit takes about five turns. */
    private static final long MOST_US = 20_000;

    private long spentUs;

    boolean hasTime() {
        return spentUs < MOST_US;
    }

    void spend(long us) {
        spentUs += us;
    }

    void renew() {
        spentUs = 0;
    }
}
