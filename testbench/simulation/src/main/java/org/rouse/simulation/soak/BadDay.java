package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.soak.RandomSite.Spot;
import org.rouse.site.Point.Role;
import org.rouse.tuples.Value;

/** Gives some seeds a log that is slow for longer than any other fault lasts, a surge of readings and events, or both. */
final class BadDay {
    private static final int ONE_SEED_IN = 29;
    private static final int REMAINDER = 10;

    private final Dice dice;
    private final boolean surges;
    private final boolean slowsTheLog;
    private final int fromMs;
    private final int untilMs;

    /** It has dice of its own, so that the other seeds mean what they did without it. */
    BadDay(long seed, int spanMs) {
        dice = new Dice(-3 * seed);
        boolean isDrawn = seed % ONE_SEED_IN == REMAINDER;
        surges = isDrawn && dice.chance(0.7);
        slowsTheLog = isDrawn && (!surges || dice.chance(0.6));
        fromMs = dice.between(0, spanMs - 1);
        untilMs = isDrawn ? fromMs + dice.between(8_000, 25_000) : 0;
    }

    Duration end() {
        return Duration.ofMillis(untilMs);
    }

    List<Stimulus> addedTo(List<Stimulus> stimuli, RandomSite randomSite) {
        if (!surges) {
            return stimuli;
        }
        List<Stimulus> all = new ArrayList<>(stimuli);
        for (Spot spot : dice.pick(randomSite.spots(Role.SENSOR, Role.EVENT), dice.between(1, 3))) {
            int longestGapMs = dice.pick(List.of(300, 1_000, 3_000));
            for (int atMs = fromMs; atMs < untilMs; atMs += dice.between(50, longestGapMs)) {
                all.add(new Stimulus(
                        0, atMs * 1_000L, spot.device(), spot.point(), Value.of(dice.between(0, 9)), List.of()));
            }
        }
        all.sort(Comparator.comparingLong(Stimulus::atUs));
        List<Stimulus> rows = new ArrayList<>();
        for (Stimulus each : all) {
            rows.add(new Stimulus(rows.size() + 1, each.atUs(), each.device(), each.point(), each.value(), List.of()));
        }
        return rows;
    }

    List<Fault> addedToFaults(List<Fault> faults) {
        List<Fault> all = new ArrayList<>(faults);
        if (slowsTheLog) {
            all.add(new Fault(
                    new Fault.At(Duration.ofMillis(fromMs)),
                    Fault.Action.SLOW_DISK,
                    new Fault.AllCoordinators(),
                    Duration.ofMillis(untilMs - fromMs)));
        }
        return all;
    }
}
