package org.rouse.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection: shaking hands, then open, then closed. It opens only when the certificate names a node that its
 * owner admits, and nothing is read or written before that. Each end speaks at least once a second, so a silent
 * connection is a dead one.
 */
final class Connection extends ByteToMessageDecoder {
    private static final long SIGN_OF_LIFE_MS = 1_000;
    private static final long SILENCE_MS = 5_000;

    private final TlsTransport transport;
    private final Owner owner;
    private final long serial;
    private @Nullable RemoteNode peer;
    private int largestBytes;
    private long heardNs;

    Connection(TlsTransport transport, long serial, Owner owner) {
        this.transport = transport;
        this.serial = serial;
        this.owner = owner;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                open(context);
            } else {
                exceptionCaught(context, handshake.cause());
            }
        } else {
            super.userEventTriggered(context, event);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        heardNs = System.nanoTime();
        RemoteNode from = peer;
        if (from == null || AcceptedCertificates.isShownOut(context.channel())) {
            in.skipBytes(in.readableBytes());
        } else {
            StreamFrames.read(in, largestBytes, (mailbox, message) -> from.received(serial, mailbox, message));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        peer = null;
        // Netty's own message for this quotes what was sent, which may be a token meant for the API's port.
        boolean plain = cause instanceof NotSslRecordException || cause.getCause() instanceof NotSslRecordException;
        transport.broken(context.channel().remoteAddress(), plain ? new IOException("it does not speak TLS") : cause);
        // Closed beneath TLS, whose goodbye would wait for an end that may be gone.
        ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
        var unused = tls == null ? context.close() : tls.close();
    }

    private void open(ChannelHandlerContext context) throws IOException {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        X509Certificate certificate =
                (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
        Identity identity = Identity.of(certificate);

        transport.acceptedCertificates().admit(identity.name(), certificate, context.channel());
        largestBytes = identity.kind().largestMessageBytes;
        heardNs = System.nanoTime();
        keepAlive(context);
        peer = owner.admit(identity, context.channel());
    }

    /** On the date's round seconds, so that one wake at each end serves all of a node's connections. */
    private void keepAlive(ChannelHandlerContext context) {
        Runnable look = () -> {
            if (!context.channel().isActive()) {
                return;
            }
            if (System.nanoTime() - heardNs > TimeUnit.MILLISECONDS.toNanos(SILENCE_MS)) {
                exceptionCaught(context, new IOException("silent for " + SILENCE_MS + " ms"));
                return;
            }
            if (context.channel().isWritable()) {
                var unused = context.writeAndFlush(StreamFrames.signOfLife());
            }
            keepAlive(context);
        };
        long delayMs = SIGN_OF_LIFE_MS - Math.floorMod(System.currentTimeMillis(), SIGN_OF_LIFE_MS);
        var unused = context.executor().schedule(look, delayMs, TimeUnit.MILLISECONDS);
    }

    /** Whoever dialled or accepted. */
    interface Owner {
        /** Throws {@link IllegalArgumentException} to turn the node away. */
        RemoteNode admit(Identity identity, Channel channel);
    }
}
