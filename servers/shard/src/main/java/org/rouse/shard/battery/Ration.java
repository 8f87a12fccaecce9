package org.rouse.shard.battery;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.Spending;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Booked;
import org.rouse.tuples.BatteryRation;

/**
 * What one device has spent, and on whom. Amounts are in days of its allowance, and times are on the steady clock.
 *
 * <p>The device reports its level. Waste is estimated here, since a device cannot tell a read that committed from one that
 * did not. Only a cause that keeps failing waits, and only for its own waste or for its turn among others that still fail.
 */
final class Ration {
    private static final double DAY_US = 86_400e6;
    private static final long QUIET_US = 60_000_000;

    /** So much may be wasted at once, and as much again in each hour. */
    private static final double WASTE = 0.1;

    /** What hasty rounds may use of that. The rest is for failures that no care prevents, and only those are paced. */
    private static final double WASTE_ON_HASTE = WASTE / 2;

    private static final double US_TO_DRAIN_A_DAY = DAY_US / 24 / WASTE;

    /** The pause after a firing doubles with each such rise of the level, which so settles wherever parts cost more. */
    private static final double DOUBLES_EVERY = 0.02;
    /** At this level the pause is what usual parts can keep up for ever. */
    private static final double SUSTAINED = BatteryRation.SLOWEST - 4 * DOUBLES_EVERY;

    /** A part over a poor path costs up to this many usual ones. */
    private static final double DEAREST_PART = 4;

    /** What an attempt costs a device that is woken, locks, votes and is let go at once. */
    private static final double FAILED_PART_UC = 450;

    /** However soon an attempt ends here, its device listens until the release has come. */
    private static final double LEAST_FAILED_UC = 520;

    private static final double AWAKE_UC_A_MS = 6;

    /** Parts that were under way together, and fail this soon after the first of them, have shared their frames. */
    private static final long TOGETHER_US = 100_000;

    private static final int KEEPS_FAILING = 4;

    /** Failures say nothing of a try that has this many times as long as any of them had. */
    private static final double MORE_TIME = 1.5;

    /** No exchange with a device costs it less. */
    private static final double LEAST_PART_UC = Figures.PART_UC / 4;

    /** Whoever has spent it, rules on readings are at their slowest before commands are refused. */
    private static final double MOST_EXCUSED = BatteryRation.SPENT - BatteryRation.SLOWEST - 5 * DOUBLES_EVERY;

    /** Less waste than this, such as one brief failure, is not worth a fact. */
    private static final double LEAST_LOGGED_WASTE = 0.002;

    private static final int MOST_LOGGED_CAUSES = 32;

    private static final long FORGOTTEN_AFTER_US = 7_200_000_000L;
    private static final long NO_TURN = Long.MIN_VALUE;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final int MOST_CAUSES = 4_096;
    private static final int MOST_UNDER_WAY = 32;

    private static final class Cause {
        final boolean urgent;

        /** Its newest transactions that have failed a round here, and what each has wasted unless it commits. */
        final Map<TxnId, Double> underWay = new LinkedHashMap<>(2);

        /** Since its last commit, and those of them that are held against it. Parts that fail together count once. */
        int failures;

        int counted;

        /** As of its last failure. */
        double waste;

        double lastWasted;
        long mostTimeUs;
        boolean inherited;
        long failedUs = LONG_AGO;
        long countedUs = LONG_AGO;
        long wantedUs = LONG_AGO;

        /** Until then it is taken to be waiting for a try. */
        long waitsUntilUs = LONG_AGO;

        /** It is urgent, came after a quiet minute, and has yet to commit. */
        boolean owed;

        /** The turn that it has been given while it is slowed. Later commits of others do not put that off. */
        long turnUs = NO_TURN;

        Cause(boolean urgent) {
            this.urgent = urgent;
        }

        double wasteAt(long nowUs) {
            return Math.max(0, waste - (nowUs - failedUs) / US_TO_DRAIN_A_DAY);
        }

        boolean keepsFailing() {
            return counted >= KEEPS_FAILING || (counted > 0 && failures >= KEEPS_FAILING && waste > WASTE);
        }
    }

