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
 * byte. Large answers, small ones and streams each have a share, so that a flood of one kind holds up no other. While a share is short of room, readers that have stalled in it are cut off. Any thread may call.
 */
final class ResponseRoom {
    static final long SWEEP_EVERY_MS = 100;

    private static final long SMALL_BYTES = 1 << 20;
    private static final long WAIT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long STALL_IF_SHORT_NS = TimeUnit.SECONDS.toNanos(2);
    /** A reader that takes a little now and then never stalls. */
    private static final long TRICKLE_IF_SHORT_NS = TimeUnit.SECONDS.toNanos(15);

    private final LongSupplier clockNs;
    private final Share small;
    private final Share large;
    private final Share streams;

    enum Use {
        ANSWER,
        STREAM
    }

    private record Waiter(long bytes, long sinceNs, Consumer<Lease> granted, Runnable refused) {}

    ResponseRoom(long bytes, LongSupplier clockNs) {
        large = new Share(bytes / 2);
        small = new Share(bytes / 4);
        streams = new Share(bytes / 4);
        this.clockNs = clockNs;
    }

    /** One of the two is called, within five seconds and with a lock held, so neither may do more than hand over. */
    synchronized void reserve(Use use, long bytes, Consumer<Lease> granted, Runnable refused) {
        Share share = shareFor(use, bytes);
        share.waiters.add(new Waiter(bytes, clockNs.getAsLong(), granted, refused));
        share.admit();
    }

    /** For bytes that exist already, and so cannot wait. They may overfill the room, until stalled readers are cut off. */
    synchronized Lease send(Use use, long bytes, @Nullable Lease reserved, Runnable cutOff) {
        Lease lease = new Lease(shareFor(use, bytes), bytes, cutOff);
        lease.share.sending.add(lease);
        if (reserved != null) {
            reserved.release();
        }
        return lease;
    }

    synchronized long usedBytes() {
        return small.usedBytes + large.usedBytes + streams.usedBytes;
    }

    synchronized void sweep() {
        small.sweep(clockNs.getAsLong());
        large.sweep(clockNs.getAsLong());
        streams.sweep(clockNs.getAsLong());
    }

    private Share shareFor(Use use, long bytes) {
        return use == Use.STREAM ? streams : bytes <= SMALL_BYTES ? small : large;
    }

    /** Room that one response holds. */
    final class Lease {
        private final Share share;
        private final Runnable cutOff;
        private final long sinceNs = clockNs.getAsLong();
        private volatile long movedNs = sinceNs;
        private long bytes;

        private Lease(Share share, long bytes, Runnable cutOff) {
            this.share = share;
            this.bytes = bytes;
            this.cutOff = cutOff;
            share.usedBytes += bytes;
        }

        /** Its reader has taken some more. */
        void moved() {
            movedNs = clockNs.getAsLong();
        }

        /** It is safe to repeat. */
        void release() {
            synchronized (ResponseRoom.this) {
                share.sending.remove(this);
                share.usedBytes -= bytes;
                bytes = 0;
                share.admit();
            }
        }
    }

    private final class Share {
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
        final Set<Lease> sending = new LinkedHashSet<>();
        final long mostBytes;
        long usedBytes;

        Share(long mostBytes) {
            this.mostBytes = mostBytes;
        }

        /** A response that is larger than the share has it to itself. */
        void admit() {
            while (!waiters.isEmpty() && (usedBytes == 0 || usedBytes + waiters.element().bytes <= mostBytes)) {
                Waiter next = waiters.remove();
                next.granted.accept(new Lease(this, next.bytes, () -> {}));
            }
        }

        void sweep(long nowNs) {
            boolean isShort = !waiters.isEmpty() || (usedBytes > mostBytes && sending.size() > 1);
            boolean isOverfull = isShort && usedBytes > 2 * mostBytes && sending.size() > 1;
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
