package org.rouse.simulation.tuning;

import java.time.Duration;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.Workload;

/** The conditions that a tuning is tried under. Each is the campus's mix of rules, on a new site for each seed. */
@SuppressWarnings("ImmutableEnumChecker") // Conditions is a record of values.
enum Course {
    PEAK(1, 1, false, Settings.Radio.DEFAULT),
    QUIET(0.25, 0.25, false, Settings.Radio.DEFAULT),
    BUSY(0.3, 1.6, false, Settings.Radio.DEFAULT),
    FAR(0.15, 1, true, Settings.Radio.DEFAULT),
    CSMA(0.3, 1, false, Settings.Radio.DEFAULT.contended(0)),
    HIDDEN(0.1, 1, false, Settings.Radio.DEFAULT.contended(0.3)),
    SLOW_CALLS(0.1, 1, false, new Settings.Radio(Duration.ZERO, Duration.ofMillis(50), 0, 0)),
    BURSTS(1, 1, false, new Settings.Radio(Duration.ofMillis(150), Settings.Radio.DEFAULT.wakeCall(), 0, 0));

    private static final int CELLS = 6;
    private static final int SECONDS_AT_PEAK = 120;

    /** How much its figures count. */
    final double weight;

    private final double load;
    private final Conditions conditions;

    Course(double weight, double load, boolean far, Settings.Radio radio) {
        this.weight = weight;
        this.load = load;
        this.conditions = new Conditions(far, radio);
    }

    Scenario scenario(long seed) {
        int seconds = (int) (SECONDS_AT_PEAK / Math.sqrt(load));
        Recipe usual = Recipe.of(Workload.CAMPUS_PEAK, CELLS, load, seconds, seed);
        Scenario scenario = conditions.imposeOn(Generator.generate(usual));
        // One coordinator decides about half a millisecond sooner than three, and plays a third faster.
        return scenario.withSettings(scenario.settings().withCluster(1, 1));
    }
}
