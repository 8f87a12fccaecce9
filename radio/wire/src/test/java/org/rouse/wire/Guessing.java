package org.rouse.wire;

import java.math.BigDecimal;

/** A gateway that takes every point for an actuator from 0 to {@code most}. */
record Guessing(long nextNumber, long newestSample, int clock, int most) implements ShortUplink.Guess {
    static final Guessing NOTHING = new Guessing(1, 0, 0, 100);

    @Override
    public Cover cover(int point) {
        return new Cover.Range(point, BigDecimal.ZERO, BigDecimal.valueOf(most));
    }
}
