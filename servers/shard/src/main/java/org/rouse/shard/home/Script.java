package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.TiedLines;
import org.rouse.shard.state.CompiledLines;
import org.rouse.shard.state.Lists;

/**
 * A transaction's lines in the order they are bound, cut into steps that each lie in one shard.
 *
 * <p>Early steps are bound before the devices are asked and held across the radio. Late steps are bound after the votes,
 * so a hot counter is never held while anyone waits for a frame. All the lines of a bag fall in the same phase.
 *
 * @param lines all but those of {@code far}
 * @param steps the early steps and then the late ones
 * @param early how many are early
 * @param standsAlone whether the last step is late, at home, and needs nothing from another late step
 * @param exact the variables that more than one line mentions, or all of a client's, since it is told their values
 * @param sent those of them that only go from sensors in {@code when} to devices
 * @param width how many devices take part
 * @param staged whether it has {@code then}
 * @param tied whether it has to wait for a hold that would mask one of its commands
 */
record Script(
        List<Line> lines,
        List<Step> steps,
        int early,
        boolean standsAlone,
        List<String> exact,
        List<String> sent,
        int width,
        boolean staged,
        boolean tied,
        List<String> homeBags,
        List<String> otherBuildings,
        FarPuts far) {

    /** Lines that are bound together. Those of {@code when} are never bound again to suit the actions. */
    record Step(String building, CompiledLines compiled, boolean when) {
        List<Line> lines() {
            return compiled.lines();
        }

        /** The step's bags and variables. */
        Set<String> names() {
            Set<String> names = new HashSet<>();
            for (Line line : lines()) {
                line.variables().forEach(variable -> names.add("?" + variable));
                if (line.bag() != null) {
                    names.add(line.bag());
                }
            }
            return names;
        }

        boolean hasChoice() {
            return lines().stream()
                    .anyMatch(line ->
                            line instanceof Line.Seek && !line.variables().isEmpty());
        }
    }

    static Script of(
            String home,
            List<Line> when,
            List<Line> actions,
            Predicate<Line> isSent,
            Predicate<String> isDevice,
            Function<String, List<String>> sensorsOf,
            Function<String, List<String>> queuesOf,
            Predicate<Line.Seek> takesAnEvent) {
        List<Line> lines = new ArrayList<>(when);
        List<Line.Put> farPuts = new ArrayList<>(0);
        for (Line line : actions) {
            if (line instanceof Line.Put put && isSent.test(put)) {
                farPuts.add(put);
            } else if (!(line instanceof Line.Proof)) {
                lines.add(line);
            }
        }
        FarPuts far = new FarPuts(
                farPuts,
                farPuts.isEmpty()
                        ? lines
                        : Stream.concat(when.stream(), actions.stream()).toList());
        Set<String> bags = new HashSet<>();
        Set<String> devices = new HashSet<>();
        List<String> homeBags = new ArrayList<>();
        List<String> otherBuildings = new ArrayList<>(0);
        Set<String> seen = new HashSet<>();
        Set<String> exact = new LinkedHashSet<>();
        boolean staged = Lists.any(actions, line -> line.stage() > 0);
        for (Line line : far.written()) {
            for (String variable : line.variables()) {
                if (!seen.add(variable) || when.isEmpty()) {
                    exact.add(variable);
                }
            }
            String bag = line.bag();
            if (bag == null || !bags.add(bag) || (!farPuts.isEmpty() && isSent.test(line))) {
                continue;
            }
            if (isDevice.test(bag)) {
                devices.add(bag);
            }
            String building = building(home, bag);
            if (building.equals(home)) {
                homeBags.add(bag);
            } else if (!otherBuildings.contains(building)) {
                otherBuildings.add(building);
            }
        }
        BindingPhases bindingPhases =
                new BindingPhases(when, lines.subList(when.size(), lines.size()), devices, queuesOf);

        List<Step> steps = new ArrayList<>();
        cut(home, when, true, steps);
        cut(home, bindingPhases.early(), false, steps);
        int early = steps.size();
        // Other shards go first, so that a counter at home is never held while one of them is slow or leaderless.
        List<Line> atHome = bindingPhases.lateAndClearOf(
                bag -> !otherBuildings.isEmpty() && !building(home, bag).equals(home));
        cut(home, bindingPhases.lateApartFrom(atHome), false, steps);
        cut(home, atHome, false, steps);
        Script phased = new Script(
                lines,
                steps,
                early,
                !atHome.isEmpty(),
                List.copyOf(exact),
                SentValues.of(when, actions, devices::contains, sensorsOf),
                devices.size(),
                staged,
                TiedLines.ties(when, actions, takesAnEvent),
                homeBags,
                otherBuildings,
                far);
        return steps.size() > 1 && phased.mayPassOverAFault() ? phased.asWritten(home) : phased;
    }

    static String building(String home, String bag) {
        return Names.belongsToNoBuilding(bag) ? home : Names.building(bag);
    }

    /** Whether the step is one of {@code when}. An index of -1 stands for no step. */
    boolean isInWhen(int step) {
        return step >= 0 && steps.get(step).when();
    }

    int whenSteps() {
        return (int) steps.stream().filter(Step::when).count();
    }

    /** The bags that {@code when} reads in the building. */
    List<String> watchedIn(String building) {
        return steps.stream()
                .filter(step -> step.when && step.building.equals(building))
                .flatMap(step -> step.lines().stream())
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** This script with every line bound in the order in which it is written, before the devices are asked. */
    Script asWritten(String home) {
        List<Step> written = new ArrayList<>(steps.subList(0, whenSteps()));
        int firstAction = written.stream().mapToInt(step -> step.lines().size()).sum();
        cut(home, lines.subList(firstAction, lines.size()), false, written);
        return new Script(
                lines, written, written.size(), false, exact, sent, width, staged, tied, homeBags, otherBuildings, far);
    }

    /** This script with no room on the channel for these devices, and no meeting with them. */
    Script without(Set<String> unasked) {
        if (unasked.isEmpty()) {
            return this;
        }
        List<String> rest =
                homeBags.stream().filter(bag -> !unasked.contains(bag)).toList();
        int asked = width - unasked.size();
        return new Script(
                lines, steps, early, standsAlone, exact, sent, asked, staged, tied, rest, otherBuildings, far);
    }

    Script allEarly() {
        return new Script(
                lines, steps, steps.size(), false, exact, sent, width, staged, tied, homeBags, otherBuildings, far);
    }

    /**
     * The earlier steps of which another solution could let this one pass, in order. That takes a chain of shared bags or
     * variables, and a {@code when} is never bound again to suit the actions.
     */
    List<Integer> helpersOf(int stuck) {
        return linkedTo(stuck).stream()
                .filter(index -> index < stuck && steps.get(index).hasChoice())
                .toList();
    }

    /** The given step, and the earlier steps of its kind that a chain of shared bags or variables joins to it. */
    List<Integer> linkedTo(int stuck) {
        Map<String, List<Integer>> byName = new HashMap<>();
        for (int index = 0; index < steps.size(); index++) {
            for (String name : steps.get(index).names()) {
                byName.computeIfAbsent(name, any -> new ArrayList<>()).add(index);
            }
        }
        Set<Integer> linked = new TreeSet<>();
        ArrayDeque<Integer> reached = new ArrayDeque<>(List.of(stuck));
        while (!reached.isEmpty()) {
            int index = reached.remove();
            if (linked.add(index)) {
                for (String name : steps.get(index).names()) {
                    reached.addAll(Objects.requireNonNullElse(byName.remove(name), List.of()));
                }
            }
        }
        return linked.stream()
                .filter(index -> index <= stuck && steps.get(index).when == steps.get(stuck).when)
                .toList();
    }

    /** The steps of the actions before this one that may have other solutions, in order. */
    List<Integer> choicesBefore(int step) {
        return IntStream.range(0, step)
                .filter(index -> !steps.get(index).when && steps.get(index).hasChoice())
                .boxed()
                .toList();
    }

    /** Whether this step may have met a fault with a choice that the lines, taken in their written order, would never come to. */
    boolean mayFaultOutOfOrder(int index) {
        Step step = steps.get(index);
        return !step.when
                && step.lines().stream().anyMatch(Script::calculates)
                && !steps.stream()
                        .flatMap(each -> each.lines().stream())
                        .toList()
                        .equals(lines);
    }

    /**
     * Whether a choice could be ruled out before a line that is written higher up has been worked out with it. That line's fault
     * would never be met.
     */
    private boolean mayPassOverAFault() {
        IdentityHashMap<Line, Integer> places = new IdentityHashMap<>();
        lines.forEach(line -> places.put(line, places.size()));
        Set<String> given = new HashSet<>();
        Set<String> chosen = new HashSet<>();
        int lowestTest = -1;
        for (Step step : steps) {
            for (Line line : step.lines()) {
                if (requireNonNull(places.get(line)) < lowestTest
                        && calculates(line)
                        && !Collections.disjoint(line.variables(), chosen)) {
                    return true;
                }
            }
            for (Line line : step.lines()) {
                if (step.when) {
                    given.addAll(line.variables());
                } else if (!(line instanceof Line.Put)) {
                    lowestTest = Math.max(lowestTest, requireNonNull(places.get(line)));
                    chosen.addAll(line.variables());
                }
            }
            chosen.removeAll(given);
        }
        return false;
    }

    private static boolean calculates(Line line) {
        List<Expression> values = line instanceof Line.If test
                ? List.of(test.left(), test.right())
                : line instanceof Line.Put put ? put.fields() : List.of();
        return values.stream().anyMatch(Expression.Operation.class::isInstance);
    }

    /**
     * Whether the shard of this step knows of all the transaction's holds and releases in its building, which decide if a command there is
     * masked. A rehearsal sees its own lines alone.
     */
    boolean showsAllClaims(int step, boolean rehearsal) {
        return showsAll(step, rehearsal, steps.size(), Line.Put::claims);
    }

    /** Whether a request for this step shows its shard every line that may command a device, which no late step does. */
    boolean showsAllCommands(int step, boolean rehearsal) {
        return showsAll(step, rehearsal, early, put -> true);
    }

    private boolean showsAll(int step, boolean rehearsal, int end, Predicate<Line.Put> counts) {
        for (int index = rehearsal ? 0 : step + 1; index < end; index++) {
            Step other = steps.get(index);
            if (index != step
                    && other.building.equals(steps.get(step).building)
                    && Lists.any(other.lines(), line -> line instanceof Line.Put put && counts.test(put))) {
                return false;
            }
        }
        return true;
    }

    /** Whether a step from this index on lies in the building. */
    boolean visits(String building, int from) {
        for (int index = from; index < steps.size(); index++) {
            if (steps.get(index).building.equals(building)) {
                return true;
            }
        }
        return false;
    }

    /** The first late step that must see what an earlier one did, and so cannot be rehearsed; or the number of steps. */
    int firstToRevisitABag() {
        Set<String> seen = new HashSet<>();
        for (int index = early; index < steps.size(); index++) {
            List<String> bags = steps.get(index).lines().stream()
                    .map(Line::bag)
                    .filter(Objects::nonNull)
                    .toList();
            if (!Collections.disjoint(seen, bags)) {
                return index;
            }
            seen.addAll(bags);
        }
        return steps.size();
    }

    /** How many steps can be rehearsed before any is bound: up to the first that must see what an earlier one did. */
    int scoutable() {
        Set<String> changed = new HashSet<>();
        for (int index = 0; index < steps.size(); index++) {
            List<Line> own = steps.get(index).lines();
            if (own.stream().anyMatch(line -> line instanceof Line.Seek && changed.contains(line.bag()))) {
                return index;
            }
            own.stream()
                    .filter(line -> !(line instanceof Line.Seek seek) || seek.verb() == Line.Verb.GET)
                    .forEach(line -> changed.add(line.bag()));
        }
        return steps.size();
    }

    /** The bags of its last step, if that stands alone and follows a late step in a building whose name comes later. */
    List<String> bagsOutOfOrder() {
        return placeByName() == steps.size() - 1
                ? List.of()
                : steps.get(steps.size() - 1).lines().stream()
                        .map(Line::bag)
                        .filter(Objects::nonNull)
                        .toList();
    }

    /** This script with the home's own late step in its place among the others, in an order that all homes share. */
    Script inOrderOfNames() {
        List<Step> ordered = new ArrayList<>(steps);
        ordered.add(placeByName(), ordered.remove(steps.size() - 1));
        return new Script(
                lines, ordered, early, false, exact, sent, width, staged, tied, homeBags, otherBuildings, far);
    }

    private int placeByName() {
        int last = steps.size() - 1;
        for (int index = early; standsAlone && index < last; index++) {
            if (steps.get(index).building.compareTo(steps.get(last).building) > 0) {
                return index;
            }
        }
        return last;
    }

    /** Puts ops, which come grouped by bag, into the order of the lines. A release that has no line follows the op before it. */
    List<Op> inLineOrder(List<Op> ops) {
        if (isInLineOrder(ops)) {
            return ops;
        }
        Map<String, ArrayDeque<Op>> byBag = new HashMap<>();
        ops.forEach(op ->
                byBag.computeIfAbsent(op.getBag(), any -> new ArrayDeque<>(2)).add(op));
        List<Op> ordered = new ArrayList<>(ops.size());
        for (Line line : far.written()) {
            ArrayDeque<Op> left = byBag.get(line.bag());
            if (left != null && !left.isEmpty()) {
                do {
                    ordered.add(left.remove());
                } while (!left.isEmpty() && left.element().getPreempts());
            }
        }
        return ordered;
    }

    private boolean isInLineOrder(List<Op> ops) {
        int next = 0;
        for (Line line : far.written()) {
            String bag = line.bag();
            if (bag != null
                    && (next == ops.size()
                            || ops.get(next).getPreempts()
                            || !bag.equals(ops.get(next++).getBag()))) {
                return false;
            }
        }
        return next == ops.size();
    }

    private static void cut(String home, List<Line> lines, boolean when, List<Step> steps) {
        String building = home;
        int from = 0;
        for (int index = 0; index < lines.size(); index++) {
            String bag = lines.get(index).bag();
            String next = bag != null ? building(home, bag) : building;
            if (index > from && !next.equals(building)) {
                steps.add(new Step(building, new CompiledLines(lines.subList(from, index)), when));
                from = index;
            }
            building = next;
        }
        if (from < lines.size()) {
            steps.add(new Step(building, new CompiledLines(lines.subList(from, lines.size())), when));
        }
    }
}
