package org.rouse.simulation.soak;

import java.util.List;
import java.util.stream.IntStream;
import org.rouse.scenario.generation.Dice;

/**
 * Which coordinators, by number, may be harmed without going past the promises. A second lost disk beside a third
 * absent member could be every copy of a commit, so a seed keeps to one of three rules:
 *
 * <ul>
 *   <li>any may stop, and one is {@code fragile}: it may lose its disk at any time;
 *   <li>any may stop, none is fragile, and {@link OperatorActions} takes the disk of each in turn once the last has rejoined;
 *   <li>only a minority is ever touched, and all of those are fragile.
 * </ul>
 */
record Victims(List<Integer> all, List<Integer> stoppable, List<Integer> fragile, int replicas) {
    static Victims draw(Dice dice, int coordinators, int replicas) {
        List<Integer> all = IntStream.rangeClosed(1, coordinators).boxed().toList();
        if (dice.chance(0.15)) {
            List<Integer> minority = dice.pick(all, replicas / 2);
            return new Victims(all, minority, minority, replicas);
        }
        return new Victims(all, all, dice.pick(all, dice.chance(0.2) ? 0 : 1), replicas);
    }

    boolean anyMayStop() {
        return stoppable.size() == all.size();
    }
}
