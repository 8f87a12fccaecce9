package org.rouse.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts connections as they are accepted, and closes those past the limit. Vert.x tells of one only after its TLS handshake, and
 * those that never finish theirs could take all of the node's file descriptors.
 */
final class ConnectionLimit implements Transport {
    private final int most;
    private final AtomicInteger open = new AtomicInteger();

    ConnectionLimit(int most) {
        this.most = most;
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
            if (open.get() >= most) {
                connection.unsafe().closeForcibly();
                return;
            }
            open.incrementAndGet();
            var unused = connection.closeFuture().addListener(closed -> open.decrementAndGet());
            listener.fireChannelRead(connection);
        }
    }
}
