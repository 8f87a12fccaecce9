package org.rouse.simulation.soak;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.record.Energy;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.Dice;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.BatteryBudget;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/**
 * What a rough seed picks: a crowded cell, a wide or shared rule, a burst of changes or a long outage, at a size and on a
 * radio of its own. A firing is never lost. It is late only if a battery's ration holds it back, or if its rule is one of the
 * {@link RefusedRules}.
 */
record RoughTrial(RoughRecipe recipe, Conditions conditions) {
    /** From a change, or from the end of a fault if that is later, until its rule has acted. */
    private static final Duration RECOVERY = Duration.ofSeconds(10);
    /** The same, where one moment brings work for the whole cell. */
    private static final Duration RECOVERY_FROM_BURST = Duration.ofSeconds(30);

    /** The longest pause of a rule that the ration has slowed, at the default allowance. */
    private static final Duration SLOWED_PAUSE = Duration.ofMinutes(5);

    private static final Comparator<Energy> BY_TIME = Comparator.comparingLong(Energy::atUs);
    private static final int MOST_SHOWN = 3;

    static RoughTrial of(long seed) {
        Dice dice = new Dice(seed);
        RoughWorkload workload = dice.pick(List.of(RoughWorkload.values()));
        int cells = dice.between(1, 2);
        int mostRooms = mostRoomsACell(workload);
        int rooms = cells * dice.between((mostRooms + 3) / 4, mostRooms);
        return new RoughTrial(
                new RoughRecipe(workload, cells, rooms, seconds(workload, dice), 0, seed),
                new Conditions(workload != RoughWorkload.DEEP && dice.chance(0.4), Radios.draw(dice, seed)));
    }

    /** A trial that is long enough to spend a ration goes on until its last change is due. */
    Scenario scenario() {
        Scenario scenario = conditions.imposeOn(recipe.generate());
        Settings settings = scenario.settings();
        return recipe.workload() != RoughWorkload.HEATING_LOOP
                ? scenario
                : scenario.withSettings(settings.withDuration(
                        settings.duration().plus(SLOWED_PAUSE).plus(recovery())));
    }

    /** What is demanded beyond the promises: every rule keeps up, and one that rests between firings is not starved. */
    List<String> doubts(History history) {
        return doubts(history, rule -> true);
    }

    /** The same, of these rules only. */
    List<String> doubts(History history, Predicate<Rule> demanded) {
        List<Expected> expected = Expected.in(history);
        Stream<String> late = expected.stream()
                .filter(firing -> demanded.test(firing.rule()))
                .filter(firing -> !isServedInTime(history, expected, firing))
                .map(firing -> "slow-recovery: " + firing.rule().name() + " had not served row "
                        + firing.stimulus().row() + " of stimuli.csv "
                        + recovery().toSeconds() + " s after it could");
        long warmupUs = Times.micros(history.scenario().settings().warmup());
        Stream<String> starved = history.scenario().site().rules().stream()
                .filter(rule -> !rule.rest().isZero() && demanded.test(rule))
                .filter(rule -> history.firings(rule).stream().noneMatch(commit -> commit.decidedUs() > warmupUs))
                .map(rule -> "starved: " + rule.name() + " never committed after the warm-up");
        return Stream.concat(late.limit(MOST_SHOWN), starved).toList();
    }

    Duration recovery() {
        return switch (recipe.workload()) {
            case OUTAGE, SHARED_SENSOR, DEEP, HEATING_LOOP -> RECOVERY;
            default -> RECOVERY_FROM_BURST;
        };
    }

    private boolean isServedInTime(History history, List<Expected> expected, Expected firing) {
        long healedUs = healedUs(history.scenario().settings().faults());
        long dueUs = Math.max(firing.stimulus().atUs(), healedUs) + Times.micros(recovery());
        long slowedUs = dueUs + Times.micros(SLOWED_PAUSE);
        return isServedBy(history, expected, firing, dueUs)
                || (isRationed(history, firing) && isServedBy(history, expected, firing, slowedUs));
    }

    /** Whether, by the hardware's last meter before the change, one of the rule's devices had spent enough to be slowed. */
    private static boolean isRationed(History history, Expected firing) {
        long changedUs = firing.stimulus().atUs();
        Set<String> bags = firing.rule().lines().stream().map(Line::bag).collect(Collectors.toSet());
        return !isEvent(history, firing)
                && firing.rule().priority() != Priority.SAFETY
                && history.record().energy().stream()
                        .filter(meter -> bags.contains(meter.device()) && meter.atUs() <= changedUs)
                        .collect(Collectors.toMap(Energy::device, meter -> meter, BinaryOperator.maxBy(BY_TIME)))
                        .values()
                        .stream()
                        .anyMatch(meter -> level(history, meter, changedUs) >= BatteryBudget.SLOWED);
    }

    /** Each lock since the meter was read is taken to have cost what those before did. */
    private static double level(History history, Energy meter, long atUs) {
        List<Long> locksUs = requireNonNull(history.device(meter.device())).locks().stream()
                .map(lock -> lock.taken().atUs())
                .filter(takenUs -> takenUs >= 0 && takenUs <= atUs)
                .toList();
        long metered =
                locksUs.stream().filter(takenUs -> takenUs <= meter.atUs()).count();
        double spentDays = (meter.extraUc() - meter.unavoidableUc()) / meter.allowanceUcADay();
        return spentDays * locksUs.size() / Math.max(1, metered)
                - BatteryBudget.FALL * (double) atUs / (double) Times.micros(Duration.ofDays(1));
    }

    /** A later reading stands in for an earlier one. Each event needs its own firing. */
    private static boolean isServedBy(History history, List<Expected> expected, Expected firing, long dueUs) {
        return isServedBy(firing, dueUs)
                || (!isEvent(history, firing)
                        && expected.stream()
                                .filter(later ->
                                        later.rule().name().equals(firing.rule().name()))
                                .anyMatch(later -> later.stimulus().row()
                                                > firing.stimulus().row()
                                        && isServedBy(later, dueUs)));
    }

    private static boolean isServedBy(Expected firing, long dueUs) {
        return firing.waitUs() <= dueUs - firing.stimulus().atUs();
    }

    private static boolean isEvent(History history, Expected firing) {
        SiteDevice device = requireNonNull(
                history.scenario().site().device(firing.stimulus().device()));
        return device.points().get(0).role() == Point.Role.EVENT;
    }

    private static long healedUs(List<Fault> faults) {
        return faults.stream()
                .mapToLong(fault -> fault.trigger() instanceof Fault.At at && fault.lasts() != null
                        ? Times.micros(at.time().plus(fault.lasts()))
                        : 0)
                .max()
                .orElse(0);
    }

    private static int mostRoomsACell(RoughWorkload workload) {
        return switch (workload) {
            case CROWDED_ALARM -> 200;
            case DAYLIGHT, READ_ALL, FIRE_MODE -> 100;
            case SHARED_FAN, SHARED_SENSOR -> 50;
            case ALL_AT_ONCE, POWER_BACK, OUTAGE, HIGHEST_ZONE, DEEP -> 26;
            case HEATING_LOOP -> 4;
        };
    }

    private static int seconds(RoughWorkload workload, Dice dice) {
        return switch (workload) {
            case OUTAGE -> dice.pick(List.of(200, 400, 1_500));
            case HEATING_LOOP -> dice.between(1, 12) * 3_600;
            default -> workload.leastSeconds() + dice.between(20, 90);
        };
    }
}
