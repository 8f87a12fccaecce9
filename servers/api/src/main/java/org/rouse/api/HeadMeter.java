package org.rouse.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one connection has sent of a request whose headers are unfinished. Those are kept before anything says whose they are, and
 * thousands of long ones would fill the heap and take the thread's time. Short ones are free, so a {@code safety} client's always get through.
 * The rest of a long one takes room that all connections share, and is read only in its turn ({@link LongHeadTurns}).
 */
final class HeadMeter extends ChannelDuplexHandler {
    private static final int FREE_BYTES = 4 << 10;
    private static final int LEAST_READ_BYTES = 64;
    private static final int MOST_READ_BYTES = 64 << 10;

    private final Channel connection;
    private final AtomicLong roomBytes;
    private @Nullable HttpServerRequest last;
    private long bytes;
    private long heldBytes;
    private boolean waitsForTurn;

    /** @param roomBytes what is left for all connections together */
    HeadMeter(Channel connection, AtomicLong roomBytes) {
        this.connection = connection;
        this.roomBytes = roomBytes;
        // The first read ends where the free bytes do.
        connection
                .config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, FREE_BYTES, MOST_READ_BYTES));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if ((last == null || last.isEnded()) && message instanceof ByteBuf read) {
            bytes += read.readableBytes();
        }
        context.fireChannelRead(message);
        if (!hold(Math.max(0, bytes - FREE_BYTES))) {
            var unused = context.close();
        } else if (bytes >= FREE_BYTES && connection.config().isAutoRead()) {
            waitsForTurn = true;
            connection.config().setAutoRead(false);
            LongHeadTurns.ofThisLoop().join(this, connection.eventLoop());
        }
    }

    /** A decoder that has only part of a message asks for more by itself. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!waitsForTurn) {
            context.read();
        }
    }

    /** Its turn has come, for one more read. */
    void goOn() {
        LongHeadTurns.ofThisLoop().leave(this);
        waitsForTurn = false;
        connection.config().setAutoRead(true);
        connection.read();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        hold(0);
        LongHeadTurns.ofThisLoop().leave(this);
        context.fireChannelInactive();
    }

    /** The request's headers are whole. Returns whether they are long, since a connection keeps the buffer that they took. */
    boolean finish(HttpServerRequest request) {
        long length = 0;
        if (bytes > FREE_BYTES) {
            length = request.uri().length()
                    + request.headers().entries().stream()
                            .mapToLong(header ->
                                    header.getKey().length() + header.getValue().length())
                            .sum();
        }
        last = request;
        bytes = 0;
        return length > FREE_BYTES;
    }

    private boolean hold(long wantedBytes) {
        long more = wantedBytes - heldBytes;
        heldBytes = wantedBytes;
        return more == 0 || roomBytes.addAndGet(-more) >= 0 || more < 0;
    }
}
