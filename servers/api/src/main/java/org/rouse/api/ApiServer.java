package org.rouse.api;

import io.netty.util.NetUtil;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.rouse.coordinator.Coordinator;
import org.rouse.network.NodeCredentials;

/** A coordinator's HTTP API. There is no way to make it speak plain HTTP beyond loopback. */
public final class ApiServer implements AutoCloseable {
    public static final int DEFAULT_PORT = 7400;

    private static final int IDLE_S = 120;
    private static final int BACKLOG = 4_096;
    private static final int REQUEST_LINE_BYTES = 16 << 10;
    private static final int HEADER_BYTES = 32 << 10;

    private final Vertx vertx;
    private final InetSocketAddress address;
    private final boolean tls;

    private ApiServer(Vertx vertx, InetSocketAddress address, boolean tls) {
        this.vertx = vertx;
        this.address = address;
        this.tls = tls;
    }

    /** Port 0 takes any free one. */
    public static ApiServer start(Coordinator coordinator, InetSocketAddress address, NodeCredentials credentials)
            throws IOException {
        return start(coordinator, address, credentials, false, ApiLimits.DEFAULT);
    }

    public static ApiServer start(
            Coordinator coordinator,
            InetSocketAddress address,
            NodeCredentials credentials,
            boolean tlsOnLoopback,
            ApiLimits limits)
            throws IOException {
        if (address.isUnresolved()) {
            throw new IOException("cannot serve the API on " + address.getHostString() + ": there is no such host");
        }
        boolean tls = needsTls(address) || tlsOnLoopback;
        HttpServerOptions options = options();
        String host = address.getAddress().getHostAddress();
        SocketAddress shared = address.getPort() == 0
                ? SocketAddress.sharedRandomPort(1, host)
                : SocketAddress.inetSocketAddress(address.getPort(), host);
        if (tls) {
            options.setSsl(true)
                    .setUseAlpn(false)
                    .setEnabledSecureTransportProtocols(Set.of("TLSv1.2", "TLSv1.3"))
                    .setKeyCertOptions(KeyCertOptions.wrap(credentials.keyManagers()));
        }
        Routes routes = new Routes(coordinator, limits, credentials.folder().resolve(SignInSettings.FILE));
        int threads = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
        ConnectionLimit connections = new ConnectionLimit(limits.connections());
        Vertx vertx = Vertx.builder()
                .withTransport(connections)
                .with(new VertxOptions()
                        .setEventLoopPoolSize(threads)
                        .setUseDaemonThread(true)
                        .setFileSystemOptions(new FileSystemOptions()
                                .setFileCachingEnabled(false)
                                .setClassPathResolvingEnabled(false)))
                .build();
        vertx.setPeriodic(ResponseRoom.SWEEP_EVERY_MS, timer -> routes.sweep());
        AtomicInteger port = new AtomicInteger();
        try {
            await(vertx.deployVerticle(
                    () -> context -> vertx.createHttpServer(options)
                            .connectionHandler(connection -> connection.exceptionHandler(resetByClient -> {}))
                            .exceptionHandler(strangerOrBrokenHandshake -> {})
                            .requestHandler(routes.router(vertx, connections))
                            .listen(shared)
                            .onSuccess(server -> port.set(server.actualPort())),
                    new DeploymentOptions().setInstances(threads)));
        } catch (IOException failure) {
            vertx.close();
            throw new IOException("cannot serve the API on " + address + ": " + failure.getMessage(), failure);
        }
        return new ApiServer(vertx, new InetSocketAddress(address.getAddress(), port.get()), tls);
    }

    public InetSocketAddress address() {
        return address;
    }

    public URI url() {
        return urlAs(address.getHostString());
    }

    /** Where others find it: under this name, if it listens on every address. */
    public URI urlAs(String publicHost) {
        String host = address.getAddress().isAnyLocalAddress() ? publicHost : address.getHostString();
        // The constructor that takes a host refuses a container's name with an underscore, which nodes can use.
        return URI.create((tls ? "https://" : "http://") + NetUtil.toSocketAddressString(host, address.getPort()));
    }

    @Override
    public void close() throws IOException {
        await(vertx.close());
    }

    static boolean needsTls(InetSocketAddress address) {
        return !address.getAddress().isLoopbackAddress();
    }

    /** The handler for compressed web sockets stays, though unused: it is what cuts off a client that asks far ahead of its reading. */
    private static HttpServerOptions options() {
        return new HttpServerOptions()
                .setAcceptBacklog(BACKLOG)
                .setIdleTimeout(IDLE_S)
                .setHttp2ClearTextEnabled(false)
                .setMaxInitialLineLength(REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HEADER_BYTES);
    }

    private static void await(Future<?> work) throws IOException {
        try {
            work.toCompletionStage().toCompletableFuture().get(1, TimeUnit.MINUTES);
        } catch (ExecutionException failure) {
            Throwable cause = failure.getCause();
            throw new IOException(cause == null ? null : cause.getMessage(), failure);
        } catch (TimeoutException late) {
            throw new IOException("it took more than a minute", late);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new IOException("it was interrupted", interrupted);
        }
    }
}
