package org.rouse.tuples;

/**
 * How much a device may spend on transactions. Its <b>level</b>, in days of its allowance, rises by what it spends and
 * falls at a steady rate. The device measures the level, and its shard slows or refuses work by it.
 *
 * <p>A level that stays under L bounds any hour by L plus an hour's fall, and any day by L plus a day's. So rules on
 * readings stay within two days in an hour, and everything within three days in an hour and a week in a day.
 */
public final class BatteryBudget {
    /** The level falls this many times as fast as the allowance comes in. */
    public static final double FALL = 4.08;

    /** From here, rules on readings are slowed. */
    public static final double SLOWED = 1.62;
    /** Here they are at their slowest. */
    public static final double SLOWEST = 1.8;
    /** From here, only urgent attempts are served. */
    public static final double SPENT = 2.6;
    /** From here, only those that come after a quiet minute, until they have committed. */
    public static final double RESERVE_SPENT = 2.7;
    /** The device stops listening, in case its gateway goes on regardless. Only with a tiny allowance can one part take it this far. */
    public static final double DEAF = 2.75;
    /** The device answers nothing but outcomes. */
    public static final double MUTE = 2.8;

    /** So much waste is paid for in each hour. With the reserve of the breakers, and offers, that makes a quarter of a day. */
    public static final double WASTE_AN_HOUR = 0.1;

    /** The least allowance that pays for a ping every {@link #PING_EVERY_US}. */
    private static final double PINGS_UA = 6;

    private static final long PING_EVERY_US = 20_000_000;

    private BatteryBudget() {}

    /** How often a device may be pinged while its path is slow. An allowance of zero sets no limit. */
    public static long pingEveryUs(double allowanceUa) {
        return allowanceUa > 0 ? (long) (PING_EVERY_US * Math.max(1, PINGS_UA / allowanceUa)) : PING_EVERY_US;
    }
}
