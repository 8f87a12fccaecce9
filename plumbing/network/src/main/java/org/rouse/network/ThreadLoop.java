package org.rouse.network;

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
 * A loop on real threads: one of its own, or those of a {@link Reactor}, one at a time. Every method may be called from any thread.
 *
 * <p>A task that throws has left its state machine in an unknown state, so it ends the process. The queue has no bound
 * of its own, because a state machine's own tasks must never be dropped: whoever feeds it from outside keeps one.
 */
public final class ThreadLoop extends TurnTaker implements Loop, AutoCloseable {
    /** The exit code of a process whose loop failed. */
    public static final int FAILED = 70;

    public static final Duration SHORT_NAP = Duration.ofNanos(200_000);

    /** How far apart the entries of one beat reach a busy node from the others. */
    private static final long COMPANY_US = 500;

    /** How long a kept thread waits before it looks whether others need it. */
    private static final long LONGEST_STAY_US = 1_000;

    private static final long ROUND_US = 50_000;
    private static final int TASKS_BETWEEN_TIMER_CHECKS = 64;
    private static final long LONGEST_DELAY_US = TimeUnit.DAYS.toMicros(36_500);

    // It is told from other tasks by its identity.
    @SuppressWarnings("UnnecessaryLambda")
    private static final Runnable END_OF_PASS = () -> {};

    final Reactor reactor;

    private final boolean prompt;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final TimerHeap timers = new TimerHeap();
    private final DutyMeter duty = new DutyMeter();
    /** The thread that the loop has kept, while that waits for a task. */
    private volatile @Nullable Thread waiter;

    private boolean inPass;
    /** All the tasks of the pass had been queued by then. */
    private long passBeganUs;

    private boolean inQueuedTask;
    /** Not volatile, since a thread only asks whether it is the runner itself. */
    private @Nullable Thread runner;

    ThreadLoop(Reactor reactor, boolean prompt) {
        this.reactor = reactor;
        this.prompt = prompt;
    }

    /** With a thread of its own. That is a daemon: it does not keep the process alive. */
    public static ThreadLoop start(String name) {
        return start(name, SHORT_NAP);
    }

    /** Under a stream of messages and timers it wakes once in each {@code nap}. A longer one spares the processor, and delays them. */
    public static ThreadLoop start(String name, Duration nap) {
        return new Reactor(name, 1, 1, nap, failure -> halt(name, failure)).loop();
    }

    /** A loop that stops at its first failure and reports it, leaving the process alive. */
    static ThreadLoop start(String name, Consumer<Throwable> onFailure) {
        return new Reactor(name, 1, 1, SHORT_NAP, onFailure).loop();
    }

    @Override
    public long nowUs() {
        return Reactor.nowUs();
    }

    @Override
    public long wallUs() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public long processorUs() {
        return reactor.processorTime.readUs(nowUs());
    }

    @Override
    public long waitedUs() {
        return inQueuedTask ? nowUs() - passBeganUs : 0;
    }

    @Override
    public void execute(Runnable task) {
        if (!reactor.isClosed()) {
            tasks.add(task);
            Thread waiting = waiter;
            if (waiting != null) {
                waiter = null;
                LockSupport.unpark(waiting);
            }
            reactor.notice(this);
        }
    }

    @Override
    public void hurry() {
        reactor.wakeupLimiter.hurry(nowUs());
        reactor.releaseGathered();
    }

    /**
     * Runs a short task, on any thread, that starts something whose cost is shared by all that has gathered, as a sync's is. Under a stream
     * of messages it waits for the next lot, unless somebody is in a hurry.
     */
    public void inCompany(Runnable task) {
        reactor.gather(task);
        if (reactor.wakeupLimiter.gathers(nowUs())) {
            punctually(COMPANY_US, reactor::releaseGathered);
        } else {
            reactor.releaseGathered();
        }
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        TimerHeap.Slot slot = new TimerHeap.Slot(nowUs() + Math.min(Math.max(0, delayUs), LONGEST_DELAY_US), task);
        onLoop(() -> timers.add(slot));
        return () -> onLoop(() -> timers.remove(slot));
    }

