package org.rouse.shard.battery;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.Spending;
import org.rouse.messages.proto.TxnId;
import org.rouse.tuples.BatteryRation;

/**
 * What one device has spent, and on whom. Amounts are in days of its allowance, and times are on the steady clock.
 *
 * <p>The device reports its level. Waste is estimated here, since a device cannot tell a read that committed from one that
 * did not. Only a cause whose last few attempts all failed waits for the waste to drain, so work never pays for another's waste.
 */
final class Ration {
    private static final double DAY_US = 86_400e6;
    private static final long QUIET_US = 60_000_000;

    /** So much may be wasted at once, and as much again in each hour. */
    private static final double WASTE = 0.1;

    /** The pause after a firing doubles with each such rise of the level, which so settles wherever parts cost more. */
    private static final double DOUBLES_EVERY = 0.02;
    /** At this level the pause is what usual parts can keep up for ever. */
    private static final double SUSTAINED = BatteryRation.SLOWEST - 4 * DOUBLES_EVERY;

    /** What an attempt costs a device that is woken, locks, votes and is let go at once. */
    private static final double FAILED_PART_UC = 450;

    private static final double AWAKE_UC_A_MS = 6;

    /** Parts that fail this close to each other have shared their frames. */
    private static final long TOGETHER_US = 100_000;

    private static final int KEEPS_FAILING = 4;

    private static final long FORGOTTEN_AFTER_US = 7_200_000_000L;
    private static final long NO_TURN = Long.MIN_VALUE;
    private static final int MOST_CAUSES = 4_096;

    private static final class Cause {
        /** The newest transaction that reached the device, and what its rounds have wasted unless it commits. */
        @Nullable
        TxnId txn;

        double wasted;
        /** Since its last commit. Parts that fail together count once. */
        int failures;

        long wantedUs;

        /** The turn that it has been given while it is slowed. Later commits of others do not put that off. */
        long turnUs = NO_TURN;
    }

    /** The least recently wanted first. */
    private final Map<Integer, Cause> causes = new LinkedHashMap<>(4);

    private double dayUc;
    private double level;
    private double waste;
    private long settledUs;
    private long failedUs = Long.MIN_VALUE / 2;
    /** When the firings of rules on readings so far will have been paid for. */
    private long paidUpUs = Long.MIN_VALUE / 2;

    /** Lets the level and the waste fall up to now. A plan that gives no allowance sets no limit. */
    Ration at(long nowUs, double allowanceUa) {
        double days = (nowUs - settledUs) / DAY_US;
        settledUs = nowUs;
        dayUc = allowanceUa > 0 ? allowanceUa * DAY_US / 1e6 : Double.POSITIVE_INFINITY;
        level = Math.max(0, level - BatteryRation.FALL * days);
        waste = Math.max(0, waste - 24 * WASTE * days);
        return this;
    }

    void heard(Spending spending) {
        level = Math.min(Integer.toUnsignedLong(spending.getLevel()) / 1000.0, BatteryRation.MUTE);
    }

    /** The device will not take another part. */
    void spent() {
        level = Math.max(level, BatteryRation.SPENT + DOUBLES_EVERY / 4);
    }

    /** Parts that fail together have shared their listening. */
    void failed(Spender spender, TxnId txn, long tookUs, Listening listening) {
        boolean together = settledUs - failedUs < TOGETHER_US;
        double tookMs = Math.min(tookUs, settledUs - failedUs) / 1000.0;
        failedUs = settledUs;
        double costUc = (together ? 0 : FAILED_PART_UC) + AWAKE_UC_A_MS * listening.awakeMs(tookMs);
        Cause cause = reached(spender, txn);
        cause.failures += together && cause.failures > 0 ? 0 : 1;
        cause.wasted += costUc / dayUc;
        waste = Math.min(waste + costUc / dayUc, 1);
    }

    /** The earlier rounds of a transaction that commits were work, not waste. */
    void committed(Spender spender, TxnId txn, boolean paid) {
        Cause cause = reached(spender, txn);
        waste = Math.max(0, waste - cause.wasted);
        cause.wasted = 0;
        cause.failures = 0;
        cause.turnUs = NO_TURN;
        if (paid && spender.onReadings()) {
            paidUpUs = Math.max(paidUpUs, settledUs) + pauseUs();
        }
    }

    /** {@code txn} is null for an attempt that has yet to begin. */
    Rations.Ruling rule(Spender spender, @Nullable TxnId txn) {
        Cause cause = causes.get(spender.cause());
        boolean goesOn = cause != null && txn != null && txn.equals(cause.txn);
        if (goesOn || (spender.urgent() && (cause == null || settledUs - cause.wantedUs >= QUIET_US))) {
            return Rations.Ruling.GO;
        }
        long turnUs = cause != null && cause.turnUs != NO_TURN ? cause.turnUs : paidUpUs;
        long slowedUs = spender.onReadings() && level >= BatteryRation.SLOWED ? turnUs - settledUs : 0;
        long pacedUs =
                cause == null || cause.failures < KEEPS_FAILING ? 0 : (long) ((waste - WASTE) / (24 * WASTE) * DAY_US);
        long spentUs = (long) ((level - BatteryRation.SPENT) / BatteryRation.FALL * DAY_US);
        long waitUs = Math.max(spentUs, Math.max(slowedUs, pacedUs));
        if (waitUs <= 0) {
            return Rations.Ruling.GO;
        }
        wanted(spender).turnUs = spender.onReadings() ? turnUs : NO_TURN;
        return new Rations.Ruling(waitUs, spentUs > 0 && !spender.onReadings());
    }

    boolean isIdle() {
        return level == 0 && waste == 0;
    }

    private long pauseUs() {
        if (level < BatteryRation.SLOWED) {
            return 0;
        }
        double sustainedUs = Figures.PART_UC / dayUc / BatteryRation.FALL * DAY_US;
        return (long)
                (sustainedUs * StrictMath.pow(2, (Math.min(level, BatteryRation.SLOWEST) - SUSTAINED) / DOUBLES_EVERY));
    }

    private Cause reached(Spender spender, TxnId txn) {
        Cause cause = wanted(spender);
        cause.wasted = txn.equals(cause.txn) ? cause.wasted : 0;
        cause.txn = txn;
        return cause;
    }

    private Cause wanted(Spender spender) {
        Cause known = causes.remove(spender.cause());
        Cause cause = known != null ? known : new Cause();
        for (var oldest = causes.values().iterator(); oldest.hasNext(); oldest.remove()) {
            if (settledUs - oldest.next().wantedUs < FORGOTTEN_AFTER_US && causes.size() < MOST_CAUSES) {
                break;
            }
        }
        causes.put(spender.cause(), cause);
        cause.wantedUs = settledUs;
        return cause;
    }
}
