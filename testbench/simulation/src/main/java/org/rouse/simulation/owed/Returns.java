package org.rouse.simulation.owed;

import static org.rouse.scenario.Fault.Action.FAULT;
import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.KILL;
import static org.rouse.scenario.Fault.Action.OVERRIDE;
import static org.rouse.scenario.Fault.Action.PAUSE;
import static org.rouse.scenario.Fault.Action.STOP;
import static org.rouse.scenario.Fault.Action.WIPE;

import java.util.List;
import org.rouse.rules.Names;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;

/** Draws absences in which commands pile up, and aims more commands and faults at the moment of each return. */
final class Returns {
    private static final List<Integer> AFTER_RETURN_MS = List.of(1, 10, 30, 80, 200, 500, 1_200, 3_000);

    private final Dice dice;
    private final OwedScript script;
    private final DrawnCommands commands;

    private Returns(Dice dice, OwedScript script) {
        this.dice = dice;
        this.script = script;
        commands = new DrawnCommands(dice.split(), script, dice.pick(List.of(0.85, 1.0)));
    }

    static void draw(Dice dice, OwedScript script) {
        Returns returns = new Returns(dice, script);
        int atMs = 1_000;
        for (int count = dice.between(1, 2); count > 0; count--) {
            atMs = returns.episode(atMs) + 12_000;
        }
    }

    /** Gives the time of the return. */
    private int episode(int fromMs) {
        int leavesMs = fromMs + 3_000;
        int returnsMs = leavesMs + dice.between(28_000, 40_000);
        traffic(fromMs, leavesMs, dice.between(0, 4));
        List<String> devices = dice.pick(
                commands.outputs.stream()
                        .map(DrawnCommands.Output::device)
                        .distinct()
                        .toList(),
                dice.between(1, 3));
        if (dice.chance(0.35)) {
            Fault.Action action = dice.pick(List.of(KILL, KILL, JAM, PAUSE));
            dice.pick(OwedScript.GATEWAYS, dice.between(2, 3))
                    .forEach(gateway ->
                            script.fault(leavesMs, action, new Fault.Gateway(gateway), returnsMs - leavesMs));
            traffic(leavesMs + 20_000, returnsMs, dice.between(2, 7));
        } else {
            devices.forEach(device -> leave(device, leavesMs, returnsMs + dice.pick(List.of(0, 0, 300, 6_000))));
            traffic(leavesMs + 500, returnsMs, dice.between(3, 10));
        }
        for (int count = dice.between(0, 3); count > 0; count--) {
            ask(returnsMs + dice.pick(AFTER_RETURN_MS));
        }
        for (int count = dice.pick(List.of(0, 0, 1, 2)); count > 0; count--) {
            disturb(dice.pick(devices), returnsMs + dice.pick(AFTER_RETURN_MS));
        }
        return returnsMs;
    }

    private void leave(String device, int atMs, int untilMs) {
        boolean isOrdered = dice.chance(0.3);
        if (isOrdered) {
            script.takeOut(atMs, device, untilMs - atMs, dice.chance(0.5));
        }
        if (!isOrdered || dice.chance(0.5)) {
            script.fault(
                    atMs,
                    dice.pick(List.of(KILL, JAM, WIPE, WIPE, FAULT, OVERRIDE)),
                    new Fault.Devices(device),
                    untilMs - atMs - (isOrdered ? dice.pick(List.of(0, 8_000)) : 0));
        }
    }

    private void disturb(String device, int atMs) {
        int forMs = dice.pick(List.of(100, 1_500, 7_000));
        String building = Names.building(device);
        switch (dice.between(0, 2)) {
            case 0 -> script.fault(atMs, dice.pick(List.of(KILL, WIPE, JAM)), new Fault.Devices(device), forMs);
            case 1 ->
                script.fault(atMs, dice.pick(List.of(KILL, PAUSE, JAM)), new Fault.Gateway(building + "/gw"), forMs);
            default -> script.fault(atMs, dice.pick(List.of(KILL, STOP, PAUSE)), new Fault.Leader(building), 7_000);
        }
    }

    private void traffic(int fromMs, int toMs, int count) {
        for (int left = count; left > 0; left--) {
            ask(dice.between(fromMs, toMs));
        }
    }

    private void ask(int atMs) {
        script.ask(atMs, commands.priority(), dice.chance(0.15) ? commands.guarded() : commands.any());
    }
}
