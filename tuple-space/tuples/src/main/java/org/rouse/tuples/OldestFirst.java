package org.rouse.tuples;

import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Walks the tuples of an {@link AgeTree} that lie in some spans, oldest first. */
final class OldestFirst {
    private final PriorityQueue<Piece> pieces = new PriorityQueue<>();
    private @Nullable Piece visited;

    /** One tuple, with the subtree of which it is the oldest if the rest of that is to be walked too. */
    private record Piece(
            long arrival, IndexedTuple oldest, @Nullable AgeTree subtree) implements Comparable<Piece> {
        @Override
        public int compareTo(Piece other) {
            return Long.compare(arrival, other.arrival);
        }
    }

    OldestFirst(@Nullable AgeTree root, List<Span> spans) {
        for (Span span : spans) {
            cover(root, span, span.low() == null, span.high() == null);
        }
    }

    @Nullable
    IndexedTuple next() {
        // Most callers want one tuple, so its subtree is taken apart only when they ask for another.
        if (visited != null) {
            addAllButOldest(visited.subtree());
        }
        visited = pieces.poll();
        return visited == null ? null : visited.oldest();
    }

    private void cover(@Nullable AgeTree node, Span span, boolean pastLow, boolean shortOfHigh) {
        if (node == null) {
            return;
        }
        if (pastLow && shortOfHigh) {
            addWhole(node);
        } else if (!pastLow && span.startsAfter(node)) {
            cover(node.right, span, false, shortOfHigh);
        } else if (!shortOfHigh && span.endsBefore(node)) {
            cover(node.left, span, pastLow, false);
        } else {
            pieces.add(new Piece(node.arrival, node.held, null));
            cover(node.left, span, pastLow, true);
            cover(node.right, span, true, shortOfHigh);
        }
    }

    private void addAllButOldest(@Nullable AgeTree node) {
        while (node != null) {
            long oldest = node.oldestArrival;
            if (node.arrival == oldest) {
                addWhole(node.left);
                addWhole(node.right);
                return;
            }
            pieces.add(new Piece(node.arrival, node.held, null));
            boolean onLeft = node.left != null && node.left.oldestArrival == oldest;
            addWhole(onLeft ? node.right : node.left);
            node = onLeft ? node.left : node.right;
        }
    }

    private void addWhole(@Nullable AgeTree node) {
        if (node != null) {
            pieces.add(new Piece(node.oldestArrival, node.oldest, node));
        }
    }
}
