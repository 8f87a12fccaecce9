package org.rouse.network;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;

/**
 * A loop on a thread of its own, which parks between tasks. Every method may be called from any thread.
 *
 * <p>A task that throws has left its state machine in an unknown state, so it ends the process. The queue has no bound
 * of its own, because a state machine's own tasks must never be dropped: whoever feeds it from outside keeps one.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
    /** The exit code of a process whose loop failed. */
    public static final int FAILED = 70;

    public static final Duration SHORT_NAP = Duration.ofNanos(200_000);

    private static final int TASKS_BETWEEN_TIMER_CHECKS = 64;
    /** A selector counts whole milliseconds, so less than one is slept in pieces, with a look at the sockets after each. */
    private static final long LONGEST_DEAF_US = 300;

    private static final long LONGEST_DELAY_US = TimeUnit.DAYS.toMicros(36_500);
    private static final long ORIGIN_NS = System.nanoTime();

    // It is told from other tasks by its identity.
    @SuppressWarnings("UnnecessaryLambda")
    private static final Runnable END_OF_TURN = () -> {};

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final TimerHeap timers = new TimerHeap();
    private final Pacer pacer;
    private final Consumer<Throwable> onFailure;
    private final LoopThread thread;
    private volatile @Nullable Sockets sockets;
    private volatile boolean parked;
    private volatile boolean selecting;
    private volatile boolean closed;

    private ThreadLoop(String name, Duration nap, Consumer<Throwable> onFailure) {
        pacer = new Pacer(nap);
        this.onFailure = onFailure;
        thread = new LoopThread(this::run, name);
        thread.setDaemon(true);
    }

    /** The thread is a daemon: it does not keep the process alive. */
    public static ThreadLoop start(String name) {
        return start(name, SHORT_NAP);
    }

    /** Under a stream of tasks it wakes once in each {@code nap}. A longer one spares the processor, and delays the tasks. */
    public static ThreadLoop start(String name, Duration nap) {
        return start(name, nap, failure -> halt(name, failure));
    }

    /** A loop that stops at its first failure and reports it, leaving the process alive. */
    static ThreadLoop start(String name, Consumer<Throwable> onFailure) {
        return start(name, SHORT_NAP, onFailure);
    }

    private static ThreadLoop start(String name, Duration nap, Consumer<Throwable> onFailure) {
        ThreadLoop loop = new ThreadLoop(name, nap, onFailure);
        loop.thread.start();
        return loop;
    }

    @Override
    public long nowUs() {
        return (System.nanoTime() - ORIGIN_NS) / 1_000;
    }

    @Override
    public long wallUs() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public long processorUs() {
        return ProcessorTimes.BEAN.getCurrentThreadCpuTime() / 1_000;
    }

    @Override
    public void execute(Runnable task) {
        if (closed) {
            return;
        }
        tasks.add(task);
        if (parked) {
            parked = false;
            wake();
        }
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        TimerHeap.Slot slot = new TimerHeap.Slot(nowUs() + Math.min(Math.max(0, delayUs), LONGEST_DELAY_US), task);
        onLoop(() -> timers.add(slot));
        return () -> onLoop(() -> timers.remove(slot));
    }

    /** Works something out on the loop, for another thread to wait on. What it throws fails only the future. */
    public <T> CompletableFuture<T> call(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, this::execute);
    }

    /** Stops after the running task, and forgets the rest. */
    @Override
    public void close() {
        closed = true;
        wake();
        if (Thread.currentThread() != thread) {
            try {
                thread.join(TimeUnit.SECONDS.toMillis(5));
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** From now on the loop calls the reader whenever something waits in the channel, which must not block. */
    void watch(SelectableChannel channel, Sockets.Reader reader) {
        onLoop(() -> {
            Sockets own = sockets == null ? new Sockets() : sockets;
            sockets = own;
            own.add(channel, reader);
        });
    }

    private void wake() {
        Sockets own = sockets;
        if (own != null && selecting) {
            own.wake();
        } else {
            LockSupport.unpark(thread);
        }
    }

    private void onLoop(Runnable task) {
        if (Thread.currentThread() == thread) {
            task.run();
        } else {
            execute(task);
        }
    }

    private void run() {
        try {
            while (!closed) {
                readSockets();
                runQueued();
                // What those tasks and timers have gathered to send leaves before anything new is taken in.
                runQueued();
                if (tasks.isEmpty() && !pacer.naps()) {
                    park();
                }
            }
        } catch (Throwable failure) {
            closed = true;
            onFailure.accept(failure);
        } finally {
            if (sockets != null) {
                sockets.close();
            }
        }
    }

    private void readSockets() throws IOException {
        if (sockets != null) {
            sockets.read();
        }
    }

    /**
     * Runs all that is queued by now, however much, and the timers in between. If the sockets were read again after a fixed
     * number, a loop that is behind would take in datagrams faster than it ran the tasks that answer them.
     */
    private void runQueued() {
        if (!tasks.isEmpty()) {
            tasks.add(END_OF_TURN);
            int ran = 0;
            for (Runnable task = tasks.remove(); task != END_OF_TURN && !closed; task = tasks.remove()) {
                task.run();
                if (++ran % TASKS_BETWEEN_TIMER_CHECKS == 0) {
                    runDue();
                }
            }
        }
        runDue();
    }

    private void runDue() {
        long nowUs = nowUs();
        while (!closed && timers.nextDueUs() <= nowUs) {
            timers.takeNext().run();
        }
        thread.wakeSocketThreads();
    }

    private void park() throws IOException {
        long delayUs = Math.min(timers.nextDueUs() - nowUs(), LONGEST_DELAY_US);
        Sockets own = sockets;
        selecting = own != null && delayUs >= 1_000;
        parked = true;
        // Looked at again after raising the flag, or a task added in between would wait unseen.
        if (tasks.isEmpty() && !closed) {
            if (own == null) {
                LockSupport.parkNanos(delayUs * 1_000);
            } else if (selecting) {
                own.await(delayUs / 1_000);
            } else {
                LockSupport.parkNanos(Math.min(delayUs, LONGEST_DEAF_US) * 1_000);
            }
        }
        parked = false;
    }

    /** Found at first use, and only once: each search takes as long as several messages. */
    private static final class ProcessorTimes {
        static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
    }

    /** Ends the process because one of its threads has failed. */
    public static void halt(String name, Throwable failure) {
        try {
            System.err.println("rouse: " + name + " failed, so this process stops rather than give a wrong answer."
                    + " Mend the cause below and start it again.");
            failure.printStackTrace(System.err);
        } finally {
            Runtime.getRuntime().halt(FAILED);
        }
    }
}
