package org.rouse.network;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;

/** TLS 1.3 in which both ends show a certificate of this cluster's authority, and no other authority counts. */
final class Tls {
    private static final long HANDSHAKE_TIMEOUT_MS = 10_000;

    private final SslContext context;

    private Tls(SslContextBuilder builder, NodeCredentials credentials) throws SSLException {
        context = builder.trustManager(credentials.authority())
                .protocols("TLSv1.3")
                .build();
    }

    static Tls listening(NodeCredentials credentials) throws SSLException {
        return new Tls(
                SslContextBuilder.forServer(credentials.key(), credentials.certificate())
                        .clientAuth(ClientAuth.REQUIRE),
                credentials);
    }

    /** The host's name is not checked, because {@link Connection} checks the node's, and addresses may change. */
    static Tls dialling(NodeCredentials credentials) throws SSLException {
        return new Tls(
                SslContextBuilder.forClient()
                        .keyManager(credentials.key(), credentials.certificate())
                        .endpointIdentificationAlgorithm(null),
                credentials);
    }

    SslHandler handler(Channel channel, Executor handshakes) {
        SslHandler handler = context.newHandler(channel.alloc(), handshakes);
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
        return handler;
    }
}
