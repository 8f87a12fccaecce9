package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.Workload;
import org.rouse.verification.Verifier;

/** Nodes are short of processor time at the peak for 55 s, which outlasts every time limit. The record has no fault, so nothing is excused. */
class LongShortageTest {
    private static final List<String> TIME_LIMITS = List.of("lock-bound", "action-bound", "no-match-forgotten");

    /** In cores, as they use them before the shortage. */
    private static final double COORDINATOR_NEEDS = 0.09;

    private static final double GATEWAY_NEEDS = 0.0132;

    @Test
    void coordinatorsWithANinthOfTheirProcessorTimeKeepTheTimeLimits() {
        var broken = brokenLimits(peak(9, 3), OverloadedCampus.COORDINATORS, COORDINATOR_NEEDS / 9);

        assertThat(broken).doesNotContain("lock-bound", "action-bound");
        assertThat(broken).as("the limits that were broken").isEmpty();
    }

    @Test
    void gatewaysWithAFifthOfTheirProcessorTimeKeepTheTimeLimits() {
        Scenario scenario = peak(2, 1);

        assertThat(brokenLimits(scenario, OverloadedCampus.gateways(scenario), GATEWAY_NEEDS / 5))
                .isEmpty();
    }

    @Test
    @KnownBug(name = "gateway-overload", failsWith = "the limits that were broken")
    void gatewaysThatCanBarelyReadTheirRadiosKeepTheTimeLimits() {
        Scenario scenario = peak(2, 1);

        assertThat(brokenLimits(scenario, OverloadedCampus.gateways(scenario), GATEWAY_NEEDS / 8))
                .as("the limits that were broken")
                .isEmpty();
    }

    private static Scenario peak(int cells, int buildings) {
        return Generator.generate(
                new Recipe(Workload.CAMPUS_PEAK, cells, buildings, 1, 70, null, Fault.Action.KILL, 0, 1));
    }

    private static List<String> brokenLimits(Scenario scenario, List<String> nodes, double cores) {
        RunRecord run = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> {
            campus.loop().after(30_000_000, () -> nodes.forEach(node -> campus.starve(node, cores, true)));
            campus.loop().after(85_000_000, () -> nodes.forEach(node -> campus.starve(node, cores, false)));
        });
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
        JsonNode checks = Verifier.verify(scenario, faultless).json().path("checks");
        return TIME_LIMITS.stream()
                .filter(limit -> checks.required(limit).asInt() > 0)
                .toList();
    }
}
