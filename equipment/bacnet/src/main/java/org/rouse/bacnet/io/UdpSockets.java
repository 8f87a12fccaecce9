package org.rouse.bacnet.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.link.UdpNetwork;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Real UDP. A thread reads each socket, and drops what a sender has beyond its share of the loop's queue, so that one flood
 * crowds out nobody else.
 */
public final class UdpSockets implements UdpNetwork, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UdpSockets.class);
    private static final int BUFFER_BYTES = 4 << 20;
    private static final int LARGEST_DATAGRAM_BYTES = 2_048;
    private static final int MOST_WAITING_OF_A_SENDER = 256;
    private static final int MOST_WAITING = 16_384;

    private final Loop loop;
    private final @Nullable DatagramChannel bound;
    /** By the address that each is bound to. */
    private final Map<String, DatagramChannel> unbound = new ConcurrentHashMap<>();

    private final Map<UdpAddress, Integer> waiting = new ConcurrentHashMap<>();
    private final AtomicInteger allWaiting = new AtomicInteger();
    private volatile BiConsumer<UdpAddress, byte[]> receiver = (from, datagram) -> {};

    /** Without an address of its own it takes a free port when it first sends, which is on loopback for a peer that is. */
    public UdpSockets(@Nullable UdpAddress own, Loop loop) throws IOException {
        this.loop = loop;
        bound = own == null ? null : open(own);
    }

    @Override
    public void listen(BiConsumer<UdpAddress, byte[]> listener) {
        receiver = listener;
        if (bound != null) {
            startReading(bound);
        }
    }

    @Override
    public void send(UdpAddress to, byte[] datagram) {
        try {
            facing(to).send(ByteBuffer.wrap(datagram), new InetSocketAddress(to.ip(), to.port()));
        } catch (IOException lost) {
            LOG.debug("a datagram to {} is lost: {}", to, lost.toString());
        }
    }

    @Override
    public void close() {
        for (DatagramChannel channel : bound == null ? unbound.values() : List.of(bound)) {
            try {
                channel.close();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    private DatagramChannel facing(UdpAddress peer) throws IOException {
        String own = peer.isLoopback() ? "127.0.0.1" : "0.0.0.0";
        DatagramChannel channel = bound != null ? bound : unbound.get(own);
        if (channel == null) {
            channel = open(new UdpAddress(own, 0));
            unbound.put(own, channel);
            startReading(channel);
        }
        return channel;
    }

    /** It never blocks, since datagrams to a host that is off can fill the socket's buffer. */
    private static DatagramChannel open(UdpAddress own) throws IOException {
        DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET);
        try {
            channel.configureBlocking(false);
            return channel.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES)
                    .setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES)
                    .setOption(StandardSocketOptions.SO_BROADCAST, true)
                    .bind(new InetSocketAddress(own.ip(), own.port()));
        } catch (IOException failure) {
            channel.close();
            throw new IOException(
                    "cannot listen for BACnet on " + own.ip() + ":" + own.port() + ": " + failure.getMessage(),
                    failure);
        }
    }

    private void startReading(DatagramChannel channel) {
        Thread thread = new Thread(() -> read(channel), "bacnet-socket");
        thread.setDaemon(true);
        thread.start();
    }

    private void read(DatagramChannel channel) {
        ByteBuffer buffer = ByteBuffer.allocate(LARGEST_DATAGRAM_BYTES);
        try (Selector selector = Selector.open()) {
            channel.register(selector, SelectionKey.OP_READ);
            while (channel.isOpen()) {
                if (channel.receive(buffer.clear()) instanceof InetSocketAddress from) {
                    handOver(
                            new UdpAddress(from.getAddress().getHostAddress(), from.getPort()),
                            Arrays.copyOf(buffer.array(), buffer.position()));
                } else {
                    selector.select(ready -> {}, 1_000);
                }
            }
        } catch (IOException failure) {
            if (channel.isOpen()) {
                // A process that hears nothing must not go on seeming alive.
                loop.execute(() -> {
                    throw new UncheckedIOException(failure);
                });
            }
        }
    }

    private void handOver(UdpAddress from, byte[] datagram) {
        if (waiting.getOrDefault(from, 0) < MOST_WAITING_OF_A_SENDER && allWaiting.get() < MOST_WAITING) {
            waiting.merge(from, 1, Integer::sum);
            allWaiting.incrementAndGet();
            loop.execute(() -> {
                waiting.computeIfPresent(from, (same, count) -> count == 1 ? null : count - 1);
                allWaiting.decrementAndGet();
                receiver.accept(from, datagram);
            });
        }
    }
}
