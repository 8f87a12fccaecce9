package org.rouse.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The way to one coordinator: idle, dialling, connected, pausing, and idle again. All its connections are on one
 * thread and each is closed before the next is dialled, so they keep the messages' order.
 */
final class Dialler {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 200;
    /** A gateway dials a coordinator that it uses even with nothing to say, so that one which has returned can reach it. */
    private static final long IDLE_PAUSE_MS = 4_000;

    private static final long SETTLED_NS = TimeUnit.SECONDS.toNanos(1);

    /** In a large cluster most pairs of nodes have nothing to say, and keep no connection. */
    private static final long UNUSED_NS = TimeUnit.MINUTES.toNanos(1);

    /** Slow handshakes make a gateway try more coordinators, which would make them slower still. */
    private static final int MOST_HANDSHAKES_OF_A_GATEWAY = 6;

    private final AtomicInteger handshakes;
    private final Bootstrap bootstrap;
    private final EventLoopGroup thread;
    private final InetSocketAddress address;
    private final SendQueue outbox;
    private final boolean ofACoordinator;
    private final AtomicBoolean busy = new AtomicBoolean();
    private volatile boolean closed;
    private volatile boolean refused;
    private volatile long usedNs;
    private @Nullable Channel channel;
    private boolean wasOpen;
    private long pauseMs = FIRST_PAUSE_MS;

    Dialler(TlsTransport transport, Bootstrap bootstrap, RemoteNode peer, InetSocketAddress address) {
        this.bootstrap = bootstrap;
        this.address = address;
        handshakes = transport.handshakes;
        thread = bootstrap.config().group();
        outbox = transport.outboxTo(Identity.Kind.COORDINATOR);
        ofACoordinator = transport.kind() == Identity.Kind.COORDINATOR;
        bootstrap.handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel dialled) {
                Connection connection = new Connection(transport, transport.nextSerial(), (identity, open) -> {
                    if (!identity.equals(new Identity(Identity.Kind.COORDINATOR, peer.name()))) {
                        throw new IllegalArgumentException("it is " + identity.name() + ", not " + peer.name());
                    }
                    outbox.attach(open);
                    return peer;
                });
                dialled.pipeline().addLast(transport.dialling(dialled), connection);
            }
        });
    }

    InetSocketAddress address() {
        return address;
    }

    /** Whether the machine answered the last try, and said that nothing listens. */
    boolean isRefused() {
        return refused;
    }

    long unsentBytes() {
        return outbox.unsentBytes();
    }

    void send(String mailbox, byte[] message) {
        usedNs = System.nanoTime();
        outbox.add(mailbox, message);
        wake();
    }

    void close() {
        closed = true;
        if (!thread.isShuttingDown()) {
            thread.execute(() -> {
                if (channel != null) {
                    var unused = channel.close();
                }
            });
        }
    }

    private void wake() {
        if (!busy.get() && busy.compareAndSet(false, true) && !thread.isShuttingDown()) {
            thread.execute(this::dial);
        }
    }

    private void dial() {
        if (closed) {
            return;
        }
        if (!ofACoordinator && handshakes.get() >= MOST_HANDSHAKES_OF_A_GATEWAY) {
            pause(0);
            return;
        }
        long dialledNs = System.nanoTime();
        ChannelFuture connecting = bootstrap.connect(address);
        if (connecting.cause() != null && !connecting.channel().isRegistered()) {
            // With no file descriptor left Netty hands out a stand-in, which never reports that it is closed.
            pause(0);
            return;
        }
        var unusedToo = connecting.addListener(done -> refused =
                done.cause() instanceof ConnectException && !(done.cause() instanceof ConnectTimeoutException));
        channel = connecting.channel();
        var unused = channel.closeFuture().addListener(ended -> pause(System.nanoTime() - dialledNs));
        var unusedAsWell = connecting.addListener(done -> {
            if (done.isSuccess()) {
                connected(connecting.channel());
            }
        });
    }

    private void connected(Channel open) {
        SslHandler tls = open.pipeline().get(SslHandler.class);
        if (tls != null) {
            handshakes.incrementAndGet();
            var unused = tls.handshakeFuture().addListener(over -> {
                handshakes.decrementAndGet();
                wasOpen |= over.isSuccess();
            });
        }
        closeOnceUnused(open);
    }

    private void closeOnceUnused(Channel open) {
        if (!isInUse()) {
            var unused = open.close();
        } else if (open.isActive()) {
            var unused = thread.schedule(() -> closeOnceUnused(open), UNUSED_NS, TimeUnit.NANOSECONDS);
        }
    }

    private boolean isInUse() {
        return System.nanoTime() - usedNs < UNUSED_NS;
    }

    private void pause(long lastedNs) {
        outbox.detach();
        pauseMs = lastedNs > SETTLED_NS ? FIRST_PAUSE_MS : Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
        if (!closed && !thread.isShuttingDown()) {
            // Spread out, or every gateway would come back to a restarted coordinator in the same instant.
            long spreadMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
            var unused = thread.schedule(this::resume, spreadMs, TimeUnit.MILLISECONDS);
        }
    }

    private void resume() {
        busy.set(false);
        if ((ofACoordinator && isInUse()) || !outbox.isEmpty()) {
            wake();
        } else if (ofACoordinator || !isInUse()) {
            refused = false;
        } else if (wasOpen && !closed && !thread.isShuttingDown()) {
            long spreadMs = ThreadLocalRandom.current().nextLong(IDLE_PAUSE_MS / 2, IDLE_PAUSE_MS);
            var unused = thread.schedule(this::wake, spreadMs, TimeUnit.MILLISECONDS);
        }
    }
}
