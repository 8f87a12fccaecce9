package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.List;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;

/** Draws a seed's radio. */
final class Radios {
    private Radios() {}

    /** One seed in four is contended, and half of those have hidden pairs. */
    static Settings.Radio draw(Dice dice, long seed) {
        Settings.Radio queued = queued(dice);
        return switch (Math.floorMod(seed, 8)) {
            case 1 -> queued.contended(0);
            case 6 -> queued.contended(0.3);
            default -> queued;
        };
    }

    private static Settings.Radio queued(Dice dice) {
        return new Settings.Radio(
                Duration.ofMillis(dice.pick(List.of(0, 0, 0, 50, 150))),
                Duration.ofMillis(dice.pick(List.of(12, 12, 12, 50))),
                dice.pick(List.of(0.0, 0.0, 0.02, 0.2)),
                dice.pick(List.of(0.0, 0.0, 0.02, 0.2)));
    }
}
