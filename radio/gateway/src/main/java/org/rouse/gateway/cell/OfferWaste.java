package org.rouse.gateway.cell;

/**
 * Books what one device spends on offers that serve no part. The device cannot tell those from the others, and no rule is to blame
 * for them. Past a small share of its allowance it is invited to make none until that is paid for. Its rules then ask for its vote.
 *
 * <p>Offers are priced by how long the shard takes now. So a bar that a slow log brought on ends with the first quick answer.
 */
public final class OfferWaste {
    /** So much of a day's allowance may go at once, and as much again in each hour. */
    private static final double MOST_DAYS = 0.025;

    private static final double AWAKE_UA = 6_000;
    private static final double HOUR_US = 3_600e6;

    /** Beside the shard's time, a device listens about this long for an outcome, and gives up after about so long. */
    private static final long LISTENS_US_A_HOP = 8_000;

    private static final long LONGEST_LISTENING_US = 700_000;

    /** A sensor whose readings often set rules off is working, so each offer that is used pays for a few that are not. */
    private static final long PAID_BY_A_USE_US = 100_000;

    private double mostUs = Double.POSITIVE_INFINITY;

    /** The unused offers that are still to be paid for, what they cost, and how much of that was waiting for the shard. */
    private double offers;

    private double wastedUs;
    private double waitedUs;

    private long settledUs;
    private boolean tooMuch;
    private long lastHeldUs;

    /** Zero sets no limit. */
    void allow(double allowanceUa) {
        mostUs = allowanceUa > 0 ? MOST_DAYS * 24 * HOUR_US * allowanceUa / AWAKE_UA : Double.POSITIVE_INFINITY;
    }

    void unused(long heldUs, int hops, long nowUs) {
        settle(nowUs);
        lastHeldUs = heldUs;
        offers++;
        waitedUs += (double) Math.min(heldUs, LONGEST_LISTENING_US);
        wastedUs += (double) (Math.min(heldUs, LONGEST_LISTENING_US) + hops * LISTENS_US_A_HOP);
        tooMuch |= wastedUs > mostUs;
    }

    /** An offer has served a part, or one would have if it had been invited. */
    void used() {
        pay(PAID_BY_A_USE_US);
    }

    /** The shard has just answered the device this quickly. Whatever longer its offers waited was the doing of a trouble that is over. */
    void answeredIn(long tookUs) {
        double excusedUs = Math.max(0, waitedUs - offers * (double) tookUs);
        waitedUs -= excusedUs;
        wastedUs -= excusedUs;
        lastHeldUs = Math.min(lastHeldUs, tookUs);
    }

    /** How long the shard took over the last offer that it did not use. */
    public long lastHeldUs() {
        return lastHeldUs;
    }

    public boolean isTooMuch(long nowUs) {
        settle(nowUs);
        // The margin keeps the device from being told one thing and the other at every report.
        tooMuch &= wastedUs > mostUs / 2;
        return tooMuch;
    }

    private void settle(long nowUs) {
        if (nowUs > settledUs) {
            pay(mostUs * (double) (nowUs - settledUs) / HOUR_US);
        }
        settledUs = nowUs;
    }

    private void pay(double paidUs) {
        double left = wastedUs > paidUs ? 1 - paidUs / wastedUs : 0;
        offers *= left;
        wastedUs *= left;
        waitedUs *= left;
    }
}
