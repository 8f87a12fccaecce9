package org.rouse.network;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.ArrayList;
import java.util.List;

/**
 * The thread of a {@link ThreadLoop}. Waking a socket thread is a system call, which took a tenth of a busy leader's time. So
 * this one can leave that until it has run the tasks at hand, and then wakes each socket thread once for them all.
 */
final class LoopThread extends Thread {
    private final List<EventLoop> toWake = new ArrayList<>();

    LoopThread(Runnable work, String name) {
        super(work, name);
    }

    /** From any other kind of thread, the socket thread is woken at once. */
    static void executeSoon(EventLoop sockets, Runnable task) {
        if (currentThread() instanceof LoopThread own && sockets instanceof AbstractEventExecutor executor) {
            executor.lazyExecute(task);
            if (!own.toWake.contains(sockets)) {
                own.toWake.add(sockets);
            }
        } else {
            sockets.execute(task);
        }
    }

    void wakeSocketThreads() {
        for (EventLoop sockets : toWake) {
            if (!sockets.isShuttingDown()) {
                sockets.execute(() -> {});
            }
        }
        toWake.clear();
    }
}
