package org.rouse.tuples;

import java.util.List;
import java.util.Map;

/** An index of a large bag that is being built a slice at a time, while the bag goes on changing. */
final class GrowingIndex {
    final Index index;

    private final Map<Long, IndexedTuple> bag;
    private final IndexedTuple[] backlog;
    private int next;

    GrowingIndex(Index.Shape shape, Map<Long, IndexedTuple> bag) {
        this.index = new Index(shape, List.of());
        this.bag = bag;
        this.backlog = bag.values().toArray(new IndexedTuple[0]);
    }

    /** Returns whether the index is now complete. */
    boolean grow(int tuples) {
        for (int end = Math.min(backlog.length, next + tuples); next < end; next++) {
            IndexedTuple held = backlog[next];
            if (held.equals(bag.get(held.entry().id()))) {
                index.add(held);
            }
        }
        return next == backlog.length;
    }

    void remove(IndexedTuple held) {
        if (held.arrival() < backlog[next].arrival() || held.arrival() > backlog[backlog.length - 1].arrival()) {
            index.remove(held);
        }
    }
}
