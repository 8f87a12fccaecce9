package org.rouse.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The socket threads of one process, which any number of nodes may share. */
public final class Network implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final SocketKind SOCKETS = SocketKind.best();
    private static final int BACKLOG = 4_096;

    private final EventLoopGroup threads;

    /**
     * A handshake takes milliseconds of arithmetic, and hundreds of gateways may dial at once. On the socket threads
     * they would hold up Raft's heartbeats for longer than an election timeout. A connection queues one task at a time.
     */
    private final ExecutorService handshakes;

    /** A coordinator that has just started would otherwise reach the others only after all the gateways had reached it. */
    private final ExecutorService coordinatorsHandshakes;

    public Network(int threadCount) {
        this(threadCount, ThreadLoop.SHORT_NAP);
    }

    /** Under a stream of messages each thread wakes once in each {@code nap}. */
    public Network(int threadCount, Duration nap) {
        threads = new PacedThreads(threadCount, nap);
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
                .group(threads.next())
                .channelFactory(SOCKETS.dialled())
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }

    ServerBootstrap listener() {
        return new ServerBootstrap()
                .group(threads)
                .channelFactory(SOCKETS.listening())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childOption(ChannelOption.TCP_NODELAY, true);
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        coordinatorsHandshakes.shutdownNow();
        handshakes.shutdown();
    }

    private static final class PacedThreads extends MultiThreadIoEventLoopGroup {
        PacedThreads(int count, Duration nap) {
            super(count, new DefaultThreadFactory("network", true), SOCKETS.handlers(), nap);
        }

        @Override
        protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... arguments) {
            return new SingleThreadIoEventLoop(this, executor, handlers) {
                private final Pacer pacer = new Pacer((Duration) arguments[0]);

                @Override
                protected int runIo() {
                    if (!hasTasks()) {
                        pacer.naps();
                    }
                    return super.runIo();
                }
            };
        }
    }
}
