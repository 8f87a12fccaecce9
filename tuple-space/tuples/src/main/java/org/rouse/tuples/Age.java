package org.rouse.tuples;

/**
 * A length of time of which only bounds are known, as after a power cut. Each timer asks for its own safe side: a hold lasts until it
 * {@link #surelyReaches} its time, and an event expires once it {@link #mayReach} its own.
 *
 * @param mostUs {@link #UNBOUNDED} if nothing limits it
 */
public record Age(long leastUs, long mostUs) {
    public static final long UNBOUNDED = Long.MAX_VALUE;
    public static final Age UNKNOWN = atLeast(0);

    public Age {
        if (leastUs > mostUs) {
            throw new IllegalArgumentException("an age of at least " + leastUs + " us is not at most " + mostUs);
        }
    }

    public static Age exactly(long us) {
        return new Age(us, us);
    }

    public static Age atLeast(long us) {
        return new Age(us, UNBOUNDED);
    }

    public static Age atMost(long us) {
        return new Age(0, us);
    }

    public boolean isBounded() {
        return mostUs != UNBOUNDED;
    }

    public Age plus(Age other) {
        return new Age(leastUs + other.leastUs, isBounded() && other.isBounded() ? mostUs + other.mostUs : UNBOUNDED);
    }

    public boolean surelyReaches(long us) {
        return leastUs >= us;
    }

    public boolean mayReach(long us) {
        return mostUs >= us;
    }
}
