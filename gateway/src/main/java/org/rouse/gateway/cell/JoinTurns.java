package org.rouse.gateway.cell;

/**
 * Spaces out the joins of a cell's new devices. All at once they would fill the channel, and each would pay for standing
 * in its queue. A few may go together, so a small cell or a single new device never waits.
 */
final class JoinTurns {
    /** Several times the airtime of a join and a first report, which leaves room for the rules that they set off. */
    private static final long A_HOP_US = 70_000;

    private static final long TOGETHER_US = 1_000_000;

    private long takenUntilUs = Long.MIN_VALUE / 2;

    /** Books a turn, and gives its time. */
    long next(int hops, long nowUs) {
        long turnUs = Math.max(nowUs, takenUntilUs - TOGETHER_US);
        takenUntilUs = Math.max(takenUntilUs, nowUs) + hops * A_HOP_US;
        return turnUs;
    }
}
