package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;

/**
 * Makes rules share their patterns and expressions. The thousands of rules of one template differ only in their bags, so what
 * the matcher reads of them then stays in the processor's cache.
 */
final class SharedFields {
    private final Map<List<Line.Field>, List<Line.Field>> patterns = new HashMap<>();
    private final Map<List<Expression>, List<Expression>> tuples = new HashMap<>();

    /** An equal rule. */
    Rule in(Rule rule) {
        return rule.withLines(
                in(rule.when()),
                in(rule.actions()),
                rule.otherwise() == null ? null : in(requireNonNull(rule.otherwise())));
    }

    private List<Line> in(List<Line> lines) {
        return lines.stream().map(this::in).toList();
    }

    private Line in(Line line) {
        if (line instanceof Line.Seek seek) {
            return seek.withFields(patterns.computeIfAbsent(seek.fields(), first -> first));
        }
        return line instanceof Line.Put put
                ? put.withFields(tuples.computeIfAbsent(put.fields(), first -> first))
                : line;
    }
}