    /** The least recently wanted first. */
    private final Map<Integer, Cause> causes = new LinkedHashMap<>(4);

    private double dayUc;
    private double level;

    /** The most that urgent rules on readings can have added to the level since it reached that at which rules are slowed. */
    private double urgentShare;

    /** The least that events and clients' commands have added to the level. Rules on readings are not slowed for that. */
    private double commands;

    private long commandUs = LONG_AGO;
    private double loggedCommands;
    private boolean hasUnloggedWaste;

    private double waste;
    private long settledUs;
    private long failedUs = LONG_AGO;
    private long firstTogetherUs = LONG_AGO;
    /** When the firings of rules on readings so far will have been paid for, and when the urgent ones alone will. */
    private long paidUpUs = LONG_AGO;

    private long urgentPaidUpUs = LONG_AGO;

    /** Lets the level and the waste fall up to now. A plan that gives no allowance sets no limit. */
    Ration at(long nowUs, double allowanceUa) {
        double days = (nowUs - settledUs) / DAY_US;
        settledUs = nowUs;
        dayUc = allowanceUa > 0 ? allowanceUa * DAY_US / 1e6 : Double.POSITIVE_INFINITY;
        level = Math.max(0, level - BatteryRation.FALL * days);
        urgentShare = Math.max(0, urgentShare - BatteryRation.FALL * days);
        commands = Math.max(0, commands - BatteryRation.FALL * days);
        waste = Math.max(0, waste - 24 * WASTE * days);
        return this;
    }

    void heard(Spending spending) {
        level = Math.min(Integer.toUnsignedLong(spending.getLevel()) / 1000.0, BatteryRation.MUTE);
        commands = Math.min(commands, level);
    }

    /** Goes on from what an earlier leader has logged. */
    static Ration of(Booked booked, long nowUs) {
        Ration ration = new Ration();
        long aheadUs = Math.max(0, booked.getSteadyUs() - nowUs);
        ration.settledUs = booked.getSteadyUs() - aheadUs;
        ration.waste = booked.getWaste();
        ration.commands = booked.getCommands();
        ration.loggedCommands = booked.getCommands();
        for (Booked.Failing failing : booked.getFailingList()) {
            Cause cause = new Cause(failing.getUrgent());
            cause.failures = failing.getFailures();
            cause.counted = failing.getCounted();
            cause.waste = failing.getWaste();
            cause.lastWasted = failing.getLastWasted();
            cause.mostTimeUs = failing.getMostTimeUs();
            cause.failedUs = failing.getFailedSteadyUs() - aheadUs;
            cause.inherited = true;
            cause.wantedUs = cause.failedUs;
            cause.waitsUntilUs = cause.failedUs + QUIET_US;
            ration.causes.put(failing.getCause(), cause);
        }
        return ration;
    }

    /** Whether the next leader would go wrong without a new {@link #book}. */
    boolean hasNews() {
        return hasUnloggedWaste || commands - loggedCommands >= DOUBLES_EVERY / 2;
    }

    Booked.Builder book() {
        hasUnloggedWaste = false;
        loggedCommands = commands;
        List<Booked.Failing> failing = new ArrayList<>();
        causes.forEach((key, cause) -> {
            if (cause.failures > 0) {
                failing.add(Booked.Failing.newBuilder()
                        .setCause(key)
                        .setUrgent(cause.urgent)
                        .setFailures(cause.failures)
                        .setCounted(cause.counted)
                        .setWaste(cause.waste)
                        .setLastWasted(cause.lastWasted)
                        .setFailedSteadyUs(cause.failedUs)
                        .setMostTimeUs(cause.mostTimeUs)
                        .build());
            }
        });
        return Booked.newBuilder()
                .setSteadyUs(settledUs)
                .setWaste(waste)
                .setCommands(commands)
                .addAllFailing(failing.subList(Math.max(0, failing.size() - MOST_LOGGED_CAUSES), failing.size()));
    }

