package org.rouse.platform;

/**
 * What a node has lately measured of its link to another. A time-out that adds these is short on a good network, and does
 * not mistake a far, lossy or starved node for a dead one.
 *
 * @param roundTripUs there and back, when nothing is held up
 * @param jitterUs how long the other node's messages may be held up while it is alive
 */
public record Delays(long roundTripUs, long jitterUs) {
    public static final Delays NONE = new Delays(0, 0);

    /** A longer silence is a failure, however bad the link has been. */
    public static final long MOST_JITTER_US = 5_000_000;

    private static final long STEADY_JITTER_US = 400_000;

    /** The worse of each. */
    public Delays or(Delays other) {
        return new Delays(Math.max(roundTripUs, other.roundTripUs), Math.max(jitterUs, other.jitterUs));
    }

    /** Whether work that can wait, such as a hand-over, would be over within a moment. */
    public boolean isSteady() {
        return jitterUs < STEADY_JITTER_US;
    }

    /** How long an answer may take. */
    public long answerUs() {
        return roundTripUs + jitterUs;
    }
}
