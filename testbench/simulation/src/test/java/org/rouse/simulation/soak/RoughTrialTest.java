package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.simulation.Simulation;
import org.rouse.verification.history.History;

class RoughTrialTest {
    @Test
    void seedsDrawEveryWorkloadOnBothRadiosNearAndFar() {
        List<RoughTrial> trials =
                LongStream.rangeClosed(1, 200).mapToObj(RoughTrial::of).toList();

        assertThat(trials).map(trial -> trial.recipe().workload()).containsOnly(RoughWorkload.values());
        assertThat(trials).map(trial -> trial.conditions().radio().access()).containsOnly(Settings.Access.values());
        assertThat(trials).map(trial -> trial.conditions().radio().hidden()).containsOnly(0.0, 0.3);
        assertThat(trials).map(trial -> trial.conditions().far()).containsOnly(true, false);
    }

    @Test
    void aRuleThatKeepsUpRaisesNoDoubt() {
        assertThat(doubtsAfterUnannouncedOutage(RoughWorkload.HEATING_LOOP, 1)).isEmpty();
    }

    /** The thermometer's readings come at 30 s and 60 s. */
    @Test
    void aReadingThatWaitsOverTenSecondsIsSlowRecovery() {
        assertThat(doubtsAfterUnannouncedOutage(RoughWorkload.HEATING_LOOP, 25))
                .singleElement()
                .asString()
                .startsWith("slow-recovery: heat:b01/c01/r1 had not served row 1 ");
    }

    @Test
    void aRestingRuleThatNeverCommitsIsStarved() {
        assertThat(doubtsAfterUnannouncedOutage(RoughWorkload.DAYLIGHT, 1_000))
                .contains("starved: follow never committed after the warm-up");
    }

    /** The coordinators are away from 19 s on, and the judge is given the scenario without that fault. */
    private static List<String> doubtsAfterUnannouncedOutage(RoughWorkload workload, int seconds) {
        RoughTrial trial = new RoughTrial(
                new RoughRecipe(workload, 1, 1, 60, 0, 1), new Conditions(false, Settings.Radio.DEFAULT));
        Scenario scenario = trial.scenario();
        Fault outage = new Fault(
                new Fault.At(Duration.ofSeconds(19)),
                Fault.Action.KILL,
                new Fault.AllCoordinators(),
                Duration.ofSeconds(seconds));
        RunRecord record = Simulation.run(
                scenario.withSettings(scenario.settings().withFaults(List.of(outage))), Protocol.WAKE_AWARE);
        return trial.doubts(new History(scenario, record));
    }
}
