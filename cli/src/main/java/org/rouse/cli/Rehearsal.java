package org.rouse.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Run once by the launcher for each build or archive, so that the JVM can archive the classes that client commands load. They
 * talk to a server of this class's own, which knows one answer.
 */
public final class Rehearsal {
    private static final String ANSWER = """
            {"outcome": "committed", "ops": [{"op": "put", "tuple": ["a", 1.5]}], "parts": [{"state": "applied"}],
             "entries": [{"tuple": [1]}], "site_version": 1, "coordinators": [{}],
             "buildings": [{"name": "b", "leader": "a", "alarms": [{"kind": "k", "subject": "s", "text": "t"}]}],
             "decisions": [{"outcome": "committed", "decided": "2027-01-05T00:00:00Z", "ops": [{"op": "put"}]}],
             "items": [{"line": "l"}], "rows": [{"device": "d"}]}
            """;

    private static final List<String> COMMANDS = List.of(
            "--help",
            "status",
            "status --json",
            "rd b/x",
            "put b/x (1)",
            "put b/x (1) --json",
            "alarms",
            "why b/x",
            "batteries",
            "history",
            "history --csv");

    private Rehearsal() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(ANSWER.getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
        String cluster =
                " --token none --server http://127.0.0.1:" + server.getAddress().getPort();
        PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
        try {
            for (String command : COMMANDS) {
                Main.run(nowhere, nowhere, (command + cluster).split(" "));
            }
        } finally {
            server.stop(0);
        }
    }
}
