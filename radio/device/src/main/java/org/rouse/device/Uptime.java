package org.rouse.device;

/** Units of {@link Board#uptimeUs()}. */
public final class Uptime {
    public static final long NEVER = Long.MAX_VALUE;
    public static final long MS = 1_000;
    public static final long SECOND = 1_000 * MS;
    public static final long MINUTE = 60 * SECOND;

    private Uptime() {}
}
