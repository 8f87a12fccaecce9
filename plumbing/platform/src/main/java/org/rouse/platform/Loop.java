package org.rouse.platform;

/**
 * What runs a state machine, one task at a time, and its clocks. Only {@link #execute} may be called from another thread.
 */
public interface Loop {
    /** Monotonic time, comparable only within this process. It counts a suspension of the machine, if the system knows of that. */
    long nowUs();

    /** Time since 1970. It may jump, so no time-out or age is measured by it. */
    long wallUs();

    /** Only on the loop: how long its thread has had a processor. On a virtual clock tasks take none. */
    default long processorUs() {
        return 0;
    }

    /** Only on the loop: the least time since the running task was queued. */
    default long waitedUs() {
        return 0;
    }

    /** Runs the task after those that are already queued. */
    void execute(Runnable task);

    /** Says that somebody waits for what this node is about to send or hear, so for a moment it should gather nothing. */
    default void hurry() {}

    Timer after(long delayUs, Runnable task);

    /** As {@link #after}, for a task that other nodes do at the same moment. A loop that naps between its tasks wakes for it. */
    default Timer punctually(long delayUs, Runnable task) {
        return after(delayUs, task);
    }

    /**
     * As {@link #after}, for a task that only looks whether anything is due. A loop that knows its whole world to be idle may put it
     * off, and any loop may move it a little either way, to share a wake.
     */
    default Timer poll(long delayUs, Runnable task) {
        return after(delayUs, task);
    }

    /** How long such a task may be made to wait, without the loop being late. */
    default long longestPollUs(long delayUs) {
        return delayUs;
    }

    /** A task that waits for its time. */
    interface Timer {
        /** Does nothing if the task has run. */
        void cancel();
    }
}
