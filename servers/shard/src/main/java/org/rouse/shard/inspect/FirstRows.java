package org.rouse.shard.inspect;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** The first few of many rows in some order, found without sorting or keeping the rest. */
final class FirstRows<T> {
    private final Comparator<T> order;
    private final int limit;
    private final PriorityQueue<T> lastFirst;

    FirstRows(Comparator<T> order, int limit) {
        this.order = order;
        this.limit = limit;
        lastFirst = new PriorityQueue<>(order.reversed());
    }

    void offer(T row) {
        if (lastFirst.size() < limit) {
            lastFirst.add(row);
        } else if (limit > 0 && order.compare(row, lastFirst.element()) < 0) {
            lastFirst.remove();
            lastFirst.add(row);
        }
    }

    Stream<T> rows() {
        return lastFirst.stream().sorted(order);
    }
}
