package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.verification.history.History;

class JammedCellTest {
    @Test
    void roomsSixHopsOutThatCannotSenseEachOtherAreAllServed() {
        Scenario scenario = new Conditions(false, Settings.Radio.DEFAULT.contended(0.3))
                .imposeOn(new RoughRecipe(RoughWorkload.DEEP, 2, 48, 91, 0, 1_050_502).generate());

        History history = new History(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE));

        assertThat(history.expected()).isNotEmpty().allMatch(firing -> firing.servedBy() != null);
    }
}
