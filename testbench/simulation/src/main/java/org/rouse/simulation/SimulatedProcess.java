package org.rouse.simulation;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.simulation.play.Slowness;

/**
 * One life of a node, as a loop on the shared clock. Once it is killed nothing of it runs again. While it is paused,
 * what falls due waits, and then runs in order.
 *
 * <p>A task takes no time, unless the process is slow. Then it runs only in its share of each period, and gets through only
 * so many tasks in that share.
 */
final class SimulatedProcess implements Loop {
    /** Stands for the socket buffers of a stopped process. */
    private static final int MOST_WAITING = 100_000;

    /** About what a coordinator with two busy cores takes for a task at the campus peak. */
    private static final long SLOW_TASK_US = 20;

    private final VirtualClock clock;
    private final ArrayDeque<Task> waiting = new ArrayDeque<>();
    private boolean dead;
    private long diedUs;
    private boolean paused;
    private boolean slow;
    private long periodsFromUs;
    private long freeAtUs;
    private boolean catchingUp;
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

    void setSlow(boolean slowed) {
        periodsFromUs = clock.nowUs();
        slow = slowed;
    }

    void jumpWallClock(long byUs) {
        wallSkewUs += byUs;
    }

    private void catchUp() {
        while (!paused && !waiting.isEmpty() && heldUpUs() == 0) {
            waiting.remove().runNow();
        }
        catchUpWhenFree();
    }

    private void catchUpWhenFree() {
        if (!paused && !waiting.isEmpty() && !catchingUp) {
            catchingUp = true;
            clock.after(heldUpUs(), () -> {
                catchingUp = false;
                catchUp();
            });
        }
    }

    private long heldUpUs() {
        if (!slow) {
            return 0;
        }
        long freeUs = Math.max(freeAtUs, clock.nowUs());
        long intoPeriodUs = Math.floorMod(freeUs - periodsFromUs, Slowness.PERIOD_US);
        return freeUs - clock.nowUs() + (intoPeriodUs < Slowness.RUNS_US ? 0 : Slowness.PERIOD_US - intoPeriodUs);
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
            if (paused || !waiting.isEmpty() || heldUpUs() > 0) {
                waiting.add(this);
                catchUpWhenFree();
            } else {
                runNow();
            }
        }

        void runNow() {
            if (action != null) {
                freeAtUs = clock.nowUs() + SLOW_TASK_US;
                action.run();
            }
        }
    }
}
