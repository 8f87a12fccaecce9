package org.rouse.shard.cells;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.rouse.platform.Loop;

/**
 * The gateways' batches that a leader which is short of processor time has yet to read. They wait here and not in the loop's queue, so that the
 * log's messages and a {@code safety} rule's pass them however many they are. One cell's batches keep their order.
 */
final class UnreadBatches {
    private static final int FEWEST_A_TURN = 4;
    /** Each turn of the loop has a cost of its own, which a long queue must share among more. */
    private static final int MOST_A_TURN = 32;

    private static final int TURNS_TO_DRAIN = 8;
    /** Beyond this they are read as they come, so that the transport's own bound holds again. */
    private static final int MOST = 10_000;

    private static final int MOST_BYTES = 4 << 20;

    private final Loop loop;
    private final LongSupplier steadyUs;
    private final LongConsumer unreadSince;
    private final ArrayDeque<Unread> queue = new ArrayDeque<>();
    private long waitingBytes;
    private boolean reading;

    private record Unread(String cell, long sinceUs, Runnable reader) {}

    /** @param unreadSince is told when the oldest batch came */
    UnreadBatches(Loop loop, LongSupplier steadyUs, LongConsumer unreadSince) {
        this.loop = loop;
        this.steadyUs = steadyUs;
        this.unreadSince = unreadSince;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    void add(String cell, int bytes, Runnable reader) {
        waitingBytes += bytes;
        queue.add(new Unread(cell, steadyUs.getAsLong(), () -> {
            waitingBytes -= bytes;
            reader.run();
        }));
        read(queue.size() - MOST);
    }

    /** Runs the task once all that waits now has been read. */
    void afterAll(Runnable task) {
        if (queue.isEmpty()) {
            task.run();
        } else {
            add("", 0, task);
        }
    }

    void readAllOf(String cell) {
        List<Unread> found = new ArrayList<>();
        queue.removeIf(unread -> unread.cell.equals(cell) && found.add(unread));
        found.forEach(unread -> unread.reader.run());
    }

    private void read(int count) {
        for (int left = count; (left > 0 || waitingBytes > MOST_BYTES) && !queue.isEmpty(); left--) {
            queue.remove().reader.run();
        }
        unreadSince.accept(queue.isEmpty() ? Long.MAX_VALUE : queue.element().sinceUs);
        if (!reading && !queue.isEmpty()) {
            reading = true;
            loop.execute(() -> {
                reading = false;
                read(Math.max(FEWEST_A_TURN, Math.min(MOST_A_TURN, queue.size() / TURNS_TO_DRAIN)));
            });
        }
    }
}
