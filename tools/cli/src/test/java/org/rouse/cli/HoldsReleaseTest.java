package org.rouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.cli.CommandLineTest.Ran;

/** Against a building whose fan is out of service, and is left out of whatever commits. */
class HoldsReleaseTest {
    private static final String HOLDS = """
            {"rows": [{"device": "b1/fan", "point": "speed", "value": 0, "priority": "manual", "owner": "client:ann", "in_force": true}],
             "more": false, "missing": []}
            """;
    private static final String LEFT_OUT = """
            {"outcome": "committed", "key": "k", "building": "b1",
             "ops": [{"op": "release", "bag": "b1/fan", "tuple": ["speed"], "left_out": "out-of-service"}],
             "parts": [{"device": "b1/fan", "state": "left-out"}]}
            """;

    @Test
    void aReleaseThatIsLeftOutHasEndedNoHold(@TempDir Path folder) throws IOException {
        Path credentials = folder.resolve("credentials");
        assertThat(CommandLineTest.rouse("init", credentials).code()).isZero();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            byte[] body = (exchange.getRequestMethod().equals("GET") ? HOLDS : LEFT_OUT).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            String address = "http://127.0.0.1:" + server.getAddress().getPort();
            Ran release = CommandLineTest.rouse(
                    "holds", "--release", "client:ann", "--credentials", credentials, "--server", address);

            assertThat(release.out()).contains("Released 0 of the 1");
            assertThat(release.code()).isOne();
        } finally {
            server.stop(0);
        }
    }
}
