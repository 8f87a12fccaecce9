package org.rouse.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.transport.Transport;
import io.vertx.ext.web.RoutingContext;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts connections as they are accepted. Vert.x tells of one only after its TLS handshake, and those that never finish theirs could
 * take all of the node's file descriptors.
 *
 * <p>A tenth more are <b>spare</b>, each for one request of a token that may send {@code safety} transactions. Whose a connection is shows
 * only with its request, so a new one takes the place of the spare one that has been silent for longest.
 */
final class ConnectionLimit implements Transport {
    private static final int SPARE_ONE_IN = 10;
    private static final AttributeKey<Boolean> SPARE = AttributeKey.valueOf("rouse.spare");

    private final int most;
    /** The spare connections that have yet to send a request, the oldest first. It guards {@link #claimed} too. */
    private final Set<Channel> unclaimed = new LinkedHashSet<>();

    private final Set<Channel> claimed = new HashSet<>();
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicLong headRoomBytes = new AtomicLong(ApiLimits.UNFINISHED_HEAD_BYTES);

    ConnectionLimit(int most) {
        this.most = most;
    }

    /** Passes a request on, unless it has come on a spare connection and is not worthy of one. That connection is closed. */
    void admit(RoutingContext routing, Predicate<HttpServerRequest> isWorthy) {
        Channel connection = ((ConnectionBase) routing.request().connection()).channel();
        boolean isSpare = connection.hasAttr(SPARE);
        if (isSpare && !(isWorthy.test(routing.request()) && claim(connection))) {
            var unused = connection.close();
            return;
        }
        HeadMeter meter = connection.pipeline().get(HeadMeter.class);
        if ((meter != null && meter.finish(routing.request())) || isSpare) {
            routing.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
            routing.addBodyEndHandler(sent -> routing.request().connection().close());
        }
        routing.next();
    }

    private boolean claim(Channel connection) {
        synchronized (unclaimed) {
            return unclaimed.remove(connection) && claimed.add(connection);
        }
    }

    private boolean takeAsSpare(Channel connection) {
        synchronized (unclaimed) {
            if (unclaimed.size() + claimed.size() > most / SPARE_ONE_IN) {
                if (unclaimed.isEmpty()) {
                    return false;
                }
                Channel oldest = unclaimed.iterator().next();
                unclaimed.remove(oldest);
                var unused = oldest.close();
            }
            unclaimed.add(connection);
        }
        connection.attr(SPARE).set(true);
        var unused = connection.closeFuture().addListener(closed -> {
            synchronized (unclaimed) {
                unclaimed.remove(connection);
                claimed.remove(connection);
            }
        });
        return true;
    }

    @Override
    public String name() {
        return NIO.name();
    }

    @Override
    public boolean available() {
        return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
        return null;
    }

    @Override
    public NioTransport implementation() {
        return new NioTransport() {
            @Override
            public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
                super.configure(config, domainSocket, bootstrap);
                bootstrap.handler(new Counter());
            }
        };
    }

    /** What a listening channel reads are its new connections. */
    @ChannelHandler.Sharable
    private final class Counter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext listener, Object accepted) {
            Channel connection = (Channel) accepted;
            if (open.get() < most) {
                open.incrementAndGet();
                var unused = connection.closeFuture().addListener(closed -> open.decrementAndGet());
            } else if (!takeAsSpare(connection)) {
                connection.unsafe().closeForcibly();
                return;
            }
            connection.pipeline().addFirst(new HeadMeter(connection, headRoomBytes));
            listener.fireChannelRead(connection);
        }
    }
}
