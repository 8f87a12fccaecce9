package org.rouse.shard.cells;

import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayTimes;
import org.rouse.shard.leading.LeaderContext;

/**
 * One gateway's <b>delay</b>: what it adds to a firing's wait, whether it serves the cell or stands by. That is the round trips to this
 * leader, and the gateway's stalls or its waits for the link to its radio, whichever are longer, since a stall shows in both.
 *
 * <p>The delay is averaged over periods of a second or more. A single stall spoils one period, so only two in a row show trouble.
 */
final class GatewayGauge {
    static final long PERIOD_US = 1_000_000;

    /** A reading, a prepare, a vote and an outcome each pass through the gateway. */
    private static final int PASSAGES = 4;

    /** About twice the whole wait in a cell that is well. */
    private static final long SLOW_US = 500_000;

    private static final int PERIODS_TO_BE_SURE = 4;
    private static final long LONGEST_US = 60_000_000;

    private static final int FIRST_VERSION_WITH_TIMES = 6;
    private static final long CALLS_APART_US = 250_000;
    private static final long NONE = Long.MAX_VALUE;

    private final LeaderContext context;
    private long boot;
    private boolean tellsTimes = true;
    private long awaitedUs = NONE;
    private long calledUs = Long.MIN_VALUE / 2;

    private long periodFromUs = NONE;
    private long sampledUs;
    private double tripsTimesSpans;
    private GatewayTimes sumsBefore = GatewayTimes.getDefaultInstance();

    private long lastUs;
    private long beforeLastUs;
    private String cause = "";
    private int slowPeriods;
    private boolean slow;

    GatewayGauge(LeaderContext context) {
        this.context = context;
    }

    /** In the last period. */
    long lastUs() {
        return lastUs;
    }

    /** In the better of the last two periods. */
    long leastUs() {
        return Math.min(lastUs, beforeLastUs);
    }

    long mostUs() {
        return Math.max(lastUs, beforeLastUs);
    }

    /** Whether it has been slow for some seconds, and has not been well for as many since. */
    boolean isSlow() {
        return slow;
    }

    boolean wasSlowLately() {
        return slowPeriods > 0;
    }

    /** What took longest when it was found slow. */
    String cause() {
        return cause;
    }

    /** The stamp for a message that is sent now. */
    long stampUs() {
        awaitedUs = tellsTimes ? Math.min(awaitedUs, context.steadyUs()) : awaitedUs;
        return context.steadyUs();
    }

    /**
     * A gateway of release 0.4.1 echoes no stamp, but it does name the session of a batch that it does not know.
     *
     * @return such a session to call it with now, or zero. A call that is unanswered is repeated.
     */
    long callingSession() {
        long nowUs = context.steadyUs();
        if (tellsTimes || nowUs - calledUs < CALLS_APART_US) {
            return 0;
        }
        calledUs = nowUs;
        awaitedUs = Math.min(awaitedUs, nowUs);
        return sessionOf(awaitedUs);
    }

    void hear(FromGateway message, long cameUs) {
        if (message.getBoot() != boot) {
            startAnew(message);
        }
        GatewayTimes times = message.getTimes();
        // The gateway had not read the awaited stamp when it sent this, so the round trip is at least that long.
        long tripUs = awaitedUs == NONE ? 0 : cameUs - awaitedUs;
        if (message.hasTimes()) {
            if (times.getTerm() == context.term()) {
                awaitedUs = times.getEchoUs() >= awaitedUs ? NONE : awaitedUs;
                tripUs = Math.max(awaitedUs == NONE ? 0 : tripUs, cameUs - times.getEchoUs() - times.getHeldUs());
            }
            sample(tripUs, times, cameUs);
        } else if (!tellsTimes && awaitedUs != NONE) {
            boolean answers = message.getUnknownSession() == sessionOf(awaitedUs);
            awaitedUs = answers ? NONE : awaitedUs;
            if (answers || tripUs >= PERIOD_US) {
                sample(tripUs, times, cameUs);
            }
        }
    }

    /** Real sessions are odd. */
    private static long sessionOf(long stampUs) {
        return stampUs << 2 | 2;
    }

    private void startAnew(FromGateway message) {
        boot = message.getBoot();
        tellsTimes = message.getNewestVersion() >= FIRST_VERSION_WITH_TIMES;
        awaitedUs = NONE;
        periodFromUs = NONE;
        lastUs = 0;
        beforeLastUs = 0;
    }

    private void sample(long tripUs, GatewayTimes sums, long cameUs) {
        if (periodFromUs == NONE) {
            beginPeriod(sums, cameUs);
        }
        // The leader's own lag is no gateway's fault.
        tripsTimesSpans += bounded((double) (tripUs - context.leaderLag().worstUs())) * (double) (cameUs - sampledUs);
        sampledUs = cameUs;
        double spanUs = (double) (cameUs - periodFromUs);
        if (spanUs >= PERIOD_US) {
            endPeriod(
                    tripsTimesSpans / spanUs * PASSAGES / 2,
                    bounded(1e6 * (sums.getStalls() - sumsBefore.getStalls()) / spanUs) * PASSAGES,
                    bounded(1e6 * (sums.getRadioWaits() - sumsBefore.getRadioWaits()) / spanUs) * PASSAGES);
            beginPeriod(sums, cameUs);
        }
    }

    private void beginPeriod(GatewayTimes sums, long atUs) {
        periodFromUs = atUs;
        sampledUs = atUs;
        tripsTimesSpans = 0;
        sumsBefore = sums;
    }

    private void endPeriod(double networkUs, double stallsUs, double radioUs) {
        beforeLastUs = lastUs;
        lastUs = (long) (networkUs + Math.max(stallsUs, radioUs));
        slowPeriods = Math.max(0, Math.min(PERIODS_TO_BE_SURE, slowPeriods + (lastUs >= SLOW_US ? 1 : -1)));
        if (!slow && slowPeriods == PERIODS_TO_BE_SURE) {
            cause = 2 * stallsUs >= Math.max(networkUs, radioUs)
                    ? "its process keeps standing still"
                    : radioUs > networkUs
                            ? "the link to its radio is slow or loses datagrams"
                            : "its messages to and from the leader are slow";
        }
        slow = slowPeriods == PERIODS_TO_BE_SURE || (slow && slowPeriods > 0);
    }

    private static double bounded(double us) {
        return Math.max(0, Math.min(us, (double) LONGEST_US));
    }
}
