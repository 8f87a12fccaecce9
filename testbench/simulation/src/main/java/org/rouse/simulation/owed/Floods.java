package org.rouse.simulation.owed;

import java.util.List;
import org.rouse.rules.Priority;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;

/** Draws more lesser work for one damper than it has room for, and then a {@code safety} request that needs the damper. */
final class Floods {
    private static final int GAP_MS = 120;

    private Floods() {}

    static void draw(Dice dice, OwedScript script) {
        script.device("a/damper", "a/gw", false)
                .point("a/damper", "v", "actuator")
                .point("a/damper", "w", "actuator")
                .device("a/ahu", "a/gw", false)
                .point("a/ahu", "v", "actuator")
                .device("a/flow", "a/gw", false)
                .point("a/flow", "v", "sensor");
        int count = dice.between(110, 170);
        int endMs = 10_000 + count * GAP_MS;
        boolean isDead = dice.chance(0.4);
        String ending = isDead ? " if able" : "";
        if (isDead) {
            script.fault(500, Fault.Action.KILL, new Fault.Devices("a/damper"), endMs + 15_000);
        }
        double waiting = dice.pick(List.of(0.0, 0.5, 1.0, 1.0));
        for (int index = 0; index < count; index++) {
            String value = " a/damper ('" + dice.pick(List.of("v", "w")) + "', 1)";
            script.ask(
                    10_000 + index * GAP_MS,
                    Priority.COMFORT,
                    dice.chance(waiting)
                            ? "put a/notes ('wait'); then when rd a/flow ('v', 1) within 70s; put" + value + ending
                            : "hold" + value + " as client:guest-" + index + ending);
        }
        script.ask(
                endMs + 2_000,
                Priority.SAFETY,
                "put a/ahu ('v', 2); " + dice.pick(List.of("", "then; ", "then; ")) + dice.pick(List.of("put", "hold"))
                        + " a/damper ('v', 9)" + ending + "; put a/damper ('w', 9)" + ending);
    }
}
