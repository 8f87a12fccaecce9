package org.rouse.network;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The messages that wait for one connection. Any thread adds; the sockets' next turn writes all that has gathered as one
 * buffer, so a busy link makes few TLS records and system calls while a quiet one waits for nothing.
 */
final class SendQueue {
    private static final int BATCH_BYTES = 256 << 10;

    private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicBoolean writeAsked = new AtomicBoolean();
    private final long limitBytes;
    private final QueueBudget shared;
    private final LongAdder dropped;
    private volatile @Nullable Channel channel;

    SendQueue(long limitBytes, QueueBudget shared, LongAdder dropped) {
        this.shared = shared;
        this.limitBytes = limitBytes;
        this.dropped = dropped;
    }

    void add(String mailbox, byte[] message) {
        if (unsentBytes.get() >= limitBytes || !shared.admits(unsentBytes.get(), message.length)) {
            dropped.increment();
            return;
        }
        Letter letter = new Letter(mailbox, message);
        unsentBytes.addAndGet(letter.costBytes());
        letters.add(letter);
        askToWrite();
    }

    long unsentBytes() {
        return unsentBytes.get();
    }

    boolean isEmpty() {
        return letters.isEmpty();
    }

    void attach(Channel open) {
        channel = open;
        askToWrite();
    }

    /** Drops what waits: by the time there is another connection, the protocols will have something newer to say. */
    void detach() {
        channel = null;
        for (Letter letter = letters.poll(); letter != null; letter = letters.poll()) {
            unsentBytes.addAndGet(-letter.costBytes());
            dropped.increment();
        }
    }

    private void askToWrite() {
        Channel open = channel;
        if (open != null && !open.eventLoop().isShuttingDown() && writeAsked.compareAndSet(false, true)) {
            open.eventLoop().execute(this::write);
        }
    }

    private void write() {
        writeAsked.set(false);
        Channel open = channel;
        if (open == null || letters.isEmpty()) {
            return;
        }
        List<Letter> taken = new ArrayList<>(4);
        int bytes = 0;
        long costBytes = 0;
        for (Letter letter; costBytes < BATCH_BYTES && (letter = letters.poll()) != null; ) {
            taken.add(letter);
            bytes += StreamFrames.sizeBytes(letter.mailbox, letter.message);
            costBytes += letter.costBytes();
        }
        // Java's TLS works on arrays, so a pooled buffer would only be copied into one.
        ByteBuffer batch = ByteBuffer.allocate(bytes);
        taken.forEach(letter -> StreamFrames.write(batch, letter.mailbox, letter.message));
        long writtenBytes = costBytes;
        var unused = open.writeAndFlush(Unpooled.wrappedBuffer(batch.array()))
                .addListener(done -> unsentBytes.addAndGet(-writtenBytes));
        if (!letters.isEmpty()) {
            askToWrite();
        }
    }

    private static final class Letter {
        final byte[] mailbox;
        final byte[] message;

        Letter(String mailbox, byte[] message) {
            this.mailbox = mailbox.getBytes(StandardCharsets.UTF_8);
            this.message = message;
        }

        long costBytes() {
            return (long) message.length + mailbox.length + BoundedInbox.OVERHEAD_BYTES;
        }
    }
}
