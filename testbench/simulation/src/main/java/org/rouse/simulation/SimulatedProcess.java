package org.rouse.simulation;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.simulation.play.Slowness;

/**
 * One life of a node, as a loop on the shared clock. Once it is killed nothing of it runs again. While it is paused,
 * what falls due waits, and then runs in order.
 *
 * <p>Its work is charged at its {@link ProcessorCost}. That takes no time on the clock while it has cores to spare. One that is starved has only
 * some share of a core, and one that is slow has two cores for a part of each period. Their tasks wait until the earlier ones are paid for.
 */
final class SimulatedProcess implements Loop {
    /** Stands for the socket buffers of a stopped process. */
    private static final int MOST_WAITING = 100_000;

    private static final double CORES_WHILE_SLOW = 2;
    private static final int TASKS_BETWEEN_TIMERS = 64;

    private final VirtualClock clock;
    private final ProcessorCost cost;
    private final ArrayDeque<Task> waiting = new ArrayDeque<>();
    /** While it is starved they go ahead of the other tasks, every so many of those, as on a real loop. */
    private final ArrayDeque<Task> dueTimers = new ArrayDeque<>();

    private int tasksUntilTimers;
    private boolean dead;
    private long diedUs;
    private boolean paused;
    private boolean slow;
    private long periodsFromUs;
    private double cores = Double.POSITIVE_INFINITY;
    private double chargedUs;
    private double busyUs;
    private double freeAtUs;
    private boolean catchingUp;
    private long wallSkewUs;
    private LongConsumer clockWatcher = wallUs -> {};

    SimulatedProcess(VirtualClock clock, ProcessorCost cost) {
        this.cost = cost;
        this.clock = clock;
    }

    @Override
    public long nowUs() {
        return clock.nowUs();
    }

    @Override
    public long wallUs() {
        long wallUs = clock.wallUs() + wallSkewUs;
        clockWatcher.accept(wallUs);
        return wallUs;
    }

    /** To itself, a starved process seems to be at work on a slow processor. */
    @Override
    public long processorUs() {
        return (long) busyUs;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, new Task(task, false));
    }

    @Override
    public Timer after(long delayUs, Runnable action) {
        return schedule(delayUs, new Task(action, true));
    }

    private Task schedule(long delayUs, Task task) {
        if (!dead) {
            clock.after(delayUs, task);
        }
        return task;
    }

    /** For what comes from outside, in a task of the clock's own. */
    void deliver(Runnable input) {
        if (waiting.size() < MOST_WAITING) {
            new Task(input, false).run();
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
        dueTimers.clear();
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

    /** Infinitely many end its starvation. */
    void setCores(double newCores) {
        cores = newCores;
        freeAtUs = Math.min(freeAtUs, (double) clock.nowUs());
    }

    /** It has sent or read a message. */
    void chargeMessage(int bytes) {
        charge(cost.ofMessageUs(bytes));
    }

    long chargedUs() {
        return (long) chargedUs;
    }

    private void charge(double us) {
        chargedUs += us;
        busyUs += us / cores;
        freeAtUs = Math.max(freeAtUs, (double) clock.nowUs()) + us / (slow ? Math.min(cores, CORES_WHILE_SLOW) : cores);
    }

    /** The watcher is shown each reading of the wall clock. */
    void watchWallClock(LongConsumer watcher) {
        clockWatcher = watcher;
    }

    void jumpWallClock(long byUs) {
        wallSkewUs += byUs;
    }

    private void catchUp() {
        while (!paused && !waiting.isEmpty() && heldUpUs() == 0) {
            Task next = waiting.remove();
            if (--tasksUntilTimers <= 0 || waiting.isEmpty()) {
                tasksUntilTimers = Math.min(TASKS_BETWEEN_TIMERS, waiting.size()) + dueTimers.size();
                while (!dueTimers.isEmpty()) {
                    waiting.addFirst(dueTimers.removeLast());
                }
            }
            next.runNow();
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
        long freeUs = Math.max((long) freeAtUs, clock.nowUs());
        if (!slow) {
            return freeUs - clock.nowUs();
        }
        long intoPeriodUs = Math.floorMod(freeUs - periodsFromUs, Slowness.PERIOD_US);
        return freeUs - clock.nowUs() + (intoPeriodUs < Slowness.RUNS_US ? 0 : Slowness.PERIOD_US - intoPeriodUs);
    }

    private final class Task implements Timer, Runnable {
        private final boolean isTimer;
        private @Nullable Runnable action;

        Task(Runnable action, boolean isTimer) {
            this.isTimer = isTimer;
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
                (isTimer && cores < Double.POSITIVE_INFINITY && !waiting.isEmpty() ? dueTimers : waiting).add(this);
                catchUpWhenFree();
            } else {
                charge(clock.nowUs() > freeAtUs ? cost.wakeUs() : 0);
                runNow();
            }
        }

        void runNow() {
            if (action != null) {
                charge(cost.taskUs());
                action.run();
            }
        }
    }
}
