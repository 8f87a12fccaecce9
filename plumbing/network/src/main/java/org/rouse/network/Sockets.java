package org.rouse.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;

/** The sockets that one loop reads itself, which spares a thread and a hand-over for each datagram. */
final class Sockets {
    private static final int LARGEST_DATAGRAM_BYTES = 65_535;

    private final Selector selector;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(LARGEST_DATAGRAM_BYTES);

    /** Takes some of what waits in a socket. The buffer is only lent. */
    interface Reader {
        void read(ByteBuffer buffer);
    }

    Sockets() {
        try {
            selector = Selector.open();
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot watch sockets; is the limit on open files too low?", failure);
        }
    }

    void add(SelectableChannel channel, Reader reader) {
        try {
            channel.register(selector, SelectionKey.OP_READ, reader);
        } catch (ClosedChannelException closedMeanwhile) {
            // Nothing can arrive on it.
        }
    }

    /** Waits until something arrives, the time is up or {@link #wake} is called. It reads nothing. */
    void await(long waitMs) throws IOException {
        selector.select(key -> {}, waitMs);
    }

    void read() throws IOException {
        selector.selectNow(key -> ((Reader) key.attachment()).read(buffer));
    }

    /** From any thread. */
    void wake() {
        selector.wakeup();
    }

    void close() {
        try {
            selector.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
