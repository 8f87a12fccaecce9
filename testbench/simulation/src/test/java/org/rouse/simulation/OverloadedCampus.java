package org.rouse.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.rouse.gateway.Protocol;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.Workload;
import org.rouse.site.SiteGateway;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;

/** A run of {@code campus-peak} in which some nodes have, for 20 s, only a share of the processor time that the busiest of them was using. */
final class OverloadedCampus {
    static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");

    private static final int MEASURED_S = 5;
    private static final int FROM_S = 30;
    private static final int UNTIL_S = 50;
    private static final int END_S = 70;

    final RunRecord record;
    final Report report;
    /** What each of the nodes was using before. */
    final List<Double> cores = new ArrayList<>();

    OverloadedCampus(Scenario scenario, List<String> nodes, double share) {
        record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> campus.loop()
                .after((FROM_S - MEASURED_S) * 1_000_000L, () -> measureAndStarve(campus, nodes, share)));
        report = Verifier.verify(scenario, record);
    }

    static Scenario peak(int cells, int buildings, long seed) {
        return Generator.generate(
                new Recipe(Workload.CAMPUS_PEAK, cells, buildings, 1, END_S - 20, null, Fault.Action.KILL, 0, seed));
    }

    static List<String> gateways(Scenario scenario) {
        return scenario.site().gateways().stream().map(SiteGateway::name).toList();
    }

    /** One of the report's series during the shortage, as a share of the expected firings. */
    double shareOfTheLoad(String series) {
        return sum(series, FROM_S + 1, UNTIL_S) / sum("expected", FROM_S + 1, UNTIL_S);
    }

    /** The share of the expected firings that waited under a second, from so long after the shortage on. */
    double promptAfter(int seconds) {
        return sum("within_1s", UNTIL_S + seconds, END_S) / sum("expected", UNTIL_S + seconds, END_S);
    }

    private double sum(String series, int fromS, int untilS) {
        JsonNode counts = report.json().path("over_time").path(series);
        double sum = 0;
        for (int second = fromS; second < untilS; second++) {
            sum += counts.path(second).asInt();
        }
        return sum;
    }

    private void measureAndStarve(SimulatedCampus campus, List<String> nodes, double share) {
        List<Long> beforeUs = nodes.stream().map(campus::processorUs).toList();
        campus.loop().after(MEASURED_S * 1_000_000L, () -> {
            for (int index = 0; index < nodes.size(); index++) {
                cores.add((campus.processorUs(nodes.get(index)) - beforeUs.get(index)) / (MEASURED_S * 1e6));
            }
            double left = share
                    * cores.stream().mapToDouble(Double::doubleValue).max().orElseThrow();
            nodes.forEach(node -> campus.starve(node, left, true));
            campus.loop()
                    .after(
                            (UNTIL_S - FROM_S) * 1_000_000L,
                            () -> nodes.forEach(node -> campus.starve(node, left, false)));
        });
    }
}
