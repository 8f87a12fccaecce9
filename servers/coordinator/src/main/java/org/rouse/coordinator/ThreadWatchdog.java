package org.rouse.coordinator;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells a thread that hangs from one that is slow. Any probe that runs shows life, however long it has queued, so a backlog
 * is no cause. Probes are counted and not timed, so neither is a pause of the whole process.
 */
final class ThreadWatchdog {
    /** Five seconds' worth, which is as long as one task may hold up the log's loop. */
    private static final int MOST_UNANSWERED = 50;

    private final Executor thread;
    private final AtomicInteger sinceAnswer = new AtomicInteger();

    ThreadWatchdog(Executor thread) {
        this.thread = thread;
    }

    void probe() {
        if (!hasStopped()) {
            sinceAnswer.incrementAndGet();
            thread.execute(() -> sinceAnswer.set(0));
        }
    }

    boolean hasStopped() {
        return sinceAnswer.get() >= MOST_UNANSWERED;
    }
}
