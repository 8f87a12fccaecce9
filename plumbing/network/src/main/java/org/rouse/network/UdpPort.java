package org.rouse.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.atomic.LongAdder;

/** A UDP socket whose datagrams arrive on a loop. What cannot be sent is dropped and counted. */
public final class UdpPort implements AutoCloseable {
    /**
     * More than the socket holds, so only a flood ends a turn's reading. With fewer, a loop whose turns are long would fall behind
     * its socket, read nothing but what is too old to use, and see no sign of that in its turns.
     */
    private static final int DATAGRAMS_A_TURN = 16_384;

    private static final int BUFFER_BYTES = 4 << 20;

    private final DatagramChannel channel;
    private final InetSocketAddress address;
    private final LongAdder dropped = new LongAdder();

    private UdpPort(DatagramChannel channel) throws IOException {
        this.channel = channel;
        address = (InetSocketAddress) channel.getLocalAddress();
    }

    /** Port 0 takes any free one. */
    public static UdpPort bind(InetSocketAddress address) throws IOException {
        DatagramChannel channel = DatagramChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES)
                    .bind(address)
                    .configureBlocking(false);
            return new UdpPort(channel);
        } catch (IOException failure) {
            channel.close();
            throw new IOException("cannot listen for UDP on " + address + ": " + failure.getMessage(), failure);
        }
    }

    /** Starts receiving. Call it once. */
    public void listen(ThreadLoop loop, Receiver receiver) {
        loop.watch(channel, buffer -> read(buffer, receiver));
    }

    public InetSocketAddress address() {
        return address;
    }

    /** Sends from the calling thread, which spares a hand-over on the radio's path. */
    public void send(InetSocketAddress to, byte[] datagram) {
        try {
            if (channel.send(ByteBuffer.wrap(datagram), to) < datagram.length) {
                dropped.increment();
            }
        } catch (IOException lost) {
            dropped.increment();
        }
    }

    public long dropped() {
        return dropped.sum();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void read(ByteBuffer buffer, Receiver receiver) {
        for (int taken = 0; taken < DATAGRAMS_A_TURN; taken++) {
            InetSocketAddress from;
            try {
                from = (InetSocketAddress) channel.receive(buffer.clear());
            } catch (IOException lost) {
                dropped.increment();
                return;
            }
            if (from == null) {
                return;
            }
            byte[] datagram = new byte[buffer.flip().remaining()];
            buffer.get(datagram);
            receiver.receive(from, datagram);
        }
    }

    /** Takes datagrams. Nothing vouches for {@code from}. */
    public interface Receiver {
        void receive(InetSocketAddress from, byte[] datagram);
    }
}
