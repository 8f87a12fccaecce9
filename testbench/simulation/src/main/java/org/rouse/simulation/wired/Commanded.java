package org.rouse.simulation.wired;

import static org.rouse.simulation.wired.PlantHistory.NEVER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.rouse.simulation.wired.PlantHistory.Command;
import org.rouse.simulation.wired.PlantHistory.Output;
import org.rouse.simulation.wired.PlantHistory.Trouble;
import org.rouse.simulation.wired.PlantHistory.Verb;

/**
 * Where the commits let one output stand, as docs/guide/plant-safety.md tells it. Two things are unknown from outside: how many of the commands
 * the device has carried out, and whether a timed hold has ended. The answer is the value of every choice that the time bounds allow.
 */
final class Commanded {
    /** A hold may end this much early, for clocks that drift and times that are rounded. */
    private static final long EARLY_US = 100_000;
    /** A device on the radio knows its stage's start only to within this. */
    private static final long RADIO_EARLY_US = 400_000;
    /** Beyond the time that its line takes, a hold may end this much late. */
    private static final long LATE_US = 1_500_000;

    private final PlantHistory history;
    private final Output output;
    private final Calm calm;
    private final List<Command> commands;

    Commanded(PlantHistory history, Output output, Calm calm) {
        this.history = history;
        this.output = output;
        this.calm = calm;
        this.commands = history.commands.stream()
                .filter(command -> command.output().equals(output.name()))
                .toList();
    }

    List<Command> commands() {
        return commands;
    }

    long appliedUs(Command command) {
        return history.appliedUs.getOrDefault(command.part(), NEVER);
    }

    /** How many commands there are up to the last that fits. */
    int countThrough(Predicate<Command> fits) {
        int count = commands.size();
        while (count > 0 && !fits.test(commands.get(count - 1))) {
            count--;
        }
        return count;
    }

    /** Whether the command may have left the top of the priority array as it was. */
    boolean movesNothing(Command command) {
        int index = commands.indexOf(command);
        Set<Double> before = new TreeSet<>();
        Set<Double> after = new TreeSet<>();
        addValuesAfter(index, command.proposedUs(), hold -> false, before);
        addValuesAfter(index + 1, command.proposedUs(), command::equals, after);
        return !Collections.disjoint(before, after);
    }

    /** The values allowed at a moment, to a device that has carried out at least {@code done} commands. */
    Set<Double> allowed(int done, long atUs) {
        return allowed(done, atUs, hold -> false);
    }

    /** The same, where some holds count as standing whatever their time. */
    Set<Double> allowed(int done, long atUs, Predicate<Command> mustStand) {
        Set<Double> values = new TreeSet<>();
        int committed = countThrough(command -> command.proposedUs() <= atUs);
        for (int count = done; count <= committed; count++) {
            boolean isFirstChoice = count == done;
            addValuesAfter(count, atUs, hold -> isFirstChoice && mustStand.test(hold), values);
        }
        return values;
    }

    private void addValuesAfter(int count, long atUs, Predicate<Command> mustStand, Set<Double> values) {
        double base = output.initial();
        List<Command> holds = new ArrayList<>();
        for (Command command : commands.subList(0, count)) {
            if (command.verb() == Verb.PUT) {
                base = command.value();
                continue;
            }
            holds.removeIf(hold -> hold.rank() == command.rank() && hold.owner().equals(command.owner()));
            if (command.verb() == Verb.HOLD) {
                holds.add(0, command);
            }
        }
        holds.sort(Comparator.comparingInt(Command::rank).reversed());
        for (Command hold : holds) {
            if (mustStand.test(hold) || hold.lastsUs() == 0 || atUs < earliestEndUs(hold)) {
                values.add(hold.value());
                return;
            }
            if (atUs < latestEndUs(hold)) {
                values.add(hold.value());
            }
        }
        values.add(base);
    }

    private long earliestEndUs(Command hold) {
        return calm.troubles().stream()
                .filter(trouble ->
                        trouble.kind() == Trouble.Kind.WIPE && trouble.toUs() + calm.boundUs() >= hold.proposedUs())
                .mapToLong(Trouble::fromUs)
                .reduce(
                        hold.proposedUs() + hold.lastsUs() - EARLY_US - (output.writeUs() == 0 ? RADIO_EARLY_US : 0),
                        Math::min);
    }

    private long latestEndUs(Command hold) {
        return calm.firstButForTheDisk(appliedUs(hold) + hold.lastsUs() + LATE_US + output.writeUs());
    }
}