    /** Zero unless the cause failed so many times under earlier leaders, and has not been tried since. */
    double inheritedWaste(Spender spender, int leastFailures) {
        Cause cause = causes.get(spender.cause());
        return cause == null || !cause.inherited || cause.failures < leastFailures ? 0 : cause.wasteAt(settledUs);
    }

    /** The device will not take another part. */
    void spent() {
        level = Math.max(level, BatteryRation.RESERVE_SPENT + DOUBLES_EVERY / 4);
    }

    /** What a part costs a device that holds it for so long, with no other. */
    static double partUc(long tookUs, Listening listening) {
        return Math.max(FAILED_PART_UC + AWAKE_UC_A_MS * listening.awakeMs(tookUs / 1000.0), LEAST_FAILED_UC);
    }

    /** Gives what it has booked. Parts that fail together have shared their listening. */
    double failed(Spender spender, TxnId txn, long tookUs, Listening listening, double earlierUc, boolean counts) {
        boolean together = settledUs - firstTogetherUs < TOGETHER_US && tookUs > settledUs - failedUs;
        firstTogetherUs = together ? firstTogetherUs : settledUs;
        long ownUs = Math.min(tookUs, settledUs - failedUs);
        failedUs = settledUs;
        double partUc = together ? AWAKE_UC_A_MS * listening.awakeMs(ownUs / 1000.0) : partUc(ownUs, listening);
        double cost = (earlierUc + partUc) / dayUc;
        Cause cause = reached(spender);
        if (settledUs - cause.countedUs >= TOGETHER_US || cause.failures == 0) {
            cause.countedUs = settledUs;
            cause.failures++;
            cause.counted += counts ? 1 : 0;
        }
        cause.waste = Math.min(cause.wasteAt(settledUs) + cost, 1);
        cause.lastWasted = cause.underWay.merge(txn, cost, Double::sum);
        cause.failedUs = settledUs;
        cause.inherited = false;
        cause.mostTimeUs = Math.max(cause.mostTimeUs, spender.timeUs());
        cause.waitsUntilUs = settledUs + QUIET_US;
        if (cause.underWay.size() > MOST_UNDER_WAY) {
            cause.underWay.remove(cause.underWay.keySet().iterator().next());
        }
        waste = Math.min(waste + cost, 1);
        hasUnloggedWaste |= waste >= LEAST_LOGGED_WASTE;
        return cost;
    }

    /** The earlier rounds of a transaction that commits were work, not waste. */
    void committed(Spender spender, TxnId txn, boolean paid) {
        Cause cause = reached(spender);
        double refund = requireNonNullElse(cause.underWay.remove(txn), 0.0);
        hasUnloggedWaste |= cause.failures > 0 && waste >= LEAST_LOGGED_WASTE;
        waste = Math.max(0, waste - refund);
        cause.waste = Math.max(0, cause.waste - refund);
        cause.failures = 0;
        cause.counted = 0;
        cause.mostTimeUs = 0;
        cause.owed = false;
        cause.turnUs = NO_TURN;
        if (paid && spender.onReadings()) {
            paidUpUs = Math.max(paidUpUs, settledUs) + pauseUs(levelForReadings());
            if (spender.urgent() && level >= BatteryRation.SLOWED) {
                urgentShare = Math.min(urgentShare + DEAREST_PART * Figures.PART_UC / dayUc, 1);
                urgentPaidUpUs = Math.max(urgentPaidUpUs, settledUs)
                        + pauseUs(Math.min(levelForReadings(), BatteryRation.SLOWED + urgentShare));
            }
        } else if (paid && level > 0 && settledUs - commandUs >= TOGETHER_US) {
            commandUs = settledUs;
            commands += LEAST_PART_UC / dayUc;
        }
    }

