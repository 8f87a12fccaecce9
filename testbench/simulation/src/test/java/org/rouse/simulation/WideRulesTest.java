package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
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
    void aRuleThatNeverGathersItsVotesWastesLessThanAQuarterOfADay() {
        RunRecord record = play(COLLIDING, new RoughRecipe(RoughWorkload.CROWDED_ALARM, 1, 96, 100, 0, 1));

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

    private static RunRecord play(Conditions conditions, RoughRecipe recipe) {
        Scenario scenario = conditions.imposeOn(recipe.generate());
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        return record;
    }
}
