package org.rouse.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one connection has sent of a request whose headers are unfinished. Those are kept before anything says whose they are, and
 * thousands of long ones would fill the heap. Short ones are free, so a {@code safety} client's always get through.
 */
final class HeadMeter extends ChannelInboundHandlerAdapter {
    private static final int FREE_BYTES = 4 << 10;

    private final AtomicLong roomBytes;
    private @Nullable HttpServerRequest last;
    private long bytes;
    private long heldBytes;

    /** @param roomBytes what is left for all connections together */
    HeadMeter(AtomicLong roomBytes) {
        this.roomBytes = roomBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if ((last == null || last.isEnded()) && message instanceof ByteBuf read) {
            bytes += read.readableBytes();
        }
        context.fireChannelRead(message);
        if (!hold(Math.max(0, bytes - FREE_BYTES))) {
            var unused = context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        hold(0);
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
