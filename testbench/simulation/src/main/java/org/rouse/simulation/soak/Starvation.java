package org.rouse.simulation.soak;

import java.util.ArrayList;
import java.util.List;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.play.Play;

/** Leaves some nodes too little processor time for a part of the traffic. A small site's coordinator uses about a hundredth of a core. */
final class Starvation {
    private static final int ONE_SEED_IN = 7;
    private static final List<Double> CORES = List.of(0.003, 0.006, 0.012, 0.03);

    private final List<String> nodes = new ArrayList<>();
    private final double cores;
    private final int fromMs;
    private final int untilMs;

    /** It has dice of its own, so that the other seeds mean what they did without it. */
    Starvation(long seed, RandomSite randomSite, Victims victims, int spanMs) {
        Dice dice = new Dice(~seed);
        cores = dice.pick(CORES);
        fromMs = dice.between(0, spanMs - 1);
        untilMs = dice.between(fromMs + 1, spanMs);
        if (seed % ONE_SEED_IN == 0) {
            dice.pick(victims.stoppable(), dice.pick(List.of(0, 1, 5, 5)))
                    .forEach(number -> nodes.add(Play.coordinator(number)));
            nodes.addAll(dice.pick(randomSite.gateways(), dice.between(nodes.isEmpty() ? 1 : 0, 2)));
        }
    }

    /** Call at time 0. */
    void begin(SimulatedCampus campus) {
        for (String node : nodes) {
            campus.loop().after(fromMs * 1_000L, () -> campus.starve(node, cores, true));
            campus.loop().after(untilMs * 1_000L, () -> campus.starve(node, cores, false));
        }
    }
}
