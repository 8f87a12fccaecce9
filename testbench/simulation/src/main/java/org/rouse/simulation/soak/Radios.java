package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.List;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;

/** Draws a seed's radio. */
final class Radios {
    private Radios() {}

    /** One in three is contended, and half of those have hidden pairs. */
    static Settings.Radio draw(Dice dice) {
        Settings.Radio queued = queued(dice);
        return dice.chance(1.0 / 3) ? queued.contended(dice.pick(List.of(0.0, 0.3))) : queued;
    }

    static Settings.Radio queued(Dice dice) {
        return new Settings.Radio(
                Duration.ofMillis(dice.pick(List.of(0, 0, 0, 50, 150))),
                Duration.ofMillis(dice.pick(List.of(12, 12, 12, 50))),
                dice.pick(List.of(0.0, 0.0, 0.02, 0.2)),
                dice.pick(List.of(0.0, 0.0, 0.02, 0.2)));
    }
}
