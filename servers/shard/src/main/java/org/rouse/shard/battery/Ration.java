package org.rouse.shard.battery;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.Figures;
import org.rouse.shard.battery.Spender.Kind;
import org.rouse.shard.proto.Booked;
import org.rouse.tuples.BatteryBudget;

/**
 * One device's level, split by what raised it. Amounts are in days of its allowance.
 *
 * <p>The device meters all that it spends on transactions. Each rise goes to the kind of work that it last served, so no kind waits for
 * what another was allowed to spend. The fall pays for readings first, then for commands, and last for what is not rationed.
 */
final class Ration {
    /** The pause after a commit doubles with each such rise of the level, which so settles wherever parts cost more. */
    static final double DOUBLES_EVERY = 0.02;

    /** At this level the pause is what usual parts can keep up for ever. */
    private static final double SUSTAINED = BatteryBudget.SLOWEST - 4 * DOUBLES_EVERY;

    /** A device is silent about its level until it has spent this much. */
    private static final double FIRST_TOLD = 1;

    private static final double UNKNOWN = -1;

    /** What is rationed, and how much of that commands have added. */
    private double level;

    private double commands;
    private double unrationed;

    /** The rise that has yet to go to a kind. It counts as rationed meanwhile. */
    private double unclaimed = UNKNOWN;

    private @Nullable Kind lastServed;
    private boolean isInherited;

    /** Firmware of 0.4.1 refuses work by its whole level, so all must be rationed to leave room for {@code safety}. */
    private boolean rationsAll;

    private double loggedShares;

    static Ration of(Booked booked) {
        Ration ration = new Ration();
        ration.commands = booked.getCommands();
        ration.level = booked.getCommands();
        ration.unrationed = booked.getUnrationed();
        ration.loggedShares = ration.commands + ration.unrationed;
        ration.isInherited = ration.loggedShares > 0;
        return ration;
    }

    boolean hasNews() {
        return Math.abs(commands + unrationed - loggedShares) >= DOUBLES_EVERY;
    }

    Booked.Builder book() {
        loggedShares = commands + unrationed;
        return Booked.newBuilder().setCommands(commands).setUnrationed(unrationed);
    }

    void fall(double by) {
        unrationed = Math.max(0, unrationed - Math.max(0, by - level));
        level = Math.max(0, level - by);
        commands = Math.min(commands, level);
    }

    /** Takes the device's own figure, and tells whether that has risen. A power cut makes it forget what is beyond the ration. */
    boolean heard(double metered, boolean rationsAll) {
        this.rationsAll = rationsAll;
        double rise = metered - level - unrationed;
        unrationed = Math.max(0, unrationed + Math.min(0, rise));
        level = metered - unrationed;
        commands = Math.min(commands, level);
        if (unclaimed == UNKNOWN) {
            unclaimed = isInherited ? 0 : Math.min(Math.max(0, rise), FIRST_TOLD);
        } else {
            unclaimed += Math.max(0, rise);
        }
        claim();
        if (!rationsAll && level > BatteryBudget.MUTE) {
            unrationed += level - BatteryBudget.MUTE;
            level = BatteryBudget.MUTE;
            commands = Math.min(commands, level);
        }
        return rise > 0;
    }

    /** The device will not take another part. */
    void spent() {
        level = Math.max(level, BatteryBudget.RESERVE_SPENT + DOUBLES_EVERY / 4);
    }

    void served(Kind kind) {
        lastServed = kind == Kind.STAGE ? lastServed : kind;
        claim();
    }

    Kind countsAs(Kind kind) {
        return rationsAll ? kind.inFull() : kind;
    }

    double level() {
        return Math.min(level, BatteryBudget.MUTE);
    }

    /** The level by which work of this kind is slowed. All of it shares the last of the ration. */
    double levelFor(Kind kind) {
        double ofAll = level() - (BatteryBudget.SPENT - BatteryBudget.SLOWEST);
        return kind.isOnReadings() ? Math.max(ofAll, level() - commands) : ofAll;
    }

    boolean isEmpty() {
        return level == 0 && unrationed == 0;
    }

    /** The charge that has to be paid off after a commit at that level, before the next. */
    static double pauseUc(double atLevel) {
        return atLevel < BatteryBudget.SLOWED
                ? 0
                : Figures.PART_UC
                        * StrictMath.pow(2, (Math.min(atLevel, BatteryBudget.SLOWEST) - SUSTAINED) / DOUBLES_EVERY);
    }

    private void claim() {
        if (lastServed == null || unclaimed <= 0) {
            return;
        }
        Kind kind = countsAs(lastServed);
        double rise = Math.min(unclaimed, level - commands);
        unclaimed = 0;
        level -= rise * (1 - kind.rationedShare);
        unrationed += rise * (1 - kind.rationedShare);
        commands += kind == Kind.COMMANDS ? rise : 0;
    }
}
