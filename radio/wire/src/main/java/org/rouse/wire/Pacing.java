package org.rouse.wire;

/** The times of a device's radio that its gateway counts on. No safety rests on them. */
public final class Pacing {
    /** How long a device listens after a wake call, unless what it was woken for comes sooner. */
    public static final long AFTER_CALL_US = 60_000;
    /** How long a locked device listens after it has asked for its outcome. */
    public static final long AFTER_ASKING_US = 60_000;
    /** A lazy acknowledgement that has found no frame to ride on goes alone, at a random time between these. */
    public static final long LAZY_ACK_FROM_US = 1_350_000;

    public static final long LAZY_ACK_UNTIL_US = 1_500_000;

    /** How long a device listens after an offer, unless its outcome comes sooner. */
    public static final int AFTER_OFFER_MS = 450;

    /** An acknowledgement that has not come is polled for after this long. */
    public static final long POLL_AFTER_US = LAZY_ACK_UNTIL_US + 80_000;

    private static final long POLLS_LAST_US = 300_000;
    private static final long DEAF_AFTER_LOCK_US = 20_000;
    private static final long READY_AGAIN_US = 60_000;

    private Pacing() {}

    /** A call that ends this soon after a device's last lock began before the outcome, so the device sleeps on. */
    public static boolean heedsCallAfter(long idleUs) {
        return idleUs >= DEAF_AFTER_LOCK_US;
    }

    /**
     * Whether a device answers a call that comes this long after its last lock ended. It does not at the two times when
     * the call is more likely to be about that lock: straight away, and when its acknowledgement may be polled for.
     */
    public static boolean answersCallAfter(long idleUs) {
        return idleUs >= READY_AGAIN_US
                && (idleUs < POLL_AFTER_US - READY_AGAIN_US || idleUs > POLL_AFTER_US + POLLS_LAST_US);
    }

    /** A device that is told to listen only briefly is not meant to hear its outcome then, so it does not ask. */
    public static boolean asksAfter(long listenUs) {
        return listenUs > AFTER_ASKING_US;
    }

    /** How long a locked device stays awake after its vote: as hinted, and through its quick repeats. */
    public static long listensAfterVoteUs(long listenUs, int repeats) {
        return listenUs + (asksAfter(listenUs) ? repeats * AFTER_ASKING_US : 0);
    }
}
