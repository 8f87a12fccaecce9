package org.rouse.tuples;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves the patterns of one shape: a hash of the fields that they give, over trees of a field that they test. */
final class Index {
    private static final int NO_FIELD = -1;

    private final Shape shape;
    private final Map<Key, AgeTree> groups = new HashMap<>();

    /** A pattern's length, the positions at which it gives a value, and one at which it has a test. */
    record Shape(int size, List<Integer> given, int tested) {
        /** One shape for each test in the pattern, and one if it has none. */
        static List<Shape> of(Pattern pattern) {
            int size = pattern.conditions().size();
            List<Integer> given = new ArrayList<>(size);
            List<Shape> shapes = new ArrayList<>(1);
            for (int position = 0; position < size; position++) {
                Condition condition = pattern.conditions().get(position);
                if (condition.only() != null) {
                    given.add(position);
                } else if (!(condition instanceof Condition.Any)) {
                    shapes.add(new Shape(size, given, position));
                }
            }
            return shapes.isEmpty() ? List.of(new Shape(size, given, NO_FIELD)) : shapes;
        }
    }

    // Comparable, so that values chosen to collide cost a logarithm and not a scan.
    private record Key(List<Value> values) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            int order = 0;
            for (int position = 0; order == 0 && position < values.size(); position++) {
                order = ValueOrder.compare(values.get(position), other.values.get(position));
            }
            return order;
        }
    }

    Index(Shape shape, Iterable<IndexedTuple> tuples) {
        this.shape = shape;
        if (shape.tested() == NO_FIELD) {
            // These arrive in their trees' order, so there is nothing to gain from sorting first.
            tuples.forEach(this::add);
            return;
        }
        Map<Key, List<AgeTree>> nodes = new HashMap<>();
        for (IndexedTuple held : tuples) {
            Tuple tuple = held.entry().tuple();
            if (tuple.size() == shape.size()) {
                nodes.computeIfAbsent(keyOf(tuple), key -> new ArrayList<>(1)).add(nodeOf(held));
            }
        }
        nodes.forEach((key, group) -> groups.put(key, AgeTree.of(group)));
    }

    void add(IndexedTuple held) {
        Tuple tuple = held.entry().tuple();
        if (tuple.size() == shape.size()) {
            groups.merge(keyOf(tuple), nodeOf(held), AgeTree::insert);
        }
    }

    void remove(IndexedTuple held) {
        Tuple tuple = held.entry().tuple();
        if (tuple.size() == shape.size()) {
            groups.compute(keyOf(tuple), (key, root) -> AgeTree.delete(root, nodeOf(held)));
        }
    }

    /** The tuples that meet the conditions that this index knows about. The pattern must have its shape. */
    OldestFirst candidates(Pattern pattern) {
        Value[] given = new Value[shape.given().size()];
        for (int i = 0; i < given.length; i++) {
            given[i] =
                    ((Condition.Compare) pattern.conditions().get(shape.given().get(i))).operand();
        }
        Condition test = shape.tested() == NO_FIELD
                ? Condition.ANY
                : pattern.conditions().get(shape.tested());
        return new OldestFirst(groups.get(new Key(List.of(given))), Span.covering(test));
    }

    private Key keyOf(Tuple tuple) {
        Value[] given = new Value[shape.given().size()];
        for (int i = 0; i < given.length; i++) {
            given[i] = tuple.get(shape.given().get(i));
        }
        return new Key(List.of(given));
    }

    private AgeTree nodeOf(IndexedTuple held) {
        Value tested = shape.tested() == NO_FIELD
                ? ValueOrder.BELOW_NUMBERS
                : held.entry().tuple().get(shape.tested());
        return new AgeTree(tested, held);
    }
}
