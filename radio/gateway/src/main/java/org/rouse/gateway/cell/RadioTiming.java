package org.rouse.gateway.cell;

import java.util.Arrays;

/** How long this radio's frames and calls take, learnt from the gateway's own, as the radio timed them. */
public final class RadioTiming {
    /** What the protocol asks of a device: to listen this soon after a wake call, and to log a lock this fast. */
    public static final long WAKING_US = 2_000;

    public static final long WRITING_US = 1_000;

    /** At IEEE 802.15.4's 250 kbit/s. */
    private static final long BYTE_US = 32;

    private static final int FRAMES_KEPT = 64;
    private static final int JUDGED_EVERY = 16;

    /** A frame that took this much longer than the quickest has queued, and says nothing of the radio. */
    private static final long QUEUED_US = 2_500;

    /** Times this close together differ by the radio's own delays. Random backoff spreads them twice as far. */
    private static final double STEADY_US = 300;

    private static final long USUAL_CALL_US = 14_000;

    /** From the gateway to its radio and back, on a machine that keeps up. Each time here includes it. */
    private static final long HANDOVER_US = 200;

    private final long[] tookUs = new long[FRAMES_KEPT];
    private int frames;
    private long emptyHopUs = 2_400;
    private double contention;
    private long lateUs;
    private long callUs = USUAL_CALL_US;

    /** How long a frame takes the data channel for each hop. */
    public long hopUs(int payloadBytes) {
        return emptyHopUs + BYTE_US * payloadBytes;
    }

    /** How long a wake call of one address takes. */
    public long callUs() {
        return callUs;
    }

    /** How much longer than the tuning's times allow for. */
    public long slowerCallUs() {
        return Math.max(0, callUs - USUAL_CALL_US - WRITING_US);
    }

    /**
     * From 0 for a channel that hands out turns to 1 for one that senders back off from at random. On such a channel,
     * frames that are ready together collide.
     */
    public double contention() {
        return contention;
    }

    /** How much longer than usual a hop may take on an empty channel. */
    public long jitterUs() {
        return (long) (contention * emptyHopUs / 2);
    }

    /** How long the latest frame and its report were held up between gateway and radio, which says nothing of the channel. */
    public long lateUs() {
        return lateUs;
    }

    void frameReported(long handoverUs) {
        lateUs = Math.max(0, handoverUs - HANDOVER_US);
    }

    /** A frame that followed none of the gateway's own has had its first hop. */
    void frameTook(long us, int payloadBytes) {
        tookUs[frames++ % FRAMES_KEPT] = us + HANDOVER_US - BYTE_US * payloadBytes;
        if (frames % JUDGED_EVERY != 0) {
            return;
        }
        long[] sorted = Arrays.copyOf(tookUs, Math.min(frames, FRAMES_KEPT));
        Arrays.sort(sorted);
        int count = (int) Arrays.stream(sorted)
                .filter(took -> took < sorted[0] + QUEUED_US)
                .count();
        frames = frames == 2 * FRAMES_KEPT ? FRAMES_KEPT : frames;
        // On a channel that is always busy even the quickest have queued.
        if (3 * count >= sorted.length && sorted[0] < 2 * emptyHopUs) {
            emptyHopUs = sorted[count / 2];
            double spread = (double) (sorted[2 * count / 5] - sorted[count / 20]) / STEADY_US - 1;
            contention += (Math.max(0, Math.min(1, spread)) - contention) / 3;
        }
    }

    void callTook(long us) {
        callUs += (Math.min(us + HANDOVER_US, 2 * callUs) - callUs) / 4;
    }
}
