package org.rouse.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The connections of one reactor, which any number of nodes may share. */
public final class Network implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final int BACKLOG = 4_096;

    final SocketLanes lanes;

    private final Sockets sockets;

    /**
     * A handshake takes milliseconds of arithmetic, and hundreds of gateways may dial at once. On the reactor
     * they would hold up Raft's heartbeats for longer than an election timeout. A connection queues one task at a time.
     */
    private final ExecutorService handshakes;

    /** A coordinator that has just started would otherwise reach the others only after all the gateways had reached it. */
    private final ExecutorService coordinatorsHandshakes;

    /** The sockets are served by whatever runs this loop, and end with that. So many threads shake hands. */
    public Network(ThreadLoop loop, int threadCount) {
        this(loop, threadCount, SocketLanes.CONNECTIONS_A_LANE);
    }

    Network(ThreadLoop loop, int threadCount, int connectionsALane) {
        sockets = loop.reactor.sockets;
        lanes = new SocketLanes(loop.reactor, connectionsALane);
        handshakes = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("handshakes", true));
        coordinatorsHandshakes =
                Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("handshakes", true));
    }

    /** Listens, and keeps a connection to each of the other coordinators. Port 0 takes any free one. */
    public TlsTransport coordinator(
            NodeCredentials credentials, InetSocketAddress listen, Map<String, InetSocketAddress> coordinators)
            throws IOException {
        TlsTransport transport = new TlsTransport(this, credentials.require(Identity.Kind.COORDINATOR));
        transport.bind(listen);
        transport.setCoordinators(coordinators);
        return transport;
    }

    /** Listens on nothing. It dials a coordinator when it has something for it, and is answered the same way back. */
    public TlsTransport gateway(NodeCredentials credentials, Map<String, InetSocketAddress> coordinators)
            throws IOException {
        TlsTransport transport = new TlsTransport(this, credentials.require(Identity.Kind.GATEWAY));
        transport.setCoordinators(coordinators);
        return transport;
    }

    Executor handshakes(boolean withCoordinator) {
        return withCoordinator ? coordinatorsHandshakes : handshakes;
    }

    Bootstrap dialler() {
        return new Bootstrap()
                .group(sockets)
                .channelFactory(Sockets.KIND.dialled())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    /** Its handler is given each accepted connection, which it must pass to the {@link #lanes}. */
    Bootstrap listener() {
        return new Bootstrap()
                .group(sockets)
                .channelFactory(Sockets.KIND.listening())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG);
    }

    @Override
    public void close() {
        coordinatorsHandshakes.shutdownNow();
        handshakes.shutdown();
    }
}
