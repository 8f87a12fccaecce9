package org.rouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.cli.CommandLineTest.Ran;

/** Against a building whose fan agreed at the last comparison, and has lost its memory since. */
class ResumeCommandTest {
    private final List<String> asked = new CopyOnWriteArrayList<>();

    @Test
    void theDevicesAreAskedAgainBeforeAnyIsSet(@TempDir Path folder) throws IOException {
        Path credentials = folder.resolve("credentials");
        assertThat(CommandLineTest.rouse("init", credentials).code()).isZero();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
        try {
            String address = "http://127.0.0.1:" + server.getAddress().getPort();

            Ran resume = CommandLineTest.rouse("resume", "--credentials", credentials, "--server", address);

            assertThat(asked).contains("/v1/compare").doesNotContain("/v1/resume");
            assertThat(resume.code()).isOne();
            assertThat(resume.err()).containsPattern("b1/fan +blank");
        } finally {
            server.stop(0);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        asked.add(exchange.getRequestURI().getPath());
        boolean afresh = new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("\"afresh\":true");
        byte[] body = """
                {"paused": [{"building": "b1", "epoch": 7, "by": "ann", "why": "", "since": "", "agreeing": 0, "waiting": 0, "findings": [%s]}]}
                """.formatted(afresh ? "{\"device\": \"b1/fan\", \"kind\": \"blank\"}" : "")
                .getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
