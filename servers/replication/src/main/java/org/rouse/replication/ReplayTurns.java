package org.rouse.replication;

import java.util.ArrayDeque;

/**
 * Lets a node's members replay their logs one at a time, and those that are to lead first. With all at once, the groups that somebody waits
 * for would be ready only with the last. Any thread may call it.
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
        if (taken == 1 && !waiting.isEmpty()) {
            waiting.remove().run();
        } else {
            taken--;
        }
    }
}
