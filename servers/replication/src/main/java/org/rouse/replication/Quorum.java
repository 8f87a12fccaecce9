package org.rouse.replication;

import java.util.Arrays;

/**
 * The one rule for votes, commits and signs of life. An ordinary quorum is a majority of the voters, all of whom have
 * rejoined. A recovery quorum is one more than a majority (all of three, four of five), rejoined or not: it shares two
 * members with every other quorum, so one of them remembers even if the other came back with an empty or old disk.
 */
final class Quorum {
    /** Below every value that is counted. */
    static final long NONE = Long.MIN_VALUE;

    private final long[] ofRejoined;
    private final long[] ofAll;
    private int counted;

    Quorum(int voters) {
        ofRejoined = new long[voters];
        Arrays.fill(ofRejoined, NONE);
        ofAll = ofRejoined.clone();
    }

    static int majority(int voters) {
        return voters / 2 + 1;
    }

    static int recoverySize(int voters) {
        return Math.min(voters, majority(voters) + 1);
    }

    void count(long value, boolean rejoined) {
        ofRejoined[counted] = rejoined ? value : NONE;
        ofAll[counted++] = value;
    }

    /** The highest value that an ordinary quorum has reached. */
    long ordinary() {
        return highestOf(ofRejoined, majority(ofAll.length));
    }

    /** The highest value that an ordinary or a recovery quorum has reached. */
    long any() {
        return Math.max(ordinary(), highestOf(ofAll, recoverySize(ofAll.length)));
    }

    private static long highestOf(long[] values, int members) {
        Arrays.sort(values);
        return values[values.length - members];
    }
}
