package org.rouse.wire;

/** Accepts each counter at most once, and none that is 64 or more behind the highest. */
final class ReplayWindow {
    private long highest = -1;
    private long seen;

    boolean isBehind(long counter) {
        return counter < highest;
    }

    boolean accept(long counter) {
        if (counter > highest) {
            long ahead = counter - highest;
            seen = ahead >= Long.SIZE ? 1 : seen << ahead | 1;
            highest = counter;
            return true;
        }
        long behind = highest - counter;
        if (behind >= Long.SIZE || (seen & 1L << behind) != 0) {
            return false;
        }
        seen |= 1L << behind;
        return true;
    }
}
