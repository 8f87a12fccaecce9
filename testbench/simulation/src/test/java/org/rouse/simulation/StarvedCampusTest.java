package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Scenario;
import org.rouse.verification.Verifier;

class StarvedCampusTest {
    @Test
    void coordinatorsWithAQuarterOfTheirProcessorTimeGoOnServingAndAreSoonBackToUsual() {
        OverloadedCampus campus =
                new OverloadedCampus(OverloadedCampus.peak(12, 3, 1), OverloadedCampus.COORDINATORS, 0.25);

        assertThat(campus.report.violations()).isEmpty();
        assertThat(campus.shareOfTheLoad("committed")).isGreaterThan(0.2);
        assertThat(campus.shareOfTheLoad("within_1s")).isGreaterThan(0.15);
        assertThat(campus.promptAfter(10)).isGreaterThan(0.98);
    }

    /** The record is judged without its faults, as that of real processes has none. Each seed has terms that end before their first entry commits. */
    @ParameterizedTest
    @ValueSource(longs = {29, 37, 53, 57})
    void electionsAmongStarvedCoordinatorsPutNoBagThatWasHeardInDoubt(long seed) {
        Scenario scenario = OverloadedCampus.peak(9, 3, seed);
        Random dice = new Random(seed * 7919);
        RunRecord run = Simulation.run(
                scenario,
                Protocol.WAKE_AWARE,
                progress -> {},
                campus -> OverloadedCampus.COORDINATORS.forEach(
                        node -> starveAndCutOff(campus, node, dice, seed % 3 == 0 ? 5_000_000 : 2_500_000)));
        RunRecord faultless = new RunRecord(
                run.run(),
                run.uncertaintyUs(),
                run.devices(),
                run.transactions(),
                run.answers(),
                run.bags(),
                run.energy(),
                List.of(),
                run.extras());

        assertThat(Verifier.verify(scenario, faultless)
                        .json()
                        .path("checks")
                        .required("honest-doubt")
                        .asInt())
                .isZero();
    }

    private static void starveAndCutOff(SimulatedCampus campus, String node, Random dice, int longestCalmUs) {
        campus.loop().after(30_000_000, () -> campus.starve(node, 0.02, true));
        campus.loop().after(50_000_000, () -> campus.starve(node, 0.02, false));
        for (long atUs = 31_000_000; atUs < 50_000_000; ) {
            atUs += dice.nextInt(longestCalmUs) + 1;
            campus.loop().after(atUs, () -> campus.strike(Target.COORDINATOR, node, Action.ISOLATE, true));
            atUs += dice.nextInt(3_000_000) + 1;
            campus.loop().after(atUs, () -> campus.strike(Target.COORDINATOR, node, Action.ISOLATE, false));
        }
    }

    /** The simulation knows no compiler or collector, so this is what a quarter leaves to a real coordinator's loops. */
    @Test
    void coordinatorsWithAnEighthKeepTheirBuildingsAndGoOnServing() {
        OverloadedCampus campus =
                new OverloadedCampus(OverloadedCampus.peak(12, 3, 1), OverloadedCampus.COORDINATORS, 0.125);

        assertThat(campus.report.violations()).isEmpty();
        assertThat(campus.report.json().path("failures").has("failover")).isFalse();
        assertThat(campus.shareOfTheLoad("committed")).isGreaterThan(0.2);
        assertThat(campus.promptAfter(10)).isGreaterThan(0.98);
    }
}
