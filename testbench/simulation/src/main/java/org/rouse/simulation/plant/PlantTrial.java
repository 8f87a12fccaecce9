package org.rouse.simulation.plant;

import java.time.Duration;
import java.util.List;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.ResetOptions;
import org.rouse.simulation.ResettingOperator;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.Simulation;
import org.rouse.simulation.soak.SickNodes;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** All that one seed picks: a plant, 80 s of traffic and faults, and then a calm in which every timed hold ends. */
public final class PlantTrial {
    private static final Duration CALM = Duration.ofSeconds(140);

    private final Scenario scenario;
    private final long roundUs;
    private final ResettingOperator operator;
    private final AbsentDevices absent;

    public PlantTrial(long seed) {
        Dice dice = new Dice(seed);
        PlantSite site = new PlantSite(dice.split());
        PlantLines lines = new PlantLines(dice.split(), new PlantProofs(new Dice(~seed)));
        PlantRules rules = new PlantRules(dice.split(), lines);
        PlantTraffic traffic = new PlantTraffic(dice.split(), lines);
        List<Fault> faults = new PlantTroubles(dice.split(), lines, rules.names).faults;
        absent = new AbsentDevices(seed, lines.outputs);
        roundUs = dice.pick(List.of(11, 47)) * 1_000_000L;
        SiteFiles files = site.files(ResetOptions.addedTo(absent.addedTo(rules.text()), seed), SickNodes.areIn(seed));
        operator = new ResettingOperator(seed, request -> false, PlantTraffic.SPAN_MS * 1_500L);
        scenario = new Scenario(
                files,
                SiteLoader.load(files),
                Settings.of(seed, Duration.ZERO, CALM.plusMillis(PlantTraffic.SPAN_MS))
                        .withFaults(absent.besides(faults)),
                site.links,
                traffic.stimuli,
                absent.addedTo(traffic.requests));
    }

    /** After the play it has the operator's resets too. It lacks their acknowledgements of the alarms that keep stages waiting. */
    public Scenario scenario() {
        return operator.addedTo(scenario);
    }

    public RunRecord play() {
        return Simulation.runOnUsedFlash(scenario, campus -> {
            operator.begin(campus);
            absent.begin(campus);
            PlantEdits.begin(campus, scenario.settings().seed(), scenario.siteFiles());
            SickNodes.begin(
                    campus, scenario.settings().seed(), PlantSite.GATEWAYS, List.of(1, 2, 3), PlantTraffic.SPAN_MS);
            for (long atUs = roundUs; atUs < 2_000L * PlantTraffic.SPAN_MS; atUs += roundUs) {
                campus.loop().after(atUs, () -> PlantSite.BUILDINGS.forEach(building -> acknowledge(campus, building)));
            }
        });
    }

    /** Acknowledges each alarm {@code dropped}. Amid the faults any request may fail, and nothing rests on it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void acknowledge(SimulatedCampus campus, String building) {
        campus.request(building, ShardRequest.newBuilder().setStatus(true).build())
                .thenAccept(reply -> reply.getStatus().getAlarmsList().stream()
                        .filter(alarm -> alarm.getKind().equals("dropped"))
                        .forEach(alarm -> campus.request(
                                building,
                                ShardRequest.newBuilder()
                                        .setAcknowledge(Acknowledge.newBuilder().setAlarm(alarm.getId()))
                                        .build())));
    }
}
