package org.rouse.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A reactor's sockets, as one of Netty's event loops. Netty's own each belong to one thread for good. This one belongs to whichever
 * thread has its turn, so the sockets are still served while the thread that last read them is in a long task.
 */
final class Sockets extends AbstractScheduledEventExecutor implements IoEventLoop {
    static final SocketKind KIND = SocketKind.best();

    private static final int TASKS_A_TURN = 1_024;

    static {
        // Netty's search for leaked buffers fills in a stack trace for every 128th, about 1% of a gateway's time.
        // If direct memory grows, turn it on with -Dio.netty.leakDetection.level=simple. See
        // journal/decisions/processor-time/gateway-time.md.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final Reactor reactor;
    private final IoHandler handler;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Promise<Void> ended = ImmediateEventExecutor.INSTANCE.newPromise();
    private final Patience patience = new Patience();
    private volatile @Nullable Thread holder;
    private volatile boolean mayBlock;

    final TurnTaker turns = new TurnTaker() {
        @Override
        boolean isPrompt() {
            return true;
        }

        @Override
        boolean hasTasks() {
            return !tasks.isEmpty();
        }

        @Override
        void turn() {
            mayBlock = false;
            serve(0);
        }
    };

    Sockets(Reactor reactor) {
        this.reactor = reactor;
        handler = KIND.handlers().newHandler(this);
    }

    /** Lets the next {@link #serve} block, unless {@link #wake} comes first. */
    void allowBlocking() {
        mayBlock = true;
    }

    void wake() {
        mayBlock = false;
        handler.wakeup();
    }

    /** Writes what waits, and reads what has come or comes within this time. */
    void serve(long withinUs) {
        holder = Thread.currentThread();
        runTasks();
        patience.deadlineNs = ticker().nanoTime() + withinUs * 1_000;
        reactor.wakeupLimiter.heard(handler.run(patience), Reactor.nowUs());
        runTasks();
        // The only thread of a reactor may use its channels from a loop's tasks too.
        holder = reactor.isShared() ? null : Thread.currentThread();
    }

    /** Closes every channel. */
    void destroy() {
        holder = Thread.currentThread();
        runTasks();
        handler.prepareToDestroy();
        runTasks();
        cancelScheduledTasks();
        handler.destroy();
        holder = null;
        ended.trySuccess(null);
    }

    private void runTasks() {
        fetchFromScheduledTaskQueue(tasks);
        for (int ran = 0; ran < TASKS_A_TURN && !tasks.isEmpty(); ran++) {
            mayBlock = false;
            safeExecute(tasks.remove());
        }
    }

    @Override
    public void execute(Runnable task) {
        if (!ended.isDone()) {
            tasks.add(task);
            reactor.notice(turns);
        }
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread == holder;
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        if (!inEventLoop()) {
            return submit(() -> handler.register(handle));
        }
        try {
            return newSucceededFuture(handler.register(handle));
        } catch (Exception failure) {
            return newFailedFuture(failure);
        }
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return handler.isCompatible(type);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> type) {
        return type.isInstance(handler);
    }

    @Override
    public IoEventLoop next() {
        return this;
    }

    @Override
    public EventLoopGroup parent() {
        return this;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        reactor.close();
        return ended;
    }

    @Override
    @SuppressWarnings("deprecation")
    public void shutdown() {
        reactor.close();
    }

    @Override
    public boolean isShuttingDown() {
        return reactor.isClosed();
    }

    @Override
    public boolean isShutdown() {
        return ended.isDone();
    }

    @Override
    public boolean isTerminated() {
        return ended.isDone();
    }

    @Override
    public Future<?> terminationFuture() {
        return ended;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return ended.awaitUninterruptibly(timeout, unit);
    }

    private final class Patience implements IoHandlerContext {
        long deadlineNs;

        @Override
        public boolean canBlock() {
            return mayBlock && tasks.isEmpty() && deadlineNanos() > ticker().nanoTime();
        }

        @Override
        public long delayNanos(long nowNs) {
            return Math.max(0, deadlineNanos() - ticker().nanoTime());
        }

        @Override
        public long deadlineNanos() {
            long scheduledNs = nextScheduledTaskDeadlineNanos();
            return scheduledNs < 0 ? deadlineNs : Math.min(deadlineNs, scheduledNs);
        }
    }
}
