package org.rouse.network;

/**
 * What a {@link Reactor} gives turns to, on one thread at a time. Its state changes only under the reactor's lock, which also makes one
 * turn's writes visible to the next.
 *
 * <pre>
 * idle --a task comes, or a timer is due--> ready --a thread takes it--> running --the turn ends--> idle
 * </pre>
 */
abstract class TurnTaker {
    enum State {
        IDLE,
        READY,
        RUNNING
    }

    volatile State state = State.IDLE;
    long readySinceUs;

    /** Whether no task of it is long, so that it may have the thread which is kept for such. */
    abstract boolean isPrompt();

    abstract boolean hasTasks();

    abstract void turn();
}
