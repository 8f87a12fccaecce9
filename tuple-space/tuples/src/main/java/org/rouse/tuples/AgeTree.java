package org.rouse.tuples;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node of a treap ordered by (value, arrival) that knows the oldest tuple below it. That is what finds the oldest
 * tuple in a range of values without visiting the range.
 */
final class AgeTree {
    private final Value value;
    private final double roughly;
    // Arrivals are copied from the tuples, since in a large bag each pointer followed is a cache miss.
    final long arrival;
    final IndexedTuple held;

    @Nullable
    AgeTree left;

    @Nullable
    AgeTree right;

    IndexedTuple oldest;
    long oldestArrival;
    private final int weight;

    AgeTree(Value value, IndexedTuple held) {
        this.value = value;
        this.held = held;
        this.roughly = ValueOrder.roughly(value);
        this.arrival = held.arrival();
        this.oldest = held;
        this.oldestArrival = arrival;
        this.weight = scramble(held.arrival());
    }

    /** Returns the new root. */
    static AgeTree insert(@Nullable AgeTree root, AgeTree node) {
        if (root == null) {
            return node;
        }
        AgeTree child;
        if (root.compareKey(node) > 0) {
            child = insert(root.left, node);
            if (child.weight <= root.weight) {
                root.left = child;
                return root.refreshed();
            }
            root.left = child.right;
            child.right = root.refreshed();
        } else {
            child = insert(root.right, node);
            if (child.weight <= root.weight) {
                root.right = child;
                return root.refreshed();
            }
            root.right = child.left;
            child.left = root.refreshed();
        }
        return child.refreshed();
    }

    /** The tree of these single nodes, of which there is at least one. It is much quicker than inserting each. */
    static AgeTree of(List<AgeTree> nodes) {
        nodes.sort(AgeTree::compareKey);
        return joined(nodes, 0, nodes.size());
    }

    /** Removes the node whose key is that of {@code like}, and returns the new root. */
    static @Nullable AgeTree delete(@Nullable AgeTree root, AgeTree like) {
        if (root == null) {
            throw new IllegalStateException("an index has lost " + like.held.entry());
        }
        if (root.arrival == like.arrival) {
            return join(root.left, root.right);
        }
        if (root.compareKey(like) > 0) {
            root.left = delete(root.left, like);
        } else {
            root.right = delete(root.right, like);
        }
        return root.refreshed();
    }

    int compareValue(double otherRoughly, Value other) {
        int order = Double.compare(roughly, otherRoughly);
        return order != 0 ? order : ValueOrder.compare(value, other);
    }

    private static AgeTree joined(List<AgeTree> sorted, int from, int to) {
        if (to - from == 1) {
            return sorted.get(from);
        }
        int middle = (from + to) >>> 1;
        return Objects.requireNonNull(join(joined(sorted, from, middle), joined(sorted, middle, to)));
    }

    private static @Nullable AgeTree join(@Nullable AgeTree before, @Nullable AgeTree after) {
        if (before == null || after == null) {
            return before == null ? after : before;
        }
        if (before.weight > after.weight) {
            before.right = join(before.right, after);
            return before.refreshed();
        }
        after.left = join(before, after.left);
        return after.refreshed();
    }

    private int compareKey(AgeTree other) {
        int order = compareValue(other.roughly, other.value);
        return order != 0 ? order : Long.compare(arrival, other.arrival);
    }

    private AgeTree refreshed() {
        oldest = held;
        oldestArrival = arrival;
        adoptOldest(left);
        adoptOldest(right);
        return this;
    }

    private void adoptOldest(@Nullable AgeTree child) {
        if (child != null && child.oldestArrival < oldestArrival) {
            oldest = child.oldest;
            oldestArrival = child.oldestArrival;
        }
    }

    // Balance needs weights that look random, and replicas have no random source. These are SplitMix64's constants.
    private static int scramble(long arrival) {
        long bits = arrival * 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        return (int) (((bits ^ (bits >>> 27)) * 0x94d049bb133111ebL) >>> 32);
    }
}
