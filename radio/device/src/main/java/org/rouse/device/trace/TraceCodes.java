package org.rouse.device.trace;

/** The first byte of a trace's record. */
public final class TraceCodes {
    /** The format's version, which each {@link #LOAD} gives. */
    public static final int VERSION = 1;

    // Events, each of which begins a turn.
    public static final int LOAD = 0;
    public static final int BOOT = 1;
    public static final int SAMPLED = 2;
    public static final int RECEIVED = 3;
    public static final int WAKE_CALL = 4;
    public static final int TIMER = 5;
    public static final int SENT = 6;
    public static final int WRITTEN = 7;
    public static final int FITNESS = 8;

    // In the results of a replay on the chip, and never in a trace.
    public static final int COLLECTION = 13;
    public static final int REPLAY_ENDS = 14;

    public static final int TURN_ENDS = 15;

    // Acts.
    public static final int SET_TIMER = 16;
    public static final int CANCEL_TIMER = 17;
    public static final int LISTEN = 18;
    public static final int SLEEP = 19;
    public static final int SEND = 20;
    public static final int GROUPS = 21;
    public static final int HEAR = 22;
    public static final int WRITE = 23;
    public static final int ERASE = 24;
    public static final int DRIVE = 25;

    // Questions, each of which is followed by its answer.
    public static final int RANDOM = 26;
    public static final int READ = 27;
    public static final int SENSE = 28;
    public static final int POSITION = 29;

    private TraceCodes() {}
}
