package org.rouse.replication;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Lets a node's members that are to lead replay their logs first, and then the rest together. With all at once, the groups that somebody waits
 * for would be ready only with the last. One at a time, the node took over 10 s to rejoin. Any thread may call it.
 */
final class ReplayTurns {
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private int taken;

    /** {@code turn} only hands work to a loop, which must {@link #end} the turn. An urgent one does not wait, but others wait for it. */
    synchronized void ask(boolean urgent, Runnable turn) {
        if (urgent || taken == 0) {
            taken++;
            turn.run();
        } else {
            waiting.add(turn);
        }
    }

    synchronized void end() {
        if (--taken == 0) {
            taken = waiting.size();
            List<Runnable> rest = List.copyOf(waiting);
            waiting.clear();
            rest.forEach(Runnable::run);
        }
    }
}
