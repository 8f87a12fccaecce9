package org.rouse.simulation.owed;

import java.util.ArrayList;
import java.util.List;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.scenario.generation.Dice;

/** Draws a plant and its commands. A seed uses few outputs, owners and priorities, so that its commands meet. */
final class DrawnCommands {
    private static final List<Output> ALL = List.of(
            new Output("a/ahu", "v"),
            new Output("a/ahu", "w"),
            new Output("a/valve", "v"),
            new Output("a/pump", "v"),
            new Output("b/fan", "v"),
            new Output("b/fan", "w"));

    /** One point of an actuator. */
    record Output(String device, String point) {
        String with(String value) {
            return device + " ('" + point + "', " + value + ")";
        }

        String release() {
            return "release " + device + " ('" + point + "')";
        }
    }

    final List<Output> outputs;

    private final Dice dice;
    private final List<Priority> priorities;
    private final double able;
    private final double holds;

    DrawnCommands(Dice dice, OwedScript script, double able) {
        this.dice = dice;
        this.able = able;
        outputs = dice.pick(dice.chance(0.5) ? ALL : ALL.subList(0, 4), dice.between(2, 4));
        priorities = dice.pick(List.of(Priority.values()), dice.between(2, 4));
        holds = dice.pick(List.of(0.2, 0.5, 0.7));
        double sleepers = dice.pick(List.of(0.0, 0.0, 0.3));
        for (String device : ALL.stream().map(Output::device).distinct().toList()) {
            String gateway = Names.building(device) + (device.equals("a/pump") && dice.chance(0.4) ? "/gw-2" : "/gw");
            script.device(device, gateway, dice.chance(sleepers));
        }
        ALL.forEach(output -> script.point(output.device, output.point, "actuator"));
    }

    Output output() {
        return dice.pick(outputs);
    }

    Priority priority() {
        return dice.pick(priorities);
    }

    String value() {
        return String.valueOf(dice.between(0, OwedScript.HIGHEST));
    }

    String owner() {
        return dice.pick(List.of(" as client:ann", " as client:ann", " as client:bob"));
    }

    /** One command, several, or stages of them. */
    String any() {
        return switch (dice.between(0, 5)) {
            case 0, 1, 2 -> stage(1);
            case 3 -> stage(2);
            default -> stages();
        };
    }

    /** Most stages have outputs of their own, as a plant's sequence does. */
    String stages() {
        List<String> stages = new ArrayList<>();
        for (Output output : dice.pick(outputs, dice.between(2, 3))) {
            stages.add(dice.chance(0.8) ? command(output) : stage(2));
        }
        return String.join("; then; ", stages);
    }

    String stage(int width) {
        return String.join(
                "; ", dice.pick(outputs, width).stream().map(this::command).toList());
    }

    /** A read of one output that guards a command to another. */
    String guarded() {
        List<Output> two = dice.pick(outputs, 2);
        return dice.pick(List.of("rd ", "rd ", "none "))
                + two.get(0).with(dice.pick(List.of("0", "< 5", "> 4")))
                + (dice.chance(0.1) ? " under holds; " : "; ")
                + command(two.get(1));
    }

    String command(Output output) {
        String ending = dice.chance(able) ? " if able" : "";
        if (!dice.chance(holds)) {
            return "put " + output.with(value()) + ending;
        }
        if (dice.chance(0.4)) {
            return output.release() + owner() + ending;
        }
        return "hold " + output.with(value())
                + (dice.chance(0.1) ? dice.pick(List.of(" for 3s", " for 20s")) + owner() : owner() + ending);
    }
}
