package org.rouse.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.Consumer;
import org.rouse.cli.terminal.Exit;

/** Where a browser comes back to after a sign-in. It is a class of its own so that a runtime without {@code jdk.httpserver} can run every other command. */
final class RedirectListener implements AutoCloseable {
    private static final String LOOPBACK = "127.0.0.1";

    private final HttpServer server;

    RedirectListener(int port, Consumer<String> onTarget) throws IOException {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getAllByName(LOOPBACK)[0], port), 0);
        } catch (BindException taken) {
            throw Exit.badInput("port " + port + " is in use; end the other 'rouse login', or give --port");
        }
        server.createContext("/", exchange -> {
            byte[] page = "Go back to the terminal. You may close this page.\n".getBytes(UTF_8);
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
                exchange.sendResponseHeaders(200, page.length);
                exchange.getResponseBody().write(page);
            }
            onTarget.accept(exchange.getRequestURI().toString());
        });
        server.start();
    }

    URI address() {
        return URI.create("http://" + LOOPBACK + ":" + server.getAddress().getPort() + "/");
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
