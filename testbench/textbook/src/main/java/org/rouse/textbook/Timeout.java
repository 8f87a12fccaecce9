package org.rouse.textbook;

/** How long a cell's answers take for each hop, smoothed as TCP smooths its round trips. */
final class Timeout {
    private static final long LONGEST_US = 400_000;
    private static final long LEAST_MARGIN_US = 3_000;

    private static final long CONGESTED_US = 40_000;
    /** No queue of the radio is this long. A frame that took longer met a pause of the gateway itself. */
    private static final long LONGEST_CONGESTION_US = 1_000_000;

    private long firstHopUs;
    private long congestedUntilUs;
    private long meanUs = 10_000;
    private long deviationUs = 3_000;

    /** Every hop of a frame and of its answer queues about as long as the newest frame did. */
    long afterUs(int hops) {
        long usualUs = meanUs * hops + Math.max(LEAST_MARGIN_US, deviationUs * hops);
        return Math.min(LONGEST_US, Math.max(usualUs, (2L * hops - 1) * firstHopUs));
    }

    /** Until then nobody is called and no prepare goes, so that a long path's frames are not dropped and locks still end in time. */
    long congestedUntilUs() {
        return congestedUntilUs;
    }

    void frameLeft(long tookUs, long nowUs) {
        firstHopUs = tookUs;
        if (tookUs > CONGESTED_US) {
            congestedUntilUs = nowUs + Math.min(tookUs, LONGEST_CONGESTION_US);
        }
    }

    void answered(long afterUs, int hops) {
        // A much later answer is the device asking by itself, and says nothing of the channel.
        long errorUs = Math.min(afterUs, 2 * afterUs(hops)) / hops - meanUs;
        meanUs += errorUs / 8;
        deviationUs += (Math.abs(errorUs) - deviationUs) / 4;
    }
}
