package org.rouse.simulation.plant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.rouse.rules.Names;
import org.rouse.scenario.generation.Dice;

/** Draws transactions that wait for proofs, in one seed of three. It has dice of its own, so the other seeds mean what they did without it. */
final class PlantProofs {
    private final Dice dice;
    private final double share;

    PlantProofs(Dice dice) {
        this.dice = dice;
        share = dice.chance(1 / 3.0) ? dice.pick(List.of(0.3, 0.7)) : 0;
    }

    boolean drawsOne() {
        return dice.chance(share);
    }

    /** {@code stages} gives commands in the building. */
    String actions(String building, Supplier<String> stages) {
        StringBuilder text = new StringBuilder(
                building.equals("a") && dice.chance(0.3) ? "put " + PlantSite.VALVE + " ('v', 1)" : stages.get());
        for (int count = dice.pick(List.of(1, 1, 1, 2)); count > 0; count--) {
            text.append(dice.chance(0.25) ? "; then; " + stages.get() : "");
            text.append("; then when ").append(proof(building));
            text.append(dice.chance(0.85) ? "; " + stages.get() : "");
        }
        text.append(dice.chance(0.3) ? "; then; " + stages.get() : "");
        for (int count = dice.pick(List.of(0, 1, 1, 1, 2)), stage = 0; stage < count; stage++) {
            text.append(stage == 0 ? "; else; " : "; then; ").append(stages.get());
        }
        return text.toString();
    }

    private String proof(String building) {
        List<String> sensors = PlantSite.SENSORS.stream()
                .filter(sensor -> Names.building(sensor).equals(building))
                .toList();
        List<String> reads = new ArrayList<>();
        for (String sensor : dice.pick(sensors, dice.pick(List.of(1, 1, 2)))) {
            reads.add("rd " + sensor + " ('v', " + dice.pick(List.of("> 0", "> 0", "> 1", "< 2", "3")) + ")");
        }
        return String.join(" and ", reads) + " within " + dice.pick(List.of("300ms", "2s", "6s", "15s", "40s"));
    }
}
