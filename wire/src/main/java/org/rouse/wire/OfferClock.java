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

    private OfferClock() {}

    public static int at(long gatewayUs) {
        return Math.floorMod(Math.floorDiv(gatewayUs, TICK_US), TICKS);
    }

    /** The least that the clock can show, this long after a device heard it. */
    public static int after(int heard, long deviceUs) {
        return Math.floorMod(heard + (deviceUs - deviceUs / SLOWER_BY_ONE_IN) / TICK_US, TICKS);
    }

    /** Whether a vote with this stamp, which is one more than the clock or else zero, is young enough to count. */
    public static boolean isFresh(int stamp, long gatewayUs) {
        return stamp != 0 && oldestMs(stamp - 1, gatewayUs) <= FRESH_MS;
    }

    /** At most how long ago a device's copy showed this. */
    public static long oldestMs(int shown, long gatewayUs) {
        return (Math.floorMod(at(gatewayUs) - shown, TICKS) + 1) * TICK_US / 1_000 + 1;
    }
}
