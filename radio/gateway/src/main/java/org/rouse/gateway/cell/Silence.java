package org.rouse.gateway.cell;

/** Weighs a device's unanswered tries, and paces them once loss is no longer a likely cause. */
public final class Silence {
    private static final double UNLIKELY = 1e-5;
    /** Losses come in bursts, so many quick tries prove little. */
    private static final long SHORTEST_US = 1_500_000;

    private static final int AGE_TO_PAUSE = 6;
    /** One try over a bad path mostly fails, even if the device is back. */
    private static final int TRIES_TOGETHER = 3;

    private static final long TOGETHER_US = 300_000;
    /** A device that hears a try is awake for some tens of milliseconds, and is allowed one in each second. */
    private static final long LONGEST_PAUSE_US = 90_000_000;

    private double chanceOfLoss = 1;
    private boolean paced = true;
    private int tries;
    /** Tries that overlap are counted together, and can so pass over a pause. */
    private int triesInARow;

    private int hurriedUntilTry;
    private long firstUs;
    private long lastUs;

    /** How many tries have been made since the device was last heard. */
    public int tries() {
        return tries;
    }

    public boolean isSilent() {
        return chanceOfLoss < UNLIKELY && lastUs - firstUs >= SHORTEST_US;
    }

    /** Whether the tries that follow a pause have just begun. They go together, while a call may have woken the device. */
    public boolean isAmidTries(long nowUs) {
        return paced
                && isSilent()
                && tries % TRIES_TOGETHER != 0
                && triesInARow < TRIES_TOGETHER
                && nowUs - lastUs < TOGETHER_US;
    }

    /** The earliest time for the next try. */
    public long nextTryUs() {
        if (!paced || isHurried()) {
            return Long.MIN_VALUE;
        }
        if (!isSilent() || tries % TRIES_TOGETHER != 0) {
            return Long.MIN_VALUE;
        }
        return lastUs + Math.min(LONGEST_PAUSE_US, (lastUs - firstUs) / AGE_TO_PAUSE);
    }

    void unanswered(long nowUs, double chanceOfAnswer) {
        if (tries++ == 0) {
            firstUs = nowUs;
        }
        triesInARow = nowUs - lastUs < TOGETHER_US ? triesInARow + 1 : 1;
        lastUs = nowUs;
        chanceOfLoss *= 1 - chanceOfAnswer;
    }

    /** Whether a {@code safety} transaction has just begun to wait for it. */
    public boolean isHurried() {
        return tries < hurriedUntilTry;
    }

    /** It may be back, so the next few tries go at once. */
    void hurry() {
        hurriedUntilTry = tries + 2 * TRIES_TOGETHER;
    }

    void unpace() {
        paced = false;
    }

    void end() {
        paced = true;
        chanceOfLoss = 1;
        tries = 0;
        hurriedUntilTry = 0;
    }
}
