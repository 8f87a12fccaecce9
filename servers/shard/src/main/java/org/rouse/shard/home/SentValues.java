package org.rouse.shard.home;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rouse.rules.Line;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/**
 * Finds the variables that a rule only carries from a sensor to other devices. A new reading that changes such a value need
 * not stop a firing: the sensors vote first, and the actions are bound to what they have vouched for.
 *
 * <p>Any other variable keeps the value of its match. Bound afresh, it could pass over a tuple that an undecided transaction
 * holds, and the rule would then take its unchanged match for a new value and fire again.
 */
final class SentValues {
    private SentValues() {}

    static List<String> of(
            List<Line> when,
            List<Line> actions,
            Predicate<String> isCommanded,
            Function<String, List<String>> sensorsOf) {
        Set<String> read = new LinkedHashSet<>();
        Set<String> otherwiseUsed = new HashSet<>();
        Set<String> watched = new HashSet<>();
        for (Line line : when) {
            watched.add(line.bag());
            boolean reads = line instanceof Line.Seek seek
                    && seek.verb() == Line.Verb.RD
                    && namesOneOf(seek, sensorsOf.apply(seek.bag()));
            line.variables().stream()
                    .filter(variable -> !reads || !read.add(variable))
                    .forEach(otherwiseUsed::add);
        }
        watched.remove(null);
        if (read.isEmpty()) {
            return List.of();
        }
        Set<String> sent = new HashSet<>();
        for (Line line : actions) {
            // A bag that has voted takes no further line.
            if (watched.contains(line.bag())) {
                return List.of();
            }
            (line instanceof Line.Put put && isCommanded.test(put.bag()) ? sent : otherwiseUsed)
                    .addAll(line.variables());
        }
        return read.stream()
                .filter(variable -> sent.contains(variable) && !otherwiseUsed.contains(variable))
                .toList();
    }

    private static boolean namesOneOf(Line.Seek seek, List<String> points) {
        Line.Field first = seek.fields().get(0);
        return first.variable() == null
                && points.stream().anyMatch(point -> first.condition().equals(Condition.equalTo(Value.of(point))));
    }
}
