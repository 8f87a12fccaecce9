package org.rouse.verification.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Alternatives;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.History;

/** A plain interpreter of a rule's {@code when} lines, on contents of which some may be unknown. */
final class When {
    /** A join of large bags is given up as doubtful after so many tuples. */
    private static final int MOST_TRIES = 20_000;

    /**
     * What the lines came to.
     *
     * @param values each way in which they surely held, as the values that {@code do} would be given
     */
    record Result(Truth truth, Set<Map<String, Value>> values) {}

    private final List<List<Line>> groups;
    private final Set<String> signature;
    private final IdentityHashMap<Line, Source> sources = new IdentityHashMap<>();
    private final Map<Source, List<Line.Seek>> lines = new LinkedHashMap<>();

    /** {@code signature} has the variables that {@code do} uses. */
    When(List<Line> when, Set<String> signature, History history) {
        this.groups = Alternatives.groups(when);
        this.signature = signature;
        for (List<Line> group : groups) {
            for (Line line : group) {
                if (line instanceof Line.Seek seek) {
                    Source source = Source.of(seek, history);
                    sources.put(seek, source);
                    lines.computeIfAbsent(source, any -> new ArrayList<>()).add(seek);
                }
            }
        }
    }

    Set<Source> sources() {
        return lines.keySet();
    }

    List<Line.Seek> linesOn(Source source) {
        return lines.getOrDefault(source, List.of());
    }

    /** A key that is equal for any two contents of the source which these lines cannot tell apart. */
    Object appearance(Source source, @Nullable List<Tuple> tuples) {
        if (tuples == null) {
            return Truth.DOUBT;
        }
        List<Object> key = new ArrayList<>();
        // A line below a get sees only what that has left, so it matters which tuples fit, and not only whether any
        // does.
        boolean isTakenFrom = linesOn(source).stream().anyMatch(line -> line.is(Line.Verb.GET));
        for (Line.Seek line : linesOn(source)) {
            List<Tuple> fitting = tuples.stream()
                    .filter(tuple -> bind(line, tuple, Map.of()) != null)
                    .toList();
            key.add(line.variables().isEmpty() && !isTakenFrom ? fitting.isEmpty() : fitting);
        }
        return key;
    }

    /** A source that {@code contents} lacks is unknown. */
    Result on(Map<Source, List<Tuple>> contents) {
        Search sure = new Search(contents, false);
        sure.from(0, Map.of(), Set.of());
        if (!sure.found.isEmpty()) {
            return new Result(Truth.TRUE, sure.found);
        }
        if (contents.size() == lines.size()) {
            return new Result(sure.tries > MOST_TRIES ? Truth.DOUBT : Truth.FALSE, Set.of());
        }
        Search hopeful = new Search(contents, true);
        hopeful.from(0, Map.of(), Set.of());
        return new Result(hopeful.found.isEmpty() && hopeful.tries <= MOST_TRIES ? Truth.FALSE : Truth.DOUBT, Set.of());
    }

    /** The values with those that the tuple adds, or null if it does not fit. */
    private static @Nullable Map<String, Value> bind(Line.Seek line, Tuple tuple, Map<String, Value> values) {
        if (tuple.size() != line.fields().size()) {
            return null;
        }
        Map<String, Value> bound = values;
        for (int position = 0; position < tuple.size(); position++) {
            Line.Field field = line.fields().get(position);
            Value value = tuple.get(position);
            if (!field.condition().accepts(value)) {
                return null;
            }
            if (field.variable() != null) {
                bound = new HashMap<>(bound);
                if (!bound.computeIfAbsent(field.variable(), name -> value).equals(value)) {
                    return null;
                }
            }
        }
        return bound;
    }

    /** Tries every tuple for every line. A hopeful search lets whatever is unknown be as the lines would like it. */
    private final class Search {
        private final Map<Source, List<Tuple>> contents;
        private final boolean hopeful;
        private final Set<Map<String, Value>> found = new HashSet<>();
        private int tries;

        Search(Map<Source, List<Tuple>> contents, boolean hopeful) {
            this.contents = new HashMap<>(contents);
            this.hopeful = hopeful;
        }

        /** {@code open} has the variables that an unknown tuple has bound. */
        void from(int index, Map<String, Value> values, Set<String> open) {
            if (index == groups.size()) {
                Map<String, Value> used = new HashMap<>(values);
                used.keySet().retainAll(signature);
                found.add(used);
                return;
            }
            for (Line line : groups.get(index)) {
                if (isDone()) {
                    return;
                }
                if (line instanceof Line.Seek seek && !seek.is(Line.Verb.NONE)) {
                    seek(seek, index, values, open);
                } else if (line.variables().stream().anyMatch(open::contains) || holds(line, values)) {
                    from(index + 1, values, open);
                }
            }
        }

        private boolean isDone() {
            return tries > MOST_TRIES || (!found.isEmpty() && (hopeful || signature.isEmpty()));
        }

        private void seek(Line.Seek line, int index, Map<String, Value> values, Set<String> open) {
            Source source = sources.get(line);
            List<Tuple> tuples = contents.get(source);
            if (tuples == null) {
                if (hopeful) {
                    Set<String> more = new HashSet<>(open);
                    more.addAll(line.variables());
                    from(index + 1, values, more);
                }
                return;
            }
            for (int at = 0; at < tuples.size() && !isDone(); at++, tries++) {
                Map<String, Value> bound = bind(line, tuples.get(at), values);
                if (bound != null) {
                    if (line.is(Line.Verb.GET)) {
                        List<Tuple> left = new ArrayList<>(tuples);
                        left.remove(at);
                        contents.put(source, left);
                    }
                    from(index + 1, bound, open);
                    contents.put(source, tuples);
                }
            }
        }

        private boolean holds(Line line, Map<String, Value> values) {
            if (line instanceof Line.Seek none) {
                List<Tuple> tuples = contents.get(sources.get(none));
                return tuples == null ? hopeful : tuples.stream().allMatch(tuple -> bind(none, tuple, values) == null);
            }
            try {
                return ((Line.If) line).holds(values);
            } catch (ArithmeticException passedOver) {
                return false;
            }
        }
    }
}
