package org.rouse.api;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that all of a node's responses share, from before a leader is asked until the client has taken the last
 * byte. Large responses have one half and small ones the other, so that a flood of large ones holds up nothing else.
 * While a half is short of room, readers that have stalled in it are cut off. Any thread may call.
 */
final class ResponseRoom {
    static final long SWEEP_EVERY_MS = 100;

    private static final long SMALL_BYTES = 1 << 20;
    private static final long WAIT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long STALL_IF_SHORT_NS = TimeUnit.SECONDS.toNanos(2);
    /** A reader that takes a little now and then never stalls. */
    private static final long TRICKLE_IF_SHORT_NS = TimeUnit.SECONDS.toNanos(15);

    private final long halfBytes;
    private final LongSupplier clockNs;
    private final Half small = new Half();
    private final Half large = new Half();

    private record Waiter(long bytes, long sinceNs, Consumer<Lease> granted, Runnable refused) {}

    ResponseRoom(long bytes, LongSupplier clockNs) {
        halfBytes = bytes / 2;
        this.clockNs = clockNs;
    }

    /** One of the two is called, within five seconds and with a lock held, so neither may do more than hand over. */
    synchronized void reserve(long bytes, Consumer<Lease> granted, Runnable refused) {
        Half half = halfFor(bytes);
        half.waiters.add(new Waiter(bytes, clockNs.getAsLong(), granted, refused));
        half.admit();
    }

    /** For bytes that exist already, and so cannot wait. They may overfill the room, until stalled readers are cut off. */
    synchronized Lease send(long bytes, @Nullable Lease reserved, Runnable cutOff) {
        Lease lease = new Lease(halfFor(bytes), bytes, cutOff);
        lease.half.sending.add(lease);
        if (reserved != null) {
            reserved.release();
        }
        return lease;
    }

    synchronized long usedBytes() {
        return small.usedBytes + large.usedBytes;
    }

    synchronized void sweep() {
        small.sweep(clockNs.getAsLong());
        large.sweep(clockNs.getAsLong());
    }

    private Half halfFor(long bytes) {
        return bytes <= SMALL_BYTES ? small : large;
    }

    /** Room that one response holds. */
    final class Lease {
        private final Half half;
        private final Runnable cutOff;
        private final long sinceNs = clockNs.getAsLong();
        private volatile long movedNs = sinceNs;
        private long bytes;

        private Lease(Half half, long bytes, Runnable cutOff) {
            this.half = half;
            this.bytes = bytes;
            this.cutOff = cutOff;
            half.usedBytes += bytes;
        }

        /** Its reader has taken some more. */
        void moved() {
            movedNs = clockNs.getAsLong();
        }

        /** It is safe to repeat. */
        void release() {
            synchronized (ResponseRoom.this) {
                half.sending.remove(this);
                half.usedBytes -= bytes;
                bytes = 0;
                half.admit();
            }
        }
    }

    private final class Half {
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
        final Set<Lease> sending = new LinkedHashSet<>();
        long usedBytes;

        /** A response that is larger than the half has it to itself. */
        void admit() {
            while (!waiters.isEmpty() && (usedBytes == 0 || usedBytes + waiters.element().bytes <= halfBytes)) {
                Waiter next = waiters.remove();
                next.granted.accept(new Lease(this, next.bytes, () -> {}));
            }
        }

        void sweep(long nowNs) {
            boolean isShort = !waiters.isEmpty() || (usedBytes > halfBytes && sending.size() > 1);
            boolean isOverfull = isShort && usedBytes > 2 * halfBytes && sending.size() > 1;
            long stallNs =
                    isOverfull ? TimeUnit.MILLISECONDS.toNanos(SWEEP_EVERY_MS) : isShort ? STALL_IF_SHORT_NS : STALL_NS;
            for (Lease lease : List.copyOf(sending)) {
                if (nowNs - lease.movedNs >= stallNs || (isShort && nowNs - lease.sinceNs >= TRICKLE_IF_SHORT_NS)) {
                    sending.remove(lease);
                    lease.cutOff.run();
                }
            }
            while (!waiters.isEmpty() && nowNs - waiters.element().sinceNs >= WAIT_NS) {
                waiters.remove().refused.run();
            }
            admit();
        }
    }
}
