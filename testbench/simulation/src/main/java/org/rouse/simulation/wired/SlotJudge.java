package org.rouse.simulation.wired;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.simulation.equipment.SimulatedController;

/** Judges what Rouse has left in a controller's priority arrays, once every timed hold has run out, and how it has treated other writers. */
final class SlotJudge {
    /** An operator's order that is on its way may cover a command that is given meanwhile. */
    private static final long ORDER_TRAVELS_US = 5_000_000;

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
        controller.erasures().stream()
                .filter(erasure -> history.handBacks.stream()
                        .noneMatch(back -> back.device().equals(drawn.name)
                                && back.atUs() > erasure.readUs() - ORDER_TRAVELS_US
                                && back.atUs() <= erasure.sentUs()))
                .forEach(erasure -> findings.add("foreign-slot-is-left-alone: " + drawn.name + " had " + erasure));
        history.refusals.stream()
                .filter(refusal -> refusal.device().equals(drawn.name) && !hasACause(refusal, history, drawn))
                .forEach(
                        refusal -> findings.add("higher-slot-is-served: " + refusal + " outranked every other writer"));
        return findings;
    }

    /** Any trouble will do, but for somebody else's command in a slot under all that the transaction would write. */
    private static boolean hasACause(PlantHistory.Refusal refusal, PlantHistory history, DrawnController drawn) {
        PlantHistory.Request request = history.requests.get(refusal.key());
        // The site's rules are all for safety.
        int level = request == null ? drawn.slots.size() - 1 : request.levels().getOrDefault(drawn.name, 0);
        List<PlantHistory.Trouble> outranked = history.foreignCommands.stream()
                .filter(command -> command.slot() > drawn.slots.get(level))
                .map(PlantHistory.ForeignCommand::trouble)
                .toList();
        return history.troubles.stream()
                .anyMatch(trouble -> !outranked.contains(trouble)
                        && trouble.touches(drawn.name, refusal.begunUs() - Calm.ACTION_US, refusal.atUs()));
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
