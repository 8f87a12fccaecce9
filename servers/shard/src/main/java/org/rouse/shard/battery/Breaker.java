package org.rouse.shard.battery;

import org.rouse.shard.proto.Booked;
import org.rouse.shard.proto.Finding;
import org.rouse.tuples.BatteryBudget;

/**
 * The circuit breaker between one rule and one device. Amounts are in days of the device's allowance.
 *
 * <pre>
 * closed --three failed rounds, whatever their cause--> open --a commit--> half open, which probes and never waits
 * half open --three failed rounds--> open;   any --the device's waste has drained--> closed
 * </pre>
 *
 * <p>An open breaker lets a round through when the last is paid for, and sooner if a probe finds that the culprit has recovered.
 * Such early rounds draw on the device's reserve, and beyond that run one round ahead of their payments. So an hour's waste is
 * at most the reserve, the hour's drain and two rounds, whatever the probes say.
 *
 * <p>Rounds that a slow log or another machine held up say nothing of the rule, so the first few after its recovery wait for no payment.
 */
final class Breaker {
    /** Below this waste no breaker of the device is open. */
    static final double OPENS_AT = 0.04;

    /** Rounds need not be paid for first while one more would leave the waste within this. */
    static final double RESERVE = 0.09;

    /** Nor need those that follow a recovery, up to this. */
    static final double RESERVE_FOR_NEWS = 0.14;

    static final double US_TO_DRAIN_A_DAY = 3_600e6 / BatteryBudget.WASTE_AN_HOUR;

    private static final int OPENS_AFTER = 3;

    /** Tries with no news use up the reserve no faster than this. */
    private static final long IN_RESERVE_EVERY_US = 5_000_000;

    /** Failures say nothing of a try that has this many times as long as any of them had. */
    private static final double MORE_TIME = 1.5;

    /** Between two commits, the rounds that follow a machine's recovery may waste this much. Each counts as half of it at most. */
    private static final double TRIAL = 0.01;

    private boolean halfOpen;
    private int failures;
    private double wastedOnTrial;
    private long countedUs = Long.MIN_VALUE / 2;
    private long failedUs;
    private long mostTimeUs;

    /** The price of the last failed round, and what was still owed for the one before when that failed. */
    private double lastPrice;

    private double arrears;

    /** Goes on from what an earlier leader has logged, whose clock was so far ahead. */
    static Breaker of(Booked.Failing logged, long aheadUs) {
        Breaker breaker = new Breaker();
        breaker.failures = logged.getFailures();
        breaker.failedUs = logged.getFailedSteadyUs() - aheadUs;
        breaker.mostTimeUs = logged.getMostTimeUs();
        breaker.lastPrice = logged.getLastWasted();
        breaker.wastedOnTrial = logged.getWastedOnTrial();
        // Release 0.3.0 logged all of a rule's waste.
        breaker.arrears = Math.max(0, Math.min(logged.getWaste() - breaker.lastPrice, breaker.lastPrice));
        return breaker;
    }

    Booked.Failing.Builder book() {
        return Booked.Failing.newBuilder()
                .setFailures(failures)
                .setWaste(arrears + lastPrice)
                .setLastWasted(lastPrice)
                .setWastedOnTrial(wastedOnTrial)
                .setFailedSteadyUs(failedUs)
                .setMostTimeUs(mostTimeUs);
    }

    boolean hasFailed() {
        return failures > 0;
    }

    /** Whether rounds have to begin with a probe. {@code waste} is the device's, here and below. */
    boolean needsAProbe(double waste) {
        return isOpen(waste) || (halfOpen && waste > OPENS_AT);
    }

    /** Once the reserve has gone, a rule may fail once less. */
    boolean isOpen(double waste) {
        return waste > OPENS_AT && failures >= (waste > RESERVE ? OPENS_AFTER - 1 : OPENS_AFTER);
    }

    /** Gives the breaker that follows a commit. */
    Breaker committed(double waste) {
        Breaker next = new Breaker();
        next.halfOpen = waste > OPENS_AT && (halfOpen || hasFailed());
        return next;
    }

    /** Comes before the price is added to the waste. Overlapping firings that fail together count as one round. */
    void failed(long nowUs, double price, Spender spender, double waste) {
        if (nowUs - countedUs >= DeviceBudget.TOGETHER_US) {
            double owed = arrears + lastPrice - (nowUs - failedUs) / US_TO_DRAIN_A_DAY;
            arrears = failures >= OPENS_AFTER && waste > RESERVE ? Math.max(0, Math.min(owed, lastPrice)) : 0;
            lastPrice = 0;
            countedUs = nowUs;
            failures++;
            wastedOnTrial += spender.mended() ? Math.min(price, TRIAL / 2) : 0;
        }
        lastPrice += price;
        failedUs = nowUs;
        mostTimeUs = Math.max(mostTimeUs, spender.timeUs());
    }

    /** How long until it lets a round through. {@code sharers} is how many rules' rounds the device's drain has to pay for. */
    long waitUs(long nowUs, Spender spender, Finding finding, double waste, int sharers) {
        boolean ailing = finding == Finding.AILING;
        if (spender.mended() && wastedOnTrial < TRIAL) {
            return 0;
        }
        if (!isOpen(waste) || (!ailing && (failures < OPENS_AFTER || spender.timeUs() > MORE_TIME * mostTimeUs))) {
            return 0;
        }
        long sinceUs = nowUs - failedUs;
        double usToPayADay = sharers * US_TO_DRAIN_A_DAY;
        double waitUs;
        if (ailing) {
            // A sign can mislead, so a round is still risked. At half the pace, the reserve fills again meanwhile.
            waitUs = 2 * (arrears + lastPrice) * usToPayADay - sinceUs;
        } else if (finding == Finding.RECOVERED) {
            waitUs = Math.min(
                    arrears * usToPayADay - sinceUs, (waste + lastPrice - RESERVE_FOR_NEWS) * US_TO_DRAIN_A_DAY);
        } else {
            double inReserveUs = (waste + lastPrice - RESERVE) * US_TO_DRAIN_A_DAY;
            double restUs = spender.urgent() ? 0 : (double) (IN_RESERVE_EVERY_US - sinceUs);
            waitUs = Math.min((arrears + lastPrice) * usToPayADay - sinceUs, Math.max(inReserveUs, restUs));
        }
        return (long) Math.max(0, Math.min(waitUs, (waste - OPENS_AT) * US_TO_DRAIN_A_DAY));
    }
}
