package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource({
        "READ_ALL, 55, false, false",
        "READ_ALL, 56, false, true",
        "READ_ALL, 27, true, false",
        "READ_ALL, 28, true, true",
        "CROWDED_ALARM, 200, false, false",
        "CROWDED_ALARM, 100, true, false",
        "CROWDED_ALARM, 105, true, true"
    })
    void onlyARuleThatIsTooWideForItsFarCellIsExcused(
            RoughWorkload workload, int rooms, boolean collide, boolean refused) {
        Settings.Radio radio = collide ? Settings.Radio.DEFAULT.contended(0) : Settings.Radio.DEFAULT;
        Scenario scenario =
                new Conditions(true, radio).imposeOn(new RoughRecipe(workload, 1, rooms, 30, 0, 1).generate());

        assertThat(scenario.site().rules())
                .filteredOn(rule -> RefusedRules.isRefused(rule, scenario))
                .hasSize(refused ? 1 : 0);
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

    /** Its valve has spent its ration within the hour, and the last reading comes at 3,600 s. */
    @Test
    void aSlowedRuleMustStillServeItsLastChange() {
        assertThat(doubtsOfASlowedRule(List.of())).isEmpty();
        assertThat(doubtsOfASlowedRule(List.of(outage(3_595, 1_000)))).anyMatch(doubt -> doubt.contains("served row"));
    }

    /** The meter that is read at 600 s shows a spent ration, but this reading came long before that. */
    @Test
    void aRationThatIsSpentLaterExcusesNothing() {
        assertThat(doubtsOfASlowedRule(List.of(outage(19, 25)))).anyMatch(doubt -> doubt.contains("served row 1 "));
    }

    @Test
    void aRestingRuleThatNeverCommitsIsStarved() {
        assertThat(doubtsAfterUnannouncedOutage(RoughWorkload.DAYLIGHT, 1_000))
                .contains("starved: follow never committed after the warm-up");
    }

    private static List<String> doubtsOfASlowedRule(List<Fault> faults) {
        return doubtsAfterUnannounced(new RoughRecipe(RoughWorkload.HEATING_LOOP, 1, 1, 3_590, 0.5, 1), faults);
    }

    private static List<String> doubtsAfterUnannouncedOutage(RoughWorkload workload, int seconds) {
        return doubtsAfterUnannounced(new RoughRecipe(workload, 1, 1, 60, 0, 1), List.of(outage(19, seconds)));
    }

    private static Fault outage(int fromS, int seconds) {
        return new Fault(
                new Fault.At(Duration.ofSeconds(fromS)),
                Fault.Action.KILL,
                new Fault.AllCoordinators(),
                Duration.ofSeconds(seconds));
    }

    /** The judge is given the scenario without these faults. */
    private static List<String> doubtsAfterUnannounced(RoughRecipe recipe, List<Fault> faults) {
        RoughTrial trial = new RoughTrial(recipe, new Conditions(false, Settings.Radio.DEFAULT));
        Scenario scenario = trial.scenario();
        RunRecord record =
                Simulation.run(scenario.withSettings(scenario.settings().withFaults(faults)), Protocol.WAKE_AWARE);
        return trial.doubts(new History(scenario, record));
    }
}
