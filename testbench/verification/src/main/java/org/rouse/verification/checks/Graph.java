package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A directed graph in flat arrays, since it may have tens of millions of edges. */
final class Graph {
    private static final int NO_EDGE = -1;

    private final int[] firstEdge;
    private int[] nextEdge = new int[16];
    private int[] target = new int[16];
    private int edges;

    Graph(int nodes) {
        firstEdge = new int[nodes];
        Arrays.fill(firstEdge, NO_EDGE);
    }

    void add(int from, int to) {
        if (edges == target.length) {
            target = Arrays.copyOf(target, 2 * edges);
            nextEdge = Arrays.copyOf(nextEdge, 2 * edges);
        }
        target[edges] = to;
        nextEdge[edges] = firstEdge[from];
        firstEdge[from] = edges++;
    }

    /** The nodes of a short cycle in their order, or none. */
    List<Integer> cycle() {
        int[] untried = firstEdge.clone();
        int[] path = new int[firstEdge.length];
        BitSet seen = new BitSet();
        BitSet finished = new BitSet();
        for (int root = 0; root < firstEdge.length; root = seen.nextClearBit(root)) {
            int depth = 0;
            path[0] = root;
            seen.set(root);
            while (depth >= 0) {
                int node = path[depth];
                int edge = untried[node];
                if (edge == NO_EDGE) {
                    finished.set(node);
                    depth--;
                    continue;
                }
                untried[node] = nextEdge[edge];
                if (!seen.get(target[edge])) {
                    seen.set(target[edge]);
                    path[++depth] = target[edge];
                } else if (!finished.get(target[edge])) {
                    return shortestCycleThrough(node);
                }
            }
        }
        return List.of();
    }

    private List<Integer> shortestCycleThrough(int start) {
        Map<Integer, Integer> reachedFrom = new HashMap<>();
        Deque<Integer> frontier = new ArrayDeque<>(List.of(start));
        while (!reachedFrom.containsKey(start)) {
            int node = frontier.remove();
            for (int edge = firstEdge[node]; edge != NO_EDGE; edge = nextEdge[edge]) {
                if (reachedFrom.putIfAbsent(target[edge], node) == null) {
                    frontier.add(target[edge]);
                }
            }
        }
        Deque<Integer> cycle = new ArrayDeque<>();
        int node = start;
        do {
            node = requireNonNull(reachedFrom.get(node));
            cycle.addFirst(node);
        } while (node != start);
        return List.copyOf(cycle);
    }
}
