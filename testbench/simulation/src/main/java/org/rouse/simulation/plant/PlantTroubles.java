package org.rouse.simulation.plant;

import static org.rouse.scenario.Fault.Action.FAULT;
import static org.rouse.scenario.Fault.Action.ISOLATE;
import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.KILL;
import static org.rouse.scenario.Fault.Action.OVERRIDE;
import static org.rouse.scenario.Fault.Action.PAUSE;
import static org.rouse.scenario.Fault.Action.WIPE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;

/** Draws a plant's faults. Each seed tries a few of the kinds, so that a failing history is short. */
final class PlantTroubles {
    final List<Fault> faults = new ArrayList<>();

    private final Dice dice;

    PlantTroubles(Dice dice, PlantLines lines, List<String> rules) {
        this.dice = dice;
        List<Runnable> kinds = List.of(
                () -> add(new Fault.Devices(lines.output()), OVERRIDE, FAULT),
                () -> add(new Fault.Devices(lines.output()), OVERRIDE),
                () -> add(new Fault.Devices(lines.output()), JAM),
                () -> add(new Fault.Devices(lines.output()), KILL, WIPE),
                () -> add(new Fault.Devices(dice.pick(PlantSite.SENSORS)), JAM, JAM, KILL, WIPE),
                () -> add(new Fault.Gateway(dice.pick(PlantSite.GATEWAYS)), KILL, PAUSE, JAM),
                () -> add(new Fault.Leader(dice.pick(PlantSite.BUILDINGS)), KILL, KILL, PAUSE, ISOLATE),
                () -> add(new Fault.Leader(dice.pick(PlantSite.BUILDINGS)), Fault.Action.CUT, Fault.Action.SLOW_DISK),
                () -> add(new Fault.AllCoordinators(), KILL, KILL, PAUSE));
        dice.pick(kinds, dice.between(0, 4)).forEach(Runnable::run);
        // A valve that has voted and cannot hear the outcome keeps the later stages waiting.
        for (String rule : dice.pick(rules, dice.between(0, 3))) {
            Fault.Trigger decided = new Fault.Decided(rule, Duration.ofSeconds(dice.between(0, 30)));
            faults.add(new Fault(
                    decided,
                    JAM,
                    new Fault.Devices(PlantSite.VALVE),
                    Duration.ofSeconds(dice.pick(List.of(6, 30, 45)))));
        }
    }

    private void add(Fault.Target target, Fault.Action... actions) {
        faults.add(new Fault(
                new Fault.At(Duration.ofMillis(dice.between(1_000, PlantTraffic.SPAN_MS))),
                dice.pick(List.of(actions)),
                target,
                Duration.ofSeconds(dice.pick(List.of(1, 4, 12, 30)))));
    }
}
