package org.rouse.rules.matching;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Reads {@code when} lines in which an {@code rd} may be followed by {@code or} lines that can stand in for it. */
public final class Alternatives {
    private Alternatives() {}

    public static boolean occurIn(List<Line> lines) {
        return lines.stream().anyMatch(line -> line.is(Line.Verb.OR));
    }

    /** Each line together with its alternatives, all of them as {@code rd}. */
    public static List<List<Line>> groups(List<Line> lines) {
        List<List<Line>> groups = new ArrayList<>();
        for (Line line : lines) {
            if (line.is(Line.Verb.OR)) {
                groups.get(groups.size() - 1).add(((Line.Seek) line).as(Line.Verb.RD));
            } else {
                groups.add(new ArrayList<>(List.of(line)));
            }
        }
        return groups;
    }

    /** One line of each group such that all can be met, the earliest that will do; or null. */
    public static @Nullable List<Line> choose(List<Line> lines, Map<String, Value> bound, Bags bags) {
        if (!(Matcher.solve(lines, bound, bags) instanceof Matcher.Solution solution)) {
            return null;
        }
        Iterator<Effect> effects = solution.effects().iterator();
        List<Line> chosen = new ArrayList<>();
        for (List<Line> group : groups(lines)) {
            Effect effect = group.get(0) instanceof Line.If ? null : effects.next();
            chosen.add(
                    group.size() > 1 && effect instanceof Effect.Read read
                            ? group.stream()
                                    .filter(line -> finds(
                                            (Line.Seek) line,
                                            read.bag(),
                                            read.entry().tuple(),
                                            solution.bindings()))
                                    .findFirst()
                                    .orElseThrow()
                            : group.get(0));
        }
        return chosen;
    }

    /** Whether the line can have found this tuple. A variable that has no value here may have any. */
    public static boolean finds(Line.Seek line, String bag, Tuple tuple, Map<String, Value> values) {
        boolean fits = line.bag().equals(bag) && line.fields().size() == tuple.size();
        for (int position = 0; fits && position < tuple.size(); position++) {
            Line.Field field = line.fields().get(position);
            Value value = tuple.get(position);
            fits = field.condition().accepts(value)
                    && (field.variable() == null
                            || values.getOrDefault(field.variable(), value).equals(value));
        }
        return fits;
    }
}
