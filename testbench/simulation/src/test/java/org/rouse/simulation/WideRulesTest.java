package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.Protocol;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.simulation.soak.Soak;
import org.rouse.verification.Verifier;

/** One alarm wants more of a cell of far devices than its channel can carry at once. */
class WideRulesTest {
    private static final Conditions COLLIDING = new Conditions(true, Settings.Radio.DEFAULT.contended(0.3));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eightyRulesWhoseFramesCollideKeepEveryBound(long seed) {
        play(COLLIDING, new RoughRecipe(RoughWorkload.FIRE_MODE, 1, 80, 70, 0, seed));
    }

    @Test
    void aRuleOnNinetySixDampersSpendsLessThanAQuarterOfADay() {
        RunRecord record = play(COLLIDING, new RoughRecipe(RoughWorkload.CROWDED_ALARM, 1, 96, 100, 0, 1));

        assertThat(record.transactions()).anyMatch(attempt -> "smoke".equals(attempt.rule()) && attempt.committed());
        assertThat(record.energy())
                .allMatch(meter -> meter.extraUc() - meter.unavoidableUc() < meter.allowanceUcADay() / 4);
    }

    @Test
    void aRuleThatNeverGathersItsVotesWastesLessThanAQuarterOfADay() {
        RunRecord record = play(COLLIDING, new RoughRecipe(RoughWorkload.CROWDED_ALARM, 1, 180, 100, 0, 1));

        assertThat(record.transactions()).anyMatch(attempt -> "smoke".equals(attempt.rule()) && !attempt.committed());
        assertThat(record.energy())
                .allMatch(meter -> meter.extraUc() - meter.unavoidableUc() < meter.allowanceUcADay() / 4);
    }

    @Test
    void aReadOfTooManySensorsBlamesNoHealthyOne() {
        RunRecord record = play(
                new Conditions(true, Settings.Radio.DEFAULT),
                new RoughRecipe(RoughWorkload.READ_ALL, 1, 90, 120, 0, 1));

        assertThat(record.transactions())
                .filteredOn(attempt -> "all".equals(attempt.rule()) && attempt.begunUs() >= 0)
                .isNotEmpty()
                .noneMatch(attempt -> "unreachable".equals(attempt.reason()));
    }

    @Test
    @KnownBug(name = "wide-read-never-commits", failsWith = "the commits of the read")
    void aReadOfAHundredFarSensorsIsServed() {
        RunRecord record = play(COLLIDING, new RoughRecipe(RoughWorkload.READ_ALL, 1, 100, 70, 0, 1));

        assertThat(record.transactions())
                .as("the commits of the read")
                .anyMatch(attempt -> "all".equals(attempt.rule()) && attempt.committed());
    }

    /** A cell of these has 55 sensors that cannot all hear each other, or 82 with slow calls. */
    @ParameterizedTest
    @ValueSource(longs = {3934, 9800107})
    @KnownBug(name = "wide-read-never-commits", failsWith = "the firings that came late or never")
    void aRoughTrialWhoseRuleNeedsManyFarDevicesOfOneCellIsServed(long seed) {
        List<String> failures = Soak.runRough(seed, null).failures();

        assertThat(failures)
                .allMatch(failure -> failure.startsWith("slow-recovery") || failure.startsWith("shown-in-time"));
        assertThat(failures)
                .as("the firings that came late or never")
                .noneMatch(failure -> failure.startsWith("slow-recovery"));
    }

    @ParameterizedTest
    @ValueSource(longs = {3017, 8820006, 8820008, 8820023})
    void aRoughTrialThatOnceWasLateKeepsEveryBound(long seed) {
        assertThat(Soak.runRough(seed, null).failures()).isEmpty();
    }

    @Test
    void locksEndInADeepCellWhereMostPairsAreHidden() {
        Settings.Radio radio = new Settings.Radio(Duration.ZERO, Duration.ofMillis(50), 0.2, 0).contended(0.6);
        for (long seed = 1; seed <= 6; seed++) {
            assertLocksEnd(radio, new RoughRecipe(RoughWorkload.DEEP, 1, 26, 60, 0, seed));
        }
    }

    @Test
    void locksEndInADeepCellWhoseLossesComeInBursts() {
        Settings.Radio radio =
                new Settings.Radio(Duration.ofMillis(50), Duration.ofMillis(50), 0.2, 0.02).contended(0.3);
        for (long seed = 22; seed <= 33; seed++) {
            assertLocksEnd(radio, new RoughRecipe(RoughWorkload.DEEP, 2, 46, 79, 0, seed));
        }
    }

    private static void assertLocksEnd(Settings.Radio radio, RoughRecipe recipe) {
        Scenario scenario = new Conditions(false, radio).imposeOn(recipe.generate());
        assertThat(Verifier.verify(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))
                        .violations())
                .filteredOn(violation -> violation.check().equals("lock-bound"))
                .isEmpty();
    }

    private static RunRecord play(Conditions conditions, RoughRecipe recipe) {
        Scenario scenario = conditions.imposeOn(recipe.generate());
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        return record;
    }
}