    /** {@code txn} is null for a rule's attempt that has yet to begin, and that will wait for as long as it is told. */
    Rations.Ruling rule(Spender spender, @Nullable TxnId txn) {
        Cause cause = causes.get(spender.cause());
        boolean goesOn = cause != null && txn != null && cause.underWay.containsKey(txn);
        if (goesOn || goesAtOnce(spender, cause)) {
            return Rations.Ruling.GO;
        }
        boolean owed = cause != null && cause.owed;
        long turnUs =
                cause != null && cause.turnUs != NO_TURN ? cause.turnUs : spender.urgent() ? urgentPaidUpUs : paidUpUs;
        long slowedUs =
                spender.onReadings() && levelForReadings() >= BatteryRation.SLOWED && !owed ? turnUs - settledUs : 0;
        double limit = spender.urgent() ? BatteryRation.RESERVE_SPENT : BatteryRation.SPENT;
        long spentUs = owed ? 0 : (long) ((level - limit) / BatteryRation.FALL * DAY_US);
        long pacedUs = cause == null || spender.timeUs() > MORE_TIME * cause.mostTimeUs ? 0 : pacedUs(cause);
        long waitUs = Math.max(spentUs, Math.max(slowedUs, pacedUs));
        if (waitUs <= 0) {
            return Rations.Ruling.GO;
        }
        Cause held = wanted(spender);
        held.turnUs = spender.onReadings() ? turnUs : NO_TURN;
        held.waitsUntilUs = settledUs + QUIET_US + (txn == null ? waitUs : 0);
        return new Rations.Ruling(waitUs, spentUs > 0 && !spender.onReadings());
    }

    boolean affordsHaste(Spender spender) {
        Cause cause = causes.get(spender.cause());
        return waste <= WASTE_ON_HASTE || cause == null || cause.wasteAt(settledUs) == 0 || goesAtOnce(spender, cause);
    }

    boolean affordsExcuse(Spender spender) {
        Cause cause = causes.get(spender.cause());
        return cause == null || cause.wasteAt(settledUs) + cause.lastWasted <= WASTE;
    }

    boolean isWastedOn() {
        return waste > WASTE;
    }

    boolean isIdle() {
        return level == 0 && waste == 0 && commands == 0;
    }

    private boolean goesAtOnce(Spender spender, @Nullable Cause cause) {
        return spender.urgent() && (cause == null || settledUs - cause.wantedUs >= QUIET_US);
    }

    private double levelForReadings() {
        return level - Math.min(commands, MOST_EXCUSED);
    }

    /** Those that still keep failing take turns, and leave what may be wasted to the urgent ones. */
    private long pacedUs(Cause cause) {
        if (!cause.keepsFailing() || !isWastedOn()) {
            return 0;
        }
        double excess = waste - WASTE;
        int turns = 1;
        for (Cause other : causes.values()) {
            if (other != cause && other.keepsFailing() && other.waitsUntilUs > settledUs) {
                if (other.urgent && !cause.urgent) {
                    return (long) (excess * US_TO_DRAIN_A_DAY);
                }
                turns += other.urgent == cause.urgent ? 1 : 0;
            }
        }
        double untilItsTurn = turns * cause.lastWasted - (settledUs - cause.failedUs) / US_TO_DRAIN_A_DAY;
        double own = Math.max(cause.wasteAt(settledUs) - WASTE, untilItsTurn);
        return (long) (Math.min(excess, own) * US_TO_DRAIN_A_DAY);
    }

    private long pauseUs(double atLevel) {
        if (atLevel < BatteryRation.SLOWED) {
            return 0;
        }
        double sustainedUs = Figures.PART_UC / dayUc / BatteryRation.FALL * DAY_US;
        return (long) (sustainedUs
                * StrictMath.pow(2, (Math.min(atLevel, BatteryRation.SLOWEST) - SUSTAINED) / DOUBLES_EVERY));
    }

    private Cause reached(Spender spender) {
        Cause known = causes.get(spender.cause());
        boolean wasQuiet = known == null || settledUs - known.wantedUs >= QUIET_US;
        Cause cause = wanted(spender);
        cause.owed |= wasQuiet && spender.urgent();
        return cause;
    }

    private Cause wanted(Spender spender) {
        Cause known = causes.remove(spender.cause());
        Cause cause = known != null && known.urgent == spender.urgent() ? known : new Cause(spender.urgent());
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
