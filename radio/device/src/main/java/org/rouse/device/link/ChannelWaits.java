package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;

/** How long a device's own frames have lately waited for the channel, which is all that it can see of the cell's load. */
final class ChannelWaits {
    /** A frame that waited this long shows a rush, and thrice as long a channel that only the gateway should hand out. */
    private static final long CONGESTED_US = 30 * MS;

    /** An answer meets about this many times the queue that the device's own frame met, for each hop. */
    private static final double QUEUES_A_HOP = 2.5;

    private static final long LONGEST_ANSWER_US = 250 * MS;
    private static final int QUIET_QUEUES = 8;

    /** A radio that backs off never waits long, however full the channel, so a wait beyond one backoff counts for much. */
    private static final long BACKOFF_US = 3 * MS;

    private static final int QUIET_BACKOFFS = 300;
    private static final long MOST_BACKED_OFF_US = 3_000 * MS;

    private long queuedUs;

    /** One long wait may be bad luck, so only a very long one counts in full. */
    void waited(long us, boolean firstTry) {
        queuedUs = us > 4 * CONGESTED_US ? us : (us + (firstTry ? us / 2 : queuedUs)) / 2;
    }

    /** True if this wait shows that a rush is over. The rush is then forgotten. */
    boolean endsRush(long us) {
        boolean ends = queuedUs > CONGESTED_US && us < CONGESTED_US / 3;
        queuedUs = ends ? us : queuedUs;
        return ends;
    }

    boolean isCongested() {
        return queuedUs > 3 * CONGESTED_US;
    }

    boolean isJammed() {
        return queuedUs >= 4 * CONGESTED_US;
    }

    /** How much later than on an empty channel an answer may come. */
    long answerUs(int hops) {
        return Math.min(LONGEST_ANSWER_US, (long) (QUEUES_A_HOP * hops * queuedUs));
    }

    /** A quiet device's pause, which on an empty channel would be the lesser of these two. */
    long pauseUs(long growingUs, long longestUs) {
        long backedOffUs = Math.min(MOST_BACKED_OFF_US, QUIET_BACKOFFS * Math.max(0, queuedUs - BACKOFF_US));
        return Math.min(growingUs, longestUs + backedOffUs) + QUIET_QUEUES * queuedUs;
    }
}
