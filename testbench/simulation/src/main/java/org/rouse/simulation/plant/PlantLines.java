package org.rouse.simulation.plant;

import java.util.ArrayList;
import java.util.List;
import org.rouse.scenario.generation.Dice;

/** Draws the commands of rules and clients. Each seed uses only some of the outputs, so that they meet often. */
final class PlantLines {
    final List<String> outputs = new ArrayList<>(List.of("a/fan", "a/damper"));

    private final Dice dice;
    private final PlantProofs proofs;
    private final double holds;
    private final double stages;

    PlantLines(Dice dice, PlantProofs proofs) {
        this.dice = dice;
        this.proofs = proofs;
        outputs.addAll(dice.pick(PlantSite.OUTPUTS.subList(2, PlantSite.OUTPUTS.size()), dice.between(0, 4)));
        holds = dice.pick(List.of(0.0, 0.2, 0.4));
        stages = dice.pick(List.of(0.0, 0.3, 0.6));
    }

    /** As {@link #actions}, but perhaps with proofs. Those keep to the building in which the transaction runs. */
    String actionsIn(String building, String owner, String... variables) {
        List<String> own = outputs.stream()
                .filter(output -> output.startsWith(building + "/"))
                .toList();
        return own.isEmpty() || !proofs.drawsOne()
                ? actions(owner, variables)
                : proofs.actions(building, () -> stage(own, List.of(building), owner, variables));
    }

    /** One to four stages, in which a single quote stands for a double one. {@code owner} is empty, or " as" and a name. */
    String actions(String owner, String... variables) {
        if (!dice.chance(stages)) {
            return stage(owner, variables);
        }
        List<String> all = new ArrayList<>();
        all.add(dice.chance(0.7) ? "put " + PlantSite.VALVE + " ('v', " + value() + ")" : stage(owner, variables));
        for (int count = dice.pick(List.of(1, 1, 2, 2, 3)); count > 0; count--) {
            all.add(stage(owner, variables));
        }
        return String.join("; then; ", all);
    }

    String output() {
        return dice.pick(outputs);
    }

    String value(String... variables) {
        return variables.length > 0 && dice.chance(0.5)
                ? dice.pick(List.of(variables))
                : String.valueOf(dice.pick(List.of(0, 0, 1, 2, PlantSite.HIGHEST)));
    }

    String time() {
        return " for " + dice.pick(List.of("1s", "3s", "3s", "8s", "8s", "20s", "61s"));
    }

    private String stage(String owner, String... variables) {
        return stage(outputs, PlantSite.BUILDINGS, owner, variables);
    }

    private String stage(List<String> among, List<String> buildings, String owner, String... variables) {
        List<String> lines = new ArrayList<>();
        for (String output : dice.pick(among, dice.pick(List.of(1, 2, 2, 3)))) {
            boolean isHeld = dice.chance(holds);
            if (isHeld) {
                lines.add(command("hold", output, variables) + (dice.chance(0.85) ? time() : "") + owner + waiver());
            }
            if (!isHeld || dice.chance(0.5)) {
                lines.add(command("put", output, variables) + waiver());
            }
        }
        if (dice.chance(0.3)) {
            lines.add("put " + dice.pick(buildings) + "/notes ('done')");
        }
        return String.join("; ", lines);
    }

    String command(String verb, String output, String... variables) {
        return verb + " " + output + " ('v', " + value(variables) + ")";
    }

    String waiver() {
        return dice.chance(0.1) ? " under holds" : "";
    }
}
