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
import org.rouse.shard.proto.Finding;
import org.rouse.tuples.BatteryBudget;

/**
 * What one device has spent, and on whom. Amounts are in days of its allowance, and times are on the steady clock.
 *
 * <p>The device reports its level. It cannot tell a read that committed from one that did not, so failed rounds are priced here.
 * Each cause has a {@link Breaker}.
 */
final class DeviceBudget {
    private static final double DAY_US = 86_400e6;
    private static final long QUIET_US = 60_000_000;

    /** The pause after a firing doubles with each such rise of the level, which so settles wherever parts cost more. */
    private static final double DOUBLES_EVERY = 0.02;
    /** At this level the pause is what usual parts can keep up for ever. */
    private static final double SUSTAINED = BatteryBudget.SLOWEST - 4 * DOUBLES_EVERY;

    /** A part over a poor path costs up to this many usual ones. */
    private static final double DEAREST_PART = 4;

    /** What an attempt costs a device that is woken, locks, votes and is let go at once. */
    private static final double FAILED_PART_UC = 450;

    /** However soon an attempt ends here, its device listens until the release has come. */
    private static final double LEAST_FAILED_UC = 520;

    private static final double AWAKE_UC_A_MS = 6;

    /** Parts that were under way together, and fail this soon after the first of them, have shared their frames. */
    static final long TOGETHER_US = 100_000;

    /** No exchange with a device costs it less. */
    private static final double LEAST_PART_UC = Figures.PART_UC / 4;

    /** Whoever has spent it, rules on readings are at their slowest before commands are refused. */
    private static final double MOST_EXCUSED = BatteryBudget.SPENT - BatteryBudget.SLOWEST - 5 * DOUBLES_EVERY;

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

        Breaker breaker = new Breaker();
        long wantedUs = LONG_AGO;

        /** It is urgent, came after a quiet minute, and has yet to commit. */
        boolean owed;

        /** The turn that it has been given while it is slowed. Later commits of others do not put that off. */
        long turnUs = NO_TURN;

        Cause(boolean urgent) {
            this.urgent = urgent;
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

    /** Readers that share a kept vote ask for no part, and only the meter shows what its renewals cost. */
    private boolean roseSinceACommit;

    private double waste;
    private long settledUs;
    private long failedUs = LONG_AGO;
    private long firstTogetherUs = LONG_AGO;
    /** When the firings of rules on readings so far will have been paid for, and when the urgent ones alone will. */
    private long paidUpUs = LONG_AGO;

    private long urgentPaidUpUs = LONG_AGO;

    /** Lets the level and the waste fall up to now. A plan that gives no allowance sets no limit. */
    DeviceBudget at(long nowUs, double allowanceUa) {
        double days = (nowUs - settledUs) / DAY_US;
        settledUs = nowUs;
        dayUc = allowanceUa > 0 ? allowanceUa * DAY_US / 1e6 : Double.POSITIVE_INFINITY;
        level = Math.max(0, level - BatteryBudget.FALL * days);
        urgentShare = Math.max(0, urgentShare - BatteryBudget.FALL * days);
        commands = Math.max(0, commands - BatteryBudget.FALL * days);
        waste = Math.max(0, waste - 24 * BatteryBudget.WASTE_AN_HOUR * days);
        return this;
    }

    void heard(Spending spending) {
        double before = level;
        level = Math.min(Integer.toUnsignedLong(spending.getLevel()) / 1000.0, BatteryBudget.MUTE);
        roseSinceACommit |= level > before;
        commands = Math.min(commands, level);
    }

    /** Goes on from what an earlier leader has logged. */
    static DeviceBudget of(Booked booked, long nowUs) {
        DeviceBudget ration = new DeviceBudget();
        long aheadUs = Math.max(0, booked.getSteadyUs() - nowUs);
        ration.settledUs = booked.getSteadyUs() - aheadUs;
        ration.waste = booked.getWaste();
        ration.commands = booked.getCommands();
        ration.loggedCommands = booked.getCommands();
        for (Booked.Failing failing : booked.getFailingList()) {
            Cause cause = new Cause(failing.getUrgent());
            cause.breaker = Breaker.of(failing, aheadUs);
            cause.wantedUs = failing.getFailedSteadyUs() - aheadUs;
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
            if (cause.breaker.hasFailed()) {
                failing.add(cause.breaker
                        .book()
                        .setCause(key)
                        .setUrgent(cause.urgent)
                        .build());
            }
        });
        return Booked.newBuilder()
                .setSteadyUs(settledUs)
                .setWaste(waste)
                .setCommands(commands)
                .addAllFailing(failing.subList(Math.max(0, failing.size() - MOST_LOGGED_CAUSES), failing.size()));
    }

    /** The device will not take another part. */
    void spent() {
        level = Math.max(level, BatteryBudget.RESERVE_SPENT + DOUBLES_EVERY / 4);
    }

    /** What a part costs a device that holds it for so long, with no other. */
    static double partUc(long tookUs, AwakeTime awakeTime) {
        return Math.max(FAILED_PART_UC + AWAKE_UC_A_MS * awakeTime.awakeMs(tookUs / 1000.0), LEAST_FAILED_UC);
    }

