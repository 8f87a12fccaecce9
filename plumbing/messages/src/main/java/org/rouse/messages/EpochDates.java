package org.rouse.messages;

/** Epochs count the seconds since 2020. Shards and gateways both judge by that what they are told of one. */
public final class EpochDates {
    /** A shard's terms start from its epoch divided by this. */
    public static final long SECONDS_A_TERM = 4;
    /** Leaves room for a cell's epochs to go on growing. */
    public static final long LATEST = Integer.MAX_VALUE - (1 << 26);

    public static final long MOST_AHEAD_S = 10 * 366 * 86_400L;
    private static final long ORIGIN_WALL_S = 1_577_836_800;

    private EpochDates() {}

    /** The epoch of this time, or zero if a clock that shows it must be wrong. */
    public static int at(long wallUs) {
        long seconds = wallUs / 1_000_000 - ORIGIN_WALL_S;
        return seconds > 0 && seconds < LATEST ? (int) seconds : 0;
    }

    /** Whether a gateway's or a device's word that this epoch has been used is believed. A stolen one must not use them all up. */
    public static boolean isCredible(int epoch, long wallUs) {
        return epoch >= 0 && epoch < Math.min(LATEST, at(wallUs) + MOST_AHEAD_S);
    }
}
