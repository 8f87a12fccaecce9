package org.rouse.simulation;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;

/**
 * One life of a node, as a loop on the shared clock. Once it is killed nothing of it runs again. While it is paused,
 * what falls due waits, and then runs in order.
 */
final class SimulatedProcess implements Loop {
    /** Stands for the socket buffers of a stopped process. */
    private static final int MOST_WAITING = 100_000;

    private final VirtualClock clock;
    private final ArrayDeque<Task> waiting = new ArrayDeque<>();
    private boolean dead;
    private long diedUs;
    private boolean paused;
    private long wallSkewUs;

    SimulatedProcess(VirtualClock clock) {
        this.clock = clock;
    }

    @Override
    public long nowUs() {
        return clock.nowUs();
    }

    @Override
    public long wallUs() {
        return clock.wallUs() + wallSkewUs;
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public Timer after(long delayUs, Runnable action) {
        Task task = new Task(action);
        if (!dead) {
            clock.after(delayUs, task);
        }
        return task;
    }

    /** For what comes from outside, in a task of the clock's own. */
    void deliver(Runnable input) {
        if (waiting.size() < MOST_WAITING) {
            new Task(input).run();
        }
    }

    boolean isRunning() {
        return !dead && !paused;
    }

    boolean isDead() {
        return dead;
    }

    boolean isDeadFor(long spanUs) {
        return dead && clock.nowUs() - diedUs >= spanUs;
    }

    void kill() {
        diedUs = clock.nowUs();
        dead = true;
        waiting.clear();
    }

    void setPaused(boolean pause) {
        paused = pause;
        if (!pause) {
            clock.execute(this::catchUp);
        }
    }

    void jumpWallClock(long byUs) {
        wallSkewUs += byUs;
    }

    private void catchUp() {
        while (!paused && !waiting.isEmpty()) {
            waiting.remove().runNow();
        }
    }

    private final class Task implements Timer, Runnable {
        private @Nullable Runnable action;

        Task(Runnable action) {
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }

        @Override
        public void run() {
            if (dead || action == null) {
                return;
            }
            if (paused || !waiting.isEmpty()) {
                waiting.add(this);
            } else {
                runNow();
            }
        }

        void runNow() {
            if (action != null) {
                action.run();
            }
        }
    }
}
