package org.rouse.shard;

import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;

/** The loop of a machine that runs nothing while it is suspended, and neither of whose clocks counts that time. */
final class SuspendableClock implements Loop {
    private final VirtualClock world;
    private long lostUs;
    private long resumesUs = Long.MIN_VALUE;

    SuspendableClock(VirtualClock world) {
        this.world = world;
    }

    void suspendFor(long us) {
        resumesUs = Math.max(world.nowUs(), resumesUs) + us;
        lostUs += us;
    }

    void whenAwake(Runnable task) {
        if (world.nowUs() < resumesUs) {
            world.after(resumesUs - world.nowUs(), task);
        } else {
            task.run();
        }
    }

    @Override
    public long nowUs() {
        return Math.max(world.nowUs(), resumesUs) - lostUs;
    }

    @Override
    public long wallUs() {
        return world.wallUs() - world.nowUs() + nowUs();
    }

    @Override
    public void execute(Runnable task) {
        world.execute(() -> whenAwake(task));
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        return new Countdown(delayUs, task);
    }

    private final class Countdown implements Timer {
        private Timer timer;

        Countdown(long delayUs, Runnable task) {
            timer = start(delayUs, task);
        }

        @Override
        public void cancel() {
            timer.cancel();
        }

        private Timer start(long delayUs, Runnable task) {
            long lostBeforeUs = lostUs;
            return world.after(delayUs, () -> {
                if (lostUs == lostBeforeUs) {
                    task.run();
                } else {
                    timer = start(lostUs - lostBeforeUs, task);
                }
            });
        }
    }
}
