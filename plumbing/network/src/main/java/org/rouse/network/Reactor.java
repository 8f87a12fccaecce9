package org.rouse.network;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.network.TurnTaker.State;

/**
 * Runs a node's loops and sockets on as few threads as keep up. Usually one thread reads a message, runs all that follows from it and
 * writes the answers, so nothing is handed over and the code stays in one core's caches. It calls another when work has waited, and that one
 * parks again when none is left. A loop that is busy keeps its thread.
 *
 * <p>A thread in a long task can call nobody, so a watchdog does it instead. One thread beyond the limit is kept for the sockets and the
 * prompt loops, so a node stays in touch however many loops are held up. Every method may be called from any thread.
 */
public final class Reactor implements AutoCloseable {
    /** A whole second, so that round times are the same on any clock that is made from the system's. */
    private static final long ORIGIN_NS = Math.floorDiv(System.nanoTime(), 1_000_000_000L) * 1_000_000_000L;

    private static final BootClock CLOCK = new BootClock(() -> (System.nanoTime() - ORIGIN_NS) / 1_000);
    /** How long work waits before it is worth another thread. */
    private static final long PATIENCE_US = 2_000;

    private static final long HURRIED_PATIENCE_US = 100;
    private static final long READ_EVERY_US = 200;
    private static final long WATCH_EVERY_US = 10_000;
    /** While the reactor is mostly idle, and the watch itself would be much of its work. */
    private static final long IDLE_WATCH_EVERY_US = 40_000;

    private static final long LONGEST_WAIT_US = 60_000_000;
    /** Java's selector counts whole milliseconds, so less than one is slept in pieces, with a look at the sockets after each. */
    private static final long LONGEST_DEAF_US = 300;

    final Sockets sockets;
    final WakeupLimiter wakeupLimiter;
    final ProcessorTime processorTime = new ProcessorTime();

    private final String name;
    private final int mostLoopsAtOnce;
    private final int cores;
    private final boolean isLane;
    private final List<Reactor> lanes = new CopyOnWriteArrayList<>();
    private final Consumer<Throwable> onFailure;
    private final Queue<Runnable> gathered = new ConcurrentLinkedQueue<>();
    private final List<ThreadLoop> loops = new ArrayList<>();
    private final ArrayDeque<TurnTaker> ready = new ArrayDeque<>();
    private final ArrayDeque<Worker> spares = new ArrayDeque<>();
    private int workers;
    private int runningLoops;
    private int called;
    private int reliefs;
    private long readUs;
    /** The thread that has nothing to do but wait for the sockets and timers. */
    private @Nullable Worker listener;

    private long listensUntilUs;
    private volatile boolean napping;
    private volatile boolean closed;

    Reactor(String name, int mostLoopsAtOnce, int cores, Duration nap, Consumer<Throwable> onFailure) {
        this(name, mostLoopsAtOnce, cores, new WakeupLimiter(nap.toNanos() / 1_000), false, onFailure);
    }

    private Reactor(
            String name,
            int mostLoopsAtOnce,
            int cores,
            WakeupLimiter wakeupLimiter,
            boolean isLane,
            Consumer<Throwable> onFailure) {
        this.isLane = isLane;
        this.name = name;
        this.mostLoopsAtOnce = mostLoopsAtOnce;
        this.cores = cores;
        this.onFailure = onFailure;
        this.wakeupLimiter = wakeupLimiter;
        sockets = new Sockets(this);
    }

    /** Its threads are daemons. Under a stream of messages it wakes once in each {@code nap}, which spares the processor and delays them. */
    public static Reactor start(String name, int cores, Duration nap) {
        Reactor reactor = new Reactor(name, Math.max(2, cores), cores, nap, failure -> ThreadLoop.halt(name, failure));
        Thread watchdog = new Thread(reactor::watch, "watchdog");
        watchdog.setDaemon(true);
        watchdog.setUncaughtExceptionHandler((dead, failure) -> reactor.fail(failure));
        watchdog.start();
        return reactor;
    }

    public ThreadLoop loop() {
        return add(new ThreadLoop(this, false));
    }

    /** A loop for short tasks only, which go on however many other loops are held up. */
    public ThreadLoop promptLoop() {
        return add(new ThreadLoop(this, true));
    }

    /** A reactor of one thread for more of this one's sockets. It shares this one's hurry, and ends with it. */
    synchronized Reactor lane(String laneName) {
        Reactor lane = new Reactor(laneName, 1, 1, wakeupLimiter.another(), true, this::fail);
        lanes.add(lane);
        return lane;
    }

