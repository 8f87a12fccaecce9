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
import org.rouse.shard.battery.Spender.Kind;
import org.rouse.shard.proto.Booked;
import org.rouse.shard.proto.Finding;
import org.rouse.tuples.BatteryBudget;

/**
 * What one device has spent, and on whom. Amounts are in days of its allowance, and times are on the steady clock.
 *
 * <p>The device reports its level, which a {@link Ration} keeps. It cannot tell a read that committed from one that did not, so failed rounds are priced here.
 * Each cause has a {@link Breaker}.
 */
final class DeviceBudget {
    private static final double DAY_US = 86_400e6;
    private static final long QUIET_US = 60_000_000;

    /** A part over a poor path costs up to this many usual ones. */
    private static final double DEAREST_PART = 4;

    /** What an attempt costs a device that is woken, locks, votes and is let go at once. */
    private static final double FAILED_PART_UC = 450;

    /** However soon an attempt ends here, its device listens until the release has come. */
    private static final double LEAST_FAILED_UC = 520;

    private static final double AWAKE_UC_A_MS = 6;

    /** Parts that were under way together, and fail this soon after the first of them, have shared their frames. */
    static final long TOGETHER_US = 100_000;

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
    private Ration ration = new Ration();

    /** The most that urgent rules on readings can have added to the level since it reached that at which rules are slowed. */
    private double urgentShare;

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
    private long commandsPaidUpUs = LONG_AGO;

    /** Lets the level and the waste fall up to now. A plan that gives no allowance sets no limit. */
    DeviceBudget at(long nowUs, double allowanceUa) {
        double days = (nowUs - settledUs) / DAY_US;
        settledUs = nowUs;
        dayUc = allowanceUa > 0 ? allowanceUa * DAY_US / 1e6 : Double.POSITIVE_INFINITY;
        ration.fall(BatteryBudget.FALL * days);
        urgentShare = Math.max(0, urgentShare - BatteryBudget.FALL * days);
        waste = Math.max(0, waste - 24 * BatteryBudget.WASTE_AN_HOUR * days);
        return this;
    }

    /** {@code rationsAll} says that the device or the log cannot yet set any spending apart. */
    void heard(Spending spending, boolean rationsAll) {
        roseSinceACommit |= ration.heard(Integer.toUnsignedLong(spending.getLevel()) / 1000.0, rationsAll);
    }

    /** Goes on from what an earlier leader has logged. */
    static DeviceBudget of(Booked booked, long nowUs) {
        DeviceBudget budget = new DeviceBudget();
        long aheadUs = Math.max(0, booked.getSteadyUs() - nowUs);
        budget.settledUs = booked.getSteadyUs() - aheadUs;
        budget.waste = booked.getWaste();
        budget.ration = Ration.of(booked);
        for (Booked.Failing failing : booked.getFailingList()) {
            Cause cause = new Cause(failing.getUrgent());
            cause.breaker = Breaker.of(failing, aheadUs);
            cause.wantedUs = failing.getFailedSteadyUs() - aheadUs;
            budget.causes.put(failing.getCause(), cause);
        }
        return budget;
    }

    /** Whether the next leader would go wrong without a new {@link #book}. */
    boolean hasNews() {
        return hasUnloggedWaste || ration.hasNews();
    }

    Booked.Builder book() {
        hasUnloggedWaste = false;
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
        return ration.book()
                .setSteadyUs(settledUs)
                .setWaste(waste)
                .addAllFailing(failing.subList(Math.max(0, failing.size() - MOST_LOGGED_CAUSES), failing.size()));
    }

    /** The device will not take another part. */
    void spent() {
        ration.spent();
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
        ration.served(spender.kind());
        cause.breaker.failed(settledUs, cost, spender, waste);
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
        Kind kind = ration.countsAs(spender.kind());
        if (cost) {
            ration.served(kind);
        }
        double level = ration.levelFor(kind);
        if (cost && kind.isOnReadings()) {
            paidUpUs = Math.max(paidUpUs, settledUs) + pauseUs(level);
            if (spender.urgent() && ration.level() >= BatteryBudget.SLOWED) {
                urgentShare = Math.min(urgentShare + DEAREST_PART * Figures.PART_UC / dayUc, 1);
                urgentPaidUpUs = Math.max(urgentPaidUpUs, settledUs)
                        + pauseUs(Math.min(level, BatteryBudget.SLOWED + urgentShare));
            }
        } else if (paid && kind == Kind.COMMANDS) {
            commandsPaidUpUs = Math.max(commandsPaidUpUs, settledUs + pauseUs(level));
        }
    }

    /** {@code txn} is null for a rule's attempt that has yet to begin, and that will wait for as long as it is told. */
    BatteryAdmission.Ruling rule(Spender spender, @Nullable TxnId txn) {
        Cause cause = causes.get(spender.cause());
        Kind kind = ration.countsAs(spender.kind());
        boolean goesOn = cause != null && txn != null && cause.underWay.containsKey(txn);
        if (kind == Kind.EVENTS || goesOn || goesAtOnce(spender, cause) || (cause != null && cause.owed)) {
            return BatteryAdmission.Ruling.GO;
        }
        long turnUs;
        if (!kind.isOnReadings()) {
            turnUs = spender.urgent() ? LONG_AGO : commandsPaidUpUs;
        } else if (cause != null && cause.turnUs != NO_TURN) {
            turnUs = cause.turnUs;
        } else {
            turnUs = spender.urgent() ? urgentPaidUpUs : paidUpUs;
        }
        long slowedUs = ration.levelFor(kind) >= BatteryBudget.SLOWED ? turnUs - settledUs : 0;
        long spentUs = spender.urgent() ? usToFall(ration.level() - BatteryBudget.RESERVE_SPENT) : 0;
        long waitUs = Math.max(spentUs, slowedUs);
        if (waitUs <= 0) {
            return BatteryAdmission.Ruling.GO;
        }
        wanted(spender).turnUs = kind.isOnReadings() ? turnUs : NO_TURN;
        return new BatteryAdmission.Ruling(waitUs, !kind.isOnReadings());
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
        return ration.isEmpty() && waste == 0;
    }

    private boolean goesAtOnce(Spender spender, @Nullable Cause cause) {
        return spender.urgent() && (cause == null || settledUs - cause.wantedUs >= QUIET_US);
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
        return usToFall(Ration.pauseUc(atLevel) / dayUc);
    }

    private static long usToFall(double days) {
        return (long) (days / BatteryBudget.FALL * DAY_US);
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
