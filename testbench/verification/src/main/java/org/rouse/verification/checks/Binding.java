package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.Times;

/**
 * A commit's ops, set against the lines that they came from. It does not use the matcher, whose work it judges.
 *
 * @param ops one for each line that has one; absent for {@code if}, and for a clock that the record leaves out
 * @param flaw why the ops are not what the lines say, or null
 */
record Binding(
        Map<Integer, RecordedOp> ops,
        Map<String, Value> values,
        @Nullable String flaw) {

    static Binding of(List<Line> lines, Commit commit) {
        Map<String, Deque<RecordedOp>> unused = new LinkedHashMap<>();
        commit.attempt().ops().stream().filter(op -> !op.preempts()).forEach(op -> unused.computeIfAbsent(
                        op.bag(), bag -> new ArrayDeque<>(2))
                .add(op));
        Map<Integer, RecordedOp> ops = new HashMap<>();
        Map<String, Value> values = new HashMap<>();
        for (int index = 0; index < lines.size(); index++) {
            Line line = lines.get(index);
            if (holdsAnyway(line, values)) {
                continue;
            }
            Deque<RecordedOp> ofBag = unused.get(line.bag());
            RecordedOp op = ofBag == null ? null : ofBag.poll();
            if (op != null) {
                ops.put(index, op);
            }
            if (!follows(line, op, values)) {
                String text = RuleText.print(List.of(line)).strip();
                return new Binding(
                        ops, values, (op == null && line.bag() != null ? "has no op for `" : "breaks `") + text + "`");
            }
        }
        String extra = unused.values().stream()
                .flatMap(Deque::stream)
                .map(op -> "has an op on " + op.bag() + " that no line asks for")
                .findFirst()
                .orElse(null);
        return new Binding(ops, values, extra);
    }

    /** The line's pattern, with each variable that is given held to its value. */
    static Pattern pattern(Line.Seek line, Map<String, Value> pinned) {
        List<Condition> conditions = new ArrayList<>();
        for (Line.Field field : line.fields()) {
            Value value = field.variable() == null ? null : pinned.get(field.variable());
            conditions.add(value == null ? field.condition() : Condition.equalTo(value));
        }
        return new Pattern(conditions);
    }

    /** The variables that stand in more than one of these lines. */
    static Set<String> sharedVariables(List<Line> lines) {
        Set<String> seen = new HashSet<>();
        Set<String> shared = new HashSet<>();
        lines.forEach(line -> line.variables().forEach(name -> (seen.add(name) ? seen : shared).add(name)));
        return shared;
    }

    /** The variables of {@code when} that {@code do} uses. A new value for one of them fires the rule again. */
    static Set<String> signature(Rule rule) {
        Set<String> bound = new HashSet<>();
        rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb() != Line.Verb.NONE)
                .forEach(line -> bound.addAll(line.variables()));
        Set<String> used = new HashSet<>();
        rule.courses().forEach(course -> course.forEach(line -> used.addAll(line.variables())));
        bound.retainAll(used);
        return bound;
    }

    /** Whether committing the rule ends its match. */
    static boolean consumes(Rule rule) {
        return rule.when().stream().anyMatch(line -> line instanceof Line.Seek seek && seek.verb() == Line.Verb.GET);
    }

    Map<String, Value> valuesOf(Set<String> variables) {
        Map<String, Value> some = new HashMap<>(values);
        some.keySet().retainAll(variables);
        return some;
    }

    /** A {@code none} or {@code drop} that no tuple could fit has no op. */
    private static boolean holdsAnyway(Line line, Map<String, Value> values) {
        if (!(line instanceof Line.Seek seek) || seek.verb().binds()) {
            return false;
        }
        Map<String, Value> known = new HashMap<>(values);
        for (Line.Field field : seek.fields()) {
            if (field.variable() != null && field.condition().only() != null) {
                known.putIfAbsent(field.variable(), field.condition().only());
            }
        }
        return seek.fields().stream().anyMatch(field -> {
            Value value = known.get(field.variable());
            return value != null && !field.condition().accepts(value);
        });
    }

    private static boolean follows(Line line, @Nullable RecordedOp op, Map<String, Value> values) {
        if (line instanceof Line.Seek seek) {
            return op == null ? seek.bag().equals(Names.CLOCK) : found(seek, op, values);
        }
        if (line instanceof Line.Proof proof) {
            return op != null
                    && op.verb() == RecordedOp.Verb.RD
                    && op.stage() == proof.stage()
                    && pattern(proof.read(), Map.of()).toString().equals(op.pattern());
        }
        if (line instanceof Line.Put put && (op == null || !isWrittenAs(put, op))) {
            return false;
        }
        if (!values.keySet().containsAll(line.variables())) {
            return true;
        }
        try {
            if (line instanceof Line.If test) {
                return test.holds(values);
            }
            List<Value> fields = ((Line.Put) line)
                    .fields().stream().map(field -> field.evaluate(values)).toList();
            return new Tuple(fields).equals(requireNonNull(op).tuple());
        } catch (ArithmeticException mustHaveAborted) {
            return false;
        }
    }

    private static boolean isWrittenAs(Line.Put line, RecordedOp op) {
        return op.verb().name().equals(line.write().name())
                && op.writtenStage() == line.stage()
                && (op.claim() == null
                        || op.claim().owner().isEmpty()
                        || op.claim().owner().equals(line.owner()))
                && (op.claim() == null ? 0 : op.claim().lastsUs()) == Times.micros(line.lasts());
    }

    private static boolean found(Line.Seek line, RecordedOp op, Map<String, Value> values) {
        Tuple tuple = op.tuple();
        if (line.verb() == Line.Verb.DROP) {
            return op.verb() == RecordedOp.Verb.NONE || found(line.as(Line.Verb.GET), op, new HashMap<>(values));
        }
        if (!op.verb().name().equals(line.verb().name())) {
            return false;
        }
        if (line.verb() == Line.Verb.NONE) {
            return true;
        }
        if (tuple == null || !pattern(line, Map.of()).fits(tuple)) {
            return false;
        }
        for (int position = 0; position < tuple.size(); position++) {
            String variable = line.fields().get(position).variable();
            Value earlier = variable == null ? null : values.putIfAbsent(variable, tuple.get(position));
            if (earlier != null && !earlier.equals(tuple.get(position))) {
                return false;
            }
        }
        return true;
    }
}