    /** A wake costs an idle node more than most looks do, so the loops of a shared reactor all look at the same round times. */
    @Override
    public Timer poll(long delayUs, Runnable task) {
        long latestUs = longestPollUs(delayUs);
        return after(latestUs == delayUs ? delayUs : latestUs - Math.floorMod(nowUs() + latestUs, ROUND_US), task);
    }

    @Override
    public long longestPollUs(long delayUs) {
        return reactor.isShared() && delayUs > ROUND_US - ROUND_US / 10 && delayUs < LONGEST_DELAY_US
                ? delayUs + ROUND_US / 2
                : delayUs;
    }

    @Override
    public Timer punctually(long delayUs, Runnable task) {
        Timer timer = after(delayUs, task);
        long nowUs = nowUs();
        reactor.wakeupLimiter.wakeBy(nowUs + delayUs, nowUs);
        return timer;
    }

    /** Works something out on the loop, for another thread to wait on. What it throws fails only the future. */
    public <T> CompletableFuture<T> call(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, this::execute);
    }

    /** Stops its reactor after the running tasks, and forgets the rest. */
    @Override
    public void close() {
        reactor.close();
    }

    @Override
    boolean isPrompt() {
        return prompt;
    }

    @Override
    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    long nextDueUs() {
        return timers.nextDueUs();
    }

    /** The second pass sends what the first has gathered, before anything new is taken in. */
    @Override
    void turn() {
        runner = Thread.currentThread();
        long beganUs;
        do {
            beganUs = nowUs();
            pass();
            if (!inPass) {
                pass();
            }
        } while (reactor.isShared() && keepsItsThread(beganUs));
        runner = reactor.isShared() ? null : runner;
    }

    /**
     * A busy loop would otherwise go to another thread after each turn, and find that core's caches cold. So it keeps its thread, and waits
     * on it for more, as long as the rest of the reactor has another.
     */
    private boolean keepsItsThread(long beganUs) {
        long nowUs = nowUs();
        if (!duty.isBusyAfter(beganUs, nowUs) || inPass || prompt || !reactor.sparesThisThread(nowUs)) {
            return false;
        }
        waiter = Thread.currentThread();
        // Looked at after the waiter is set, or a task added in between would wake nobody.
        if (tasks.isEmpty()) {
            LockSupport.parkNanos(Math.min(timers.nextDueUs() - nowUs, LONGEST_STAY_US) * 1_000);
        }
        waiter = null;
        return true;
    }

    private void onLoop(Runnable task) {
        if (Thread.currentThread() == runner) {
            task.run();
        } else {
            execute(task);
        }
    }

    /**
     * Runs all that is queued by now, and the timers in between. If the sockets were read again after a fixed number, a loop that is behind
     * would take in datagrams faster than it ran the tasks that answer them. It breaks off only for other loops that have no thread.
     */
    private void pass() {
        if (!inPass && !tasks.isEmpty()) {
            tasks.add(END_OF_PASS);
            inPass = true;
            passBeganUs = nowUs();
        }
        long askedUs = nowUs();
        for (int ran = 1; inPass && !reactor.isClosed(); ran++) {
            Runnable task = tasks.remove();
            inPass = task != END_OF_PASS;
            inQueuedTask = true;
            task.run();
            inQueuedTask = false;
            if (ran % TASKS_BETWEEN_TIMER_CHECKS == 0) {
                runDue();
            }
            long nowUs = inPass && reactor.isShared() ? nowUs() : askedUs;
            if (nowUs - askedUs > reactor.patienceUs(nowUs)) {
                if (!reactor.letsGoOn(nowUs)) {
                    break;
                }
                askedUs = nowUs;
            }
        }
        runDue();
    }

    private void runDue() {
        long nowUs = nowUs();
        while (!reactor.isClosed() && timers.nextDueUs() <= nowUs) {
            timers.takeNext().run();
        }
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