    /** Counting its own sockets. The loops need the other half of the cores. */
    int mostLanes() {
        return Math.max(1, cores / 2);
    }

    /** Stops after the running tasks, forgets the rest, and closes the sockets. */
    @Override
    public void close() {
        synchronized (this) {
            if (!closed) {
                closed = true;
                call();
                spares.forEach(LockSupport::unpark);
            }
        }
        lanes.forEach(Reactor::close);
        if (!isOwnThread()) {
            sockets.awaitTermination(5, TimeUnit.SECONDS);
        }
    }

    static long nowUs() {
        return CLOCK.nowUs();
    }

    boolean isShared() {
        return mostLoopsAtOnce > 1;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isOwnThread() {
        return Thread.currentThread() instanceof Worker worker && worker.reactor == this;
    }

    void fail(Throwable failure) {
        try {
            onFailure.accept(failure);
        } finally {
            close();
        }
    }

    /** Keeps a task until {@link #releaseGathered}. */
    void gather(Runnable task) {
        gathered.add(task);
    }

    void releaseGathered() {
        for (Runnable task = gathered.poll(); task != null; task = gathered.poll()) {
            task.run();
        }
    }

    /** To be called after giving it a task. One of the reactor's own threads wakes nobody, since it will soon get there itself. */
    void notice(TurnTaker taker) {
        if (isLane && napping) {
            // All of a lane's writes come from other threads, and would each end its nap. It looks for tasks before it
            // blocks.
            return;
        }
        boolean foreign = !isOwnThread();
        if (taker.state == State.IDLE || (foreign && taker == sockets.turns)) {
            synchronized (this) {
                makeReady(taker, nowUs());
                if (foreign && !closed && (listener != null || awake() == 0)) {
                    call();
                }
            }
        }
    }

    long patienceUs(long nowUs) {
        return wakeupLimiter.isHurried(nowUs) ? HURRIED_PATIENCE_US : PATIENCE_US;
    }

    /** For a loop whose turn has been long: whether it may go on, as nothing waits or another thread will see to that. */
    synchronized boolean letsGoOn(long nowUs) {
        collect(nowUs);
        nudgeListener();
        return ready.isEmpty() || called > 0 || callToAFreeCore();
    }

    /** For a loop that would keep its thread: whether another is there for all else. */
    synchronized boolean sparesThisThread(long nowUs) {
        return !closed && letsGoOn(nowUs) && (listener != null || awake() > 1);
    }

    private synchronized ThreadLoop add(ThreadLoop loop) {
        loops.add(loop);
        return loop;
    }

    private void work() {
        Worker worker = (Worker) Thread.currentThread();
        try {
            TurnTaker last = null;
            while (!closed) {
                last = next(worker, last);
                if (last == null) {
                    while (!worker.isCalled && !closed) {
                        LockSupport.park();
                    }
                } else if (worker.waitUs == 0) {
                    last.turn();
                } else if (worker.naps) {
                    LockSupport.parkNanos(worker.waitUs * 1_000);
                    last.turn();
                } else {
                    sockets.serve(worker.waitUs);
                }
            }
        } catch (Throwable failure) {
            fail(failure);
        } finally {
            if (leave()) {
                sockets.destroy();
            }
        }
    }

    private synchronized boolean leave() {
        return --workers == 0;
    }

    /** Ends the worker's last turn, and gives its next. Null makes it a spare. */
    private synchronized @Nullable TurnTaker next(Worker worker, @Nullable TurnTaker last) {
        long nowUs = nowUs();
        called -= worker.isCalled ? 1 : 0;
        worker.isCalled = false;
        worker.waitUs = 0;
        if (last == sockets.turns) {
            readUs = nowUs;
            listener = null;
        }
        collect(nowUs);
        if (last != null) {
            runningLoops -= last.isPrompt() ? 0 : 1;
            last.state = State.IDLE;
            // Looked at after it is idle, or a task added in between would wait unseen.
            if (last.hasTasks() || (last instanceof ThreadLoop loop && loop.nextDueUs() <= nowUs)) {
                makeReady(last, nowUs);
            }
        }
        TurnTaker next = takeReady();
        if (next == null && sockets.turns.state == State.IDLE) {
            listen(worker, nowUs);
            return sockets.turns;
        }
        nudgeListener();
        if (next == null) {
            spares.push(worker);
        } else if (called == 0 && !ready.isEmpty() && nowUs - ready.element().readySinceUs > patienceUs(nowUs)) {
            callToAFreeCore();
        }
        return next;
    }

    /** Makes ready what time alone has given something to do. */
    private void collect(long nowUs) {
        if (nowUs - readUs >= READ_EVERY_US) {
            makeReady(sockets.turns, nowUs);
        }
        for (int index = 0; index < loops.size(); index++) {
            ThreadLoop loop = loops.get(index);
            if (loop.state == State.IDLE && loop.nextDueUs() <= nowUs) {
                makeReady(loop, nowUs);
            }
        }
    }

    private void makeReady(TurnTaker taker, long nowUs) {
        if (taker.state == State.IDLE) {
            taker.state = State.READY;
            taker.readySinceUs = nowUs;
            ready.add(taker);
        }
    }

    private @Nullable TurnTaker takeReady() {
        if (ready.isEmpty()) {
            return null;
        }
        for (Iterator<TurnTaker> waiting = ready.iterator(); waiting.hasNext(); ) {
            TurnTaker taker = waiting.next();
            if (taker.isPrompt() || runningLoops < mostLoopsAtOnce) {
                waiting.remove();
                taker.state = State.RUNNING;
                runningLoops += taker.isPrompt() ? 0 : 1;
                return taker;
            }
        }
        return null;
    }

    private void listen(Worker worker, long nowUs) {
        long waitUs = Math.max(1, Math.min(nextDueUs() - nowUs, LONGEST_WAIT_US));
        napping = wakeupLimiter.naps(nowUs);
        if (napping) {
            waitUs = wakeupLimiter.napUs(nowUs);
        } else if (Sockets.KIND == SocketKind.JAVA && waitUs < 1_000) {
            napping = true;
            waitUs = Math.min(waitUs, LONGEST_DEAF_US);
        } else if (!closed) {
            sockets.allowBlocking();
        }
        sockets.turns.state = State.RUNNING;
        listener = worker;
        listensUntilUs = nowUs + waitUs;
        worker.waitUs = waitUs;
        worker.naps = napping;
    }

    /** Another thread's turn may have left it something to write, or an earlier timer. */
    private void nudgeListener() {
        if (listener != null && (sockets.turns.hasTasks() || (!napping && nextDueUs() < listensUntilUs))) {
            call();
        }
    }

    private long nextDueUs() {
        long dueUs = Long.MAX_VALUE;
        for (int index = 0; index < loops.size(); index++) {
            ThreadLoop loop = loops.get(index);
            dueUs = loop.state == State.IDLE ? Math.min(dueUs, loop.nextDueUs()) : dueUs;
        }
        return dueUs;
    }

    private int awake() {
        return workers - spares.size() - (listener == null ? 0 : 1);
    }

    private boolean callToAFreeCore() {
        return awake() < cores && call();
    }

    private boolean call() {
        Worker worker = listener != null ? listener : spares.poll();
        boolean isNew = worker == null;
        if (worker == null) {
            if (workers == (isShared() ? mostLoopsAtOnce + 1 : 1)) {
                return false;
            }
            worker = new Worker(this, isShared() ? name + "-" + workers : name);
            workers++;
            processorTime.count(worker);
        }
        called++;
        worker.isCalled = true;
        if (isNew) {
            worker.start();
        } else if (listener != null && !napping) {
            sockets.wake();
        } else {
            LockSupport.unpark(worker);
        }
        listener = null;
        return true;
    }

    private void watch() {
        while (callForWhatWaits()) {
            LockSupport.parkNanos((isMostlyIdle() ? IDLE_WATCH_EVERY_US : WATCH_EVERY_US) * 1_000);
        }
    }

    private synchronized boolean isMostlyIdle() {
        return awake() == 0 && !wakeupLimiter.wasBusyLately(nowUs());
    }

    private synchronized boolean callForWhatWaits() {
        int overdue = 0;
        if (!closed && awake() > 0) {
            long nowUs = nowUs();
            boolean unread = sockets.turns.state != State.RUNNING && nowUs - readUs > WATCH_EVERY_US / 2;
            collect(nowUs);
            nudgeListener();
            for (TurnTaker taker : ready) {
                overdue += unread || nowUs - taker.readySinceUs > WATCH_EVERY_US / 2 ? 1 : 0;
            }
        }
        // A collector's pause makes everything overdue at once, and then one more thread is plenty.
        reliefs = Math.min(overdue, 2 * reliefs + 1);
        for (int relief = 0; relief < reliefs; relief++) {
            call();
        }
        return !closed;
    }

    private static final class Worker extends FastThreadLocalThread {
        final Reactor reactor;
        volatile boolean isCalled;
        /** How long it is to wait before or in its turn with the sockets. */
        long waitUs;

        boolean naps;

        Worker(Reactor reactor, String name) {
            super(reactor::work, name);
            this.reactor = reactor;
            setDaemon(true);
        }
    }
}
