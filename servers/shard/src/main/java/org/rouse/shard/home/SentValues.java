package org.rouse.shard.home;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.rules.Line;

/**
 * Finds the variables that a rule only carries from a device to other devices. A new reading that changes such a value need
 * not stop a firing: the sensors vote first, and the actions are bound to what they have vouched for.
 */
final class SentValues {
    private SentValues() {}

    static List<String> of(List<Line> when, List<Line> actions, Predicate<String> isCommanded) {
        Set<String> read = new LinkedHashSet<>();
        Set<String> otherwiseUsed = new HashSet<>();
        Set<String> watched = new HashSet<>();
        for (Line line : when) {
            watched.add(line.bag());
            boolean reads = line instanceof Line.Seek seek && seek.verb() == Line.Verb.RD;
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
}
