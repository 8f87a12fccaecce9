package org.rouse.hardware;

/** The fixed figures of the simulated hardware, but for those in {@link FrameFormat} and {@link ContendedChannel}. */
public final class Physics {
    public static final long MAX_CHANNEL_WAIT_US = 250_000;
    static final long WAKE_ADDRESS_US = 2_000;
    static final long MAX_LATE_US = 5_000_000;
    static final double GOOD_STATE_LOSS = 0.02;
    static final double BAD_STATE_LOSS = 0.90;

    static final long WAKING_US = 2_000;
    static final long WINDOWS_IN_A_PERIOD = 100;
    static final long MAX_DRIFT_PPB = 50_000;
    static final int FLASH_PAGES = 8;
    static final long FLASH_CHUNK_US = 1_000;
    /** The time of a write includes its share of an erase already. An erase is charged all the same, which errs on the dear side. */
    static final long ERASE_SLICE_US = 1_000;

    static final double AWAKE_MA = 6;

    private Physics() {}
}
