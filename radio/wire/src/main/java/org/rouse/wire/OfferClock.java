package org.rouse.wire;

/**
 * The gateway's clock as devices keep it, for dating offers. Nobody asked for an offer, so without it a frame that came
 * seconds late would pass for a fresh vote. A device's copy only ever lags, so an offer never looks younger than it is.
 */
public final class OfferClock {
    private static final long TICK_US = 65_536;
    private static final int TICKS = 1 << 20;
    /** More than the two clocks can drift apart. */
    private static final long SLOWER_BY_ONE_IN = 5_000;

    private static final long FRESH_MS = 1_000;

    /** The clock's cycle cut by the golden ratio, so that no small multiple of it is close to whole cycles. */
    private static final long AHEAD_AN_EPOCH_US = 400_520 * TICK_US;

    private OfferClock() {}

    /**
     * How far ahead of its uptime a gateway sets the clock, by the first epoch that it is given. A gateway and its backup
     * often start seconds apart, and a frame dated by the one and that much late would look fresh to the other.
     */
    public static long aheadUs(int firstEpoch) {
        return Math.floorMod(firstEpoch - 1, TICKS) * AHEAD_AN_EPOCH_US;
    }

    public static int at(long gatewayUs) {
        return Math.floorMod(Math.floorDiv(gatewayUs, TICK_US), TICKS);
    }

    /** A reading that will not look fresh for hours. */
    public static int longAgo(long gatewayUs) {
        return (at(gatewayUs) + TICKS / 2) % TICKS;
    }

    /** The least that the clock can show, this long after a device heard it. */
    public static int after(int heard, long deviceUs) {
        return Math.floorMod(heard + (deviceUs - deviceUs / SLOWER_BY_ONE_IN) / TICK_US, TICKS);
    }

    /** Whether a vote with this stamp, which is one more than the clock or else zero, is young enough to count. */
    public static boolean isFresh(int stamp, long gatewayUs) {
        return stamp != 0 && oldestMs(stamp - 1, gatewayUs) <= FRESH_MS;
    }

    /** The latest reading, up to now, that has these low bits. */
    static int latestEndingIn(int lowBits, int values, int now) {
        return Math.floorMod(now - Math.floorMod(now - lowBits, values), TICKS);
    }

    /** As {@link #oldestMs}, without rounding the present up to its tick's end. */
    public static long sinceMs(int shown, long gatewayUs) {
        return (Math.floorMod(at(gatewayUs) - shown, TICKS) * TICK_US + Math.floorMod(gatewayUs, TICK_US) + 999)
                / 1_000;
    }

    /** At most how long ago a device's copy showed this. */
    public static long oldestMs(int shown, long gatewayUs) {
        return (Math.floorMod(at(gatewayUs) - shown, TICKS) + 1) * TICK_US / 1_000 + 1;
    }
}
