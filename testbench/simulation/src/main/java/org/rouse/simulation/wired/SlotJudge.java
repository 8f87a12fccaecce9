package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.simulation.equipment.SimulatedController;

/** Judges what Rouse has left in a controller's priority arrays, once every timed hold has run out. */
final class SlotJudge {
    private SlotJudge() {}

    static List<String> findings(PlantHistory history, DrawnController drawn, SimulatedController controller) {
        List<String> findings = new ArrayList<>();
        if (!drawn.slots.containsAll(controller.slotsWritten())) {
            findings.add("own-slots: " + drawn.name + " was written in the slots " + controller.slotsWritten());
        }
        drawn.outputs().forEach(point -> {
            PlantHistory.PointName name = new PlantHistory.PointName(drawn.name, point.name());
            Set<Integer> filled = new TreeSet<>(controller.slots(point.name()).keySet());
            filled.remove(drawn.slots.get(0));
            standingHolds(history, name).forEach(hold -> filled.remove(drawn.slots.get(1 + hold.rank())));
            if (!filled.isEmpty()) {
                findings.add("holds-are-relinquished: " + name + " still has the slots " + filled);
            }
        });
        return findings;
    }

    private static List<PlantHistory.Command> standingHolds(PlantHistory history, PlantHistory.PointName name) {
        List<PlantHistory.Command> holds = new ArrayList<>();
        for (PlantHistory.Command command : history.commands) {
            if (command.output().equals(name) && command.verb() != PlantHistory.Verb.PUT) {
                holds.removeIf(
                        hold -> hold.rank() == command.rank() && hold.owner().equals(command.owner()));
                if (command.verb() == PlantHistory.Verb.HOLD && command.lastsUs() == 0) {
                    holds.add(command);
                }
            }
        }
        return holds;
    }
}