    /** Parts that fail together have shared their listening. */
    void failed(Spender spender, TxnId txn, long tookUs, AwakeTime awakeTime, double earlierUc) {
        boolean together = settledUs - firstTogetherUs < TOGETHER_US && tookUs > settledUs - failedUs;
        firstTogetherUs = together ? firstTogetherUs : settledUs;
        long ownUs = Math.min(tookUs, settledUs - failedUs);
        failedUs = settledUs;
        double partUc = together ? AWAKE_UC_A_MS * awakeTime.awakeMs(ownUs / 1000.0) : partUc(ownUs, awakeTime);
        double cost = (earlierUc + partUc) / dayUc;
        Cause cause = reached(spender);
        cause.breaker.failed(settledUs, cost, spender.timeUs(), waste);
        cause.underWay.merge(txn, cost, Double::sum);
        if (cause.underWay.size() > MOST_UNDER_WAY) {
            cause.underWay.remove(cause.underWay.keySet().iterator().next());
        }
        waste(cost);
    }

    /** A ping costs no more than the least part. */
    void pinged() {
        waste(FAILED_PART_UC / dayUc);
    }

    private void waste(double cost) {
        waste = Math.min(waste + cost, 1);
        hasUnloggedWaste |= waste >= LEAST_LOGGED_WASTE;
    }

    /** The earlier rounds of a transaction that commits were work, not waste. */
    void committed(Spender spender, TxnId txn, boolean paid) {
        Cause cause = reached(spender);
        double refund = requireNonNullElse(cause.underWay.remove(txn), 0.0);
        hasUnloggedWaste |= cause.breaker.hasFailed() && waste >= LEAST_LOGGED_WASTE;
        waste = Math.max(0, waste - refund);
        cause.breaker = cause.breaker.committed(waste);
        cause.owed = false;
        cause.turnUs = NO_TURN;
        boolean cost = paid || roseSinceACommit;
        roseSinceACommit = false;
        if (cost && spender.onReadings()) {
            paidUpUs = Math.max(paidUpUs, settledUs) + pauseUs(levelForReadings());
            if (spender.urgent() && level >= BatteryBudget.SLOWED) {
                urgentShare = Math.min(urgentShare + DEAREST_PART * Figures.PART_UC / dayUc, 1);
                urgentPaidUpUs = Math.max(urgentPaidUpUs, settledUs)
                        + pauseUs(Math.min(levelForReadings(), BatteryBudget.SLOWED + urgentShare));
            }
        } else if (paid && level > 0 && settledUs - commandUs >= TOGETHER_US) {
            commandUs = settledUs;
            commands += LEAST_PART_UC / dayUc;
        }
    }

    /** {@code txn} is null for a rule's attempt that has yet to begin, and that will wait for as long as it is told. */
    BatteryAdmission.Ruling rule(Spender spender, @Nullable TxnId txn) {
        Cause cause = causes.get(spender.cause());
        boolean goesOn = cause != null && txn != null && cause.underWay.containsKey(txn);
        if (goesOn || goesAtOnce(spender, cause)) {
            return BatteryAdmission.Ruling.GO;
        }
        boolean owed = cause != null && cause.owed;
        long turnUs =
                cause != null && cause.turnUs != NO_TURN ? cause.turnUs : spender.urgent() ? urgentPaidUpUs : paidUpUs;
        long slowedUs =
                spender.onReadings() && levelForReadings() >= BatteryBudget.SLOWED && !owed ? turnUs - settledUs : 0;
        double limit = spender.urgent() ? BatteryBudget.RESERVE_SPENT : BatteryBudget.SPENT;
        long spentUs = owed ? 0 : (long) ((level - limit) / BatteryBudget.FALL * DAY_US);
        long waitUs = Math.max(spentUs, slowedUs);
        if (waitUs <= 0) {
            return BatteryAdmission.Ruling.GO;
        }
        Cause held = wanted(spender);
        held.turnUs = spender.onReadings() ? turnUs : NO_TURN;
        return new BatteryAdmission.Ruling(waitUs, spentUs > 0 && !spender.onReadings());
    }

    /** An urgent cause starts afresh after a quiet minute. */
    boolean needsAProbe(Spender spender) {
        Cause cause = causes.get(spender.cause());
        if (cause == null) {
            return false;
        }
        if (goesAtOnce(spender, cause)) {
            cause.breaker = new Breaker();
            return false;
        }
        return cause.breaker.needsAProbe(waste);
    }

    /** How long until the cause's breaker lets a round through. */
    long openForUs(Spender spender, Finding finding) {
        Cause cause = wanted(spender);
        return cause.breaker.waitUs(settledUs, spender, finding, waste, sharers(cause));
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

    /** Causes whose breakers are open take turns while they are wanted, and leave what may be wasted to the urgent ones. */
    private int sharers(Cause cause) {
        int sharers = 1;
        for (Cause other : causes.values()) {
            if (other != cause && other.breaker.isOpen(waste) && settledUs - other.wantedUs < QUIET_US) {
                if (other.urgent && !cause.urgent) {
                    return MOST_CAUSES;
                }
                sharers += other.urgent == cause.urgent ? 1 : 0;
            }
        }
        return sharers;
    }

    private long pauseUs(double atLevel) {
        if (atLevel < BatteryBudget.SLOWED) {
            return 0;
        }
        double sustainedUs = Figures.PART_UC / dayUc / BatteryBudget.FALL * DAY_US;
        return (long) (sustainedUs
                * StrictMath.pow(2, (Math.min(atLevel, BatteryBudget.SLOWEST) - SUSTAINED) / DOUBLES_EVERY));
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
