package org.rouse.platform;

/** So much a second, of which so much may be saved up. It starts full. */
public final class TokenBucket {
    private final double perUs;
    private final double most;
    private double left;
    private long countedUs;

    public TokenBucket(long perSecond, long most, long nowUs) {
        this.perUs = perSecond / 1e6;
        this.most = (double) most;
        this.left = this.most;
        this.countedUs = nowUs;
    }

    /** Whether anything was left. If so it is spent, even into debt. */
    public synchronized boolean spend(long amount, long nowUs) {
        left = Math.min(most, left + Math.max(0, nowUs - countedUs) * perUs);
        countedUs = Math.max(countedUs, nowUs);
        if (left <= 0) {
            return false;
        }
        left -= (double) amount;
        return true;
    }
}
