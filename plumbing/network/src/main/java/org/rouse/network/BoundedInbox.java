package org.rouse.network;

import java.util.concurrent.atomic.AtomicLong;
import org.rouse.platform.Loop;

/** Hands what arrives from outside to a loop, unless too much of it already waits there. */
final class BoundedInbox {
    /** What a waiting message costs besides its bytes, so that empty ones are bounded too. */
    static final int OVERHEAD_BYTES = 96;

    private final Loop loop;
    private final long limitBytes;
    private final AtomicLong waitingBytes = new AtomicLong();

    BoundedInbox(Loop loop, long limitBytes) {
        this.loop = loop;
        this.limitBytes = limitBytes;
    }

    long waitingBytes() {
        return waitingBytes.get();
    }

    boolean offer(int bytes, Runnable delivery) {
        if (waitingBytes.get() >= limitBytes) {
            return false;
        }
        long cost = (long) bytes + OVERHEAD_BYTES;
        waitingBytes.addAndGet(cost);
        loop.execute(() -> {
            waitingBytes.addAndGet(-cost);
            delivery.run();
        });
        return true;
    }
}
