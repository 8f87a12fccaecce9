package org.rouse.launch.fleet;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import org.rouse.platform.Loop;

/**
 * A loop whose wall clock is the run's: usually the machine's monotonic clock plus an offset. All processes with one
 * offset agree to the microsecond, and no adjustment of the system's time can reorder their records.
 */
public record RunClock(Loop loop, LongSupplier wall) implements Loop {
    public RunClock(Loop loop, long offsetUs) {
        this(loop, () -> wallUs(offsetUs));
    }

    /** The offset that makes the clock read this time now. */
    public static long offsetUs(Instant now) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, now) - monotonicUs();
    }

    public static long wallUs(long offsetUs) {
        return monotonicUs() + offsetUs;
    }

    private static long monotonicUs() {
        return System.nanoTime() / 1_000;
    }

    @Override
    public long nowUs() {
        return monotonicUs();
    }

    @Override
    public long waitedUs() {
        return loop.waitedUs();
    }

    @Override
    public long wallUs() {
        return wall.getAsLong();
    }

    @Override
    public long processorUs() {
        return loop.processorUs();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void hurry() {
        loop.hurry();
    }

    @Override
    public Timer poll(long delayUs, Runnable task) {
        return loop.poll(delayUs, task);
    }

    @Override
    public long longestPollUs(long delayUs) {
        return loop.longestPollUs(delayUs);
    }

    @Override
    public Timer punctually(long delayUs, Runnable task) {
        return loop.punctually(delayUs, task);
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        return loop.after(delayUs, task);
    }
}
