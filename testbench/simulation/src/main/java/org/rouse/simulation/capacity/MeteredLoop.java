package org.rouse.simulation.capacity;

import java.util.function.LongSupplier;
import org.rouse.platform.Loop;

/** A loop on a shared virtual clock that adds up how long its own tasks really take. */
final class MeteredLoop implements Loop {
    private final Loop clock;
    private final LongSupplier stopwatchNs;
    private long busyNs;

    MeteredLoop(Loop clock, LongSupplier stopwatchNs) {
        this.clock = clock;
        this.stopwatchNs = stopwatchNs;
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
        after(0, task);
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        return clock.after(delayUs, () -> {
            long beganNs = stopwatchNs.getAsLong();
            task.run();
            busyNs += stopwatchNs.getAsLong() - beganNs;
        });
    }
}
