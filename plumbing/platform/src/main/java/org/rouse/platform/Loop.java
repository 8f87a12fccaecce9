package org.rouse.platform;

/**
 * The one thread that runs a state machine, and its clocks. Only {@link #execute} may be called from another thread.
 */
public interface Loop {
    /** Monotonic time, comparable only within this process. */
    long nowUs();

    /** Time since 1970. It may jump, so no safety rests on it. */
    long wallUs();

    /** Runs the task after those that are already queued. */
    void execute(Runnable task);

    Timer after(long delayUs, Runnable task);

    /** A task that waits for its time. */
    interface Timer {
        /** Does nothing if the task has run. */
        void cancel();
    }
}
