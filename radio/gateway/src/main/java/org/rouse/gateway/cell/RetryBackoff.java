package org.rouse.gateway.cell;

/** Weighs a device's unanswered tries, and paces them once loss is no longer a likely cause. */
public final class RetryBackoff {
    private static final double UNLIKELY = 1e-5;
    /** Losses come in bursts, so many quick tries prove little. */
    private static final long SHORTEST_US = 1_500_000;

    private static final int AGE_TO_PAUSE = 6;
    /** One try over a bad path mostly fails, even if the device is back. */
    private static final int TRIES_TOGETHER = 3;

    private static final long TOGETHER_US = 300_000;
    /** A device that hears a try is awake for some tens of milliseconds, and is allowed one in each second. */
    private static final long LONGEST_PAUSE_US = 90_000_000;

    /** Most outages end within minutes, so the pause stays at this for a while, and is longest only from that age. */
    private static final long STEADY_PAUSE_US = 3_000_000;

    private static final long LONGEST_FROM_US = 540_000_000;

    /** Over three hops that each lose a fifth, so many all fail about once in a hundred times. */
    private static final int TRIES_AFTER_A_JAM = 24;

    private double chanceOfLoss = 1;
    private boolean paced = true;
    private int tries;
    /** Tries that overlap are counted together, and can so pass over a pause. */
    private int triesInARow;

    private int hurriedUntilTry;
    private int resumedUntilTry;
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
        if (!paced || isHurried() || isResumed()) {
            return Long.MIN_VALUE;
        }
        if (!isSilent() || tries % TRIES_TOGETHER != 0) {
            return Long.MIN_VALUE;
        }
        long ageUs = lastUs - firstUs;
        long longUs = (long) (LONGEST_PAUSE_US * StrictMath.pow(Math.min(1, (double) ageUs / LONGEST_FROM_US), 2));
        return lastUs + Math.min(ageUs / AGE_TO_PAUSE, Math.max(STEADY_PAUSE_US, longUs));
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

    /** Whether its cell has just been heard again after a jam. */
    public boolean isResumed() {
        return tries < resumedUntilTry;
    }

    /** It may be back, so the next few tries go at once. */
    void hurry() {
        hurriedUntilTry = tries + 2 * TRIES_TOGETHER;
    }

    /**
     * A device of the cell has been heard, after none was for so long. If that explains most of this one's silence, its next tries go at
     * once, and the result is true. Each such spell must be as long as all before it, so a dead device gets few.
     */
    boolean resumesAfter(long jamUs, long nowUs) {
        boolean resumes = isSilent() && 2 * jamUs > nowUs - firstUs;
        resumedUntilTry = resumes ? tries + TRIES_AFTER_A_JAM : resumedUntilTry;
        return resumes;
    }

    void unpace() {
        paced = false;
    }

    void end() {
        paced = true;
        chanceOfLoss = 1;
        tries = 0;
        hurriedUntilTry = 0;
        resumedUntilTry = 0;
    }
}
