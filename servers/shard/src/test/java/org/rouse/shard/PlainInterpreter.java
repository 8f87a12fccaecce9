package org.rouse.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What docs/reference/rules.md says that lines do: one after the other, on copies of the bags, trying every tuple. */
final class PlainInterpreter {
    private PlainInterpreter() {}

    /** The bags, each oldest first, and the variables that have values. */
    record World(Map<String, List<Tuple>> bags, Map<String, Value> values) {
        List<Tuple> bag(String name) {
            return requireNonNull(bags.get(name));
        }

        World with(String name, List<Tuple> tuples) {
            Map<String, List<Tuple>> changed = new TreeMap<>(bags);
            changed.put(name, tuples);
            return new World(changed, values);
        }

        World without(String name, int position) {
            List<Tuple> left = new ArrayList<>(bag(name));
            left.remove(position);
            return with(name, left);
        }
    }

    /** Every way to meet the lines. */
    static List<World> run(List<Line> lines, World start) {
        List<World> worlds = List.of(start);
        for (Line line : lines) {
            worlds = worlds.stream()
                    .flatMap(world -> run(line, world).stream())
                    .distinct()
                    .toList();
        }
        return worlds;
    }

    /** The first way, by the oldest tuples, to meet the lines; none if a line cannot be worked out before it is found. */
    static List<World> first(List<Line> lines, World start) {
        try {
            return firstOrFault(lines, start);
        } catch (ArithmeticException fault) {
            return List.of();
        }
    }

    private static List<World> firstOrFault(List<Line> lines, World world) {
        if (lines.isEmpty()) {
            return List.of(world);
        }
        for (World next : run(lines.get(0), world)) {
            List<World> found = firstOrFault(lines.subList(1, lines.size()), next);
            if (!found.isEmpty()) {
                return found;
            }
        }
        return List.of();
    }

    /** Every way for a firing whose {@code when} has been met to commit. */
    static List<World> fire(List<Line> actions, List<Line> otherwise, World start) {
        List<World> done = run(actions, start);
        int firstIf = (int)
                actions.stream().takeWhile(line -> !(line instanceof Line.If)).count();
        for (int index = firstIf; done.isEmpty() && index < actions.size(); index++) {
            if (actions.get(index) instanceof Line.If
                    && run(actions.subList(0, index + 1), start).isEmpty()) {
                List<Line> below = actions.subList(firstIf, index);
                return run(actions.subList(0, firstIf), start).stream()
                        .filter(above -> !run(below, above).isEmpty())
                        .flatMap(above -> run(otherwise, new World(start.bags, above.values)).stream())
                        .toList();
            }
        }
        return done;
    }

    private static List<World> run(Line line, World world) {
        if (line instanceof Line.If test) {
            boolean holds = test.relation()
                    .holds(test.left().evaluate(world.values), test.right().evaluate(world.values));
            return holds ? List.of(world) : List.of();
        }
        if (line instanceof Line.Put put) {
            Tuple tuple = new Tuple(put.fields().stream()
                    .map(field -> field.evaluate(world.values))
                    .toList());
            List<Tuple> kept = put.bag().endsWith("/lamp") ? List.of() : world.bag(put.bag());
            return List.of(world.with(
                    put.bag(), Stream.concat(kept.stream(), Stream.of(tuple)).toList()));
        }
        Line.Seek seek = (Line.Seek) line;
        List<World> found = new ArrayList<>();
        for (int position = 0; position < world.bag(seek.bag()).size(); position++) {
            Map<String, Value> values = fit(seek, world.bag(seek.bag()).get(position), world.values);
            if (values == null) {
                continue;
            }
            switch (seek.verb()) {
                case NONE -> {
                    return List.of();
                }
                case DROP -> {
                    return List.of(world.without(seek.bag(), position));
                }
                case GET -> found.add(new World(world.without(seek.bag(), position).bags, values));
                default -> found.add(new World(world.bags, values));
            }
        }
        return seek.verb().binds() ? found : List.of(world);
    }

    private static @Nullable Map<String, Value> fit(Line.Seek seek, Tuple tuple, Map<String, Value> before) {
        Map<String, Value> values = new HashMap<>(before);
        boolean fits = tuple.size() == seek.fields().size();
        for (int position = 0; fits && position < tuple.size(); position++) {
            Line.Field field = seek.fields().get(position);
            Value value = tuple.get(position);
            fits = field.condition().accepts(value)
                    && (field.variable() == null
                            || values.computeIfAbsent(field.variable(), first -> value)
                                    .equals(value));
        }
        return fits ? values : null;
    }
}
