package org.rouse.simulation.capacity;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.rouse.platform.Loop;

/**
 * A loop on a shared virtual clock that adds up how long its own tasks really take. It can charge that time to the clock, so
 * that tasks queue as on a real thread, where timers go ahead of messages.
 */
final class MeteredLoop implements Loop {
    private final Loop clock;
    private final LongSupplier stopwatchNs;
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private double slowdown;
    private double owedUs;
    private boolean working;
    private long busyNs;

    MeteredLoop(Loop clock, LongSupplier stopwatchNs) {
        this.clock = clock;
        this.stopwatchNs = stopwatchNs;
    }

    /** From now on a task takes so many times its real time on the clock. At first it takes none. */
    void slowDown(double times) {
        slowdown = times;
    }

    long busyNs() {
        return busyNs;
    }

    @Override
    public long nowUs() {
        return clock.nowUs();
    }

    @Override
    public long wallUs() {
        return clock.wallUs();
    }

    @Override
    public void execute(Runnable task) {
        add(tasks, task);
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        Runnable unlessCancelled = () -> {
            if (!cancelled.get()) {
                task.run();
            }
        };
        Timer timer = clock.after(delayUs, () -> add(timers, unlessCancelled));
        return () -> {
            timer.cancel();
            cancelled.set(true);
        };
    }

    private void add(ArrayDeque<Runnable> queue, Runnable task) {
        queue.add(task);
        if (!working) {
            working = true;
            clock.execute(this::work);
        }
    }

    private void work() {
        Runnable task = timers.isEmpty() ? tasks.poll() : timers.poll();
        working = task != null;
        if (task != null) {
            long beganNs = stopwatchNs.getAsLong();
            task.run();
            long tookNs = stopwatchNs.getAsLong() - beganNs;
            busyNs += tookNs;
            owedUs += slowdown * tookNs / 1000;
            clock.after((long) owedUs, this::work);
            owedUs %= 1;
        }
    }
}
