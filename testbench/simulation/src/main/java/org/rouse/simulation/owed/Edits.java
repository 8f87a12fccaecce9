package org.rouse.simulation.owed;

import java.util.List;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;

/** Draws commands for a dead device, an edit that narrows its range, and its replacement by a unit that has that range. */
final class Edits {
    private Edits() {}

    static void draw(Dice dice, OwedScript script) {
        DrawnCommands commands = new DrawnCommands(dice.split(), script, 1);
        DrawnCommands.Output output = commands.output();
        for (int count = dice.between(0, 3); count > 0; count--) {
            script.ask(dice.between(1_000, 3_000), commands.priority(), commands.command(output));
        }
        script.fault(4_000, Fault.Action.WIPE, new Fault.Devices(output.device()), 60_000);
        for (int count = dice.between(2, 6); count > 0; count--) {
            script.ask(
                    dice.between(5_000, 20_000),
                    commands.priority(),
                    dice.chance(0.8) ? commands.command(output) : commands.any());
        }
        script.narrow(50_000, output.device(), output.point(), dice.between(1, 5));
        if (dice.chance(0.3)) {
            script.fault(dice.pick(List.of(55_000, 64_100)), Fault.Action.KILL, new Fault.Leader("a"), 5_000);
        }
        script.ask(80_000, commands.priority(), "put " + output.with("0"));
    }
}
