package org.rouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.cli.CommandLineTest.Ran;

/** Against a coordinator of 0.4.0, which refuses neither a new unit nor a looser interlock. */
class EditsDuringAnUpgradeTest {
    private static final Map<String, String> FILES = Map.of(
            "gateways.csv", "gateway\nh/gw\n",
            "devices.csv",
                    "device,gateway,wake_period_s,on_demand\nh/smoke,h/gw,1,yes\nh/pump,h/gw,1,yes\nh/valve,h/gw,1,yes\n",
            "points.csv",
                    "device,point,role,type,initial\nh/smoke,v,sensor,number,0\nh/pump,v,actuator,number,0\nh/valve,v,actuator,number,0\n",
            "rules/a.rules", """
            rule fire; priority safety; when; rd h/smoke ("v", 1); do; alarm "fire"; end
            never dry; h/pump ("v", > 0); h/valve ("v", 0); end
            """);

    private final List<String> changes = new CopyOnWriteArrayList<>();

    @Test
    void nothingIsEdited(@TempDir Path folder) throws IOException {
        Files.createDirectory(folder.resolve("rules"));
        for (Map.Entry<String, String> file : FILES.entrySet()) {
            Files.writeString(folder.resolve(file.getKey()), file.getValue());
        }

        assertThat(rouse("apply", folder.toString()).err()).contains("upgrade it first");
        assertThat(rouse("replace", "h/smoke").err()).contains("upgrade it first");
        assertThat(changes).isEmpty();
    }

    private Ran rouse(String... words) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
        try {
            String address = "http://127.0.0.1:" + server.getAddress().getPort();
            return CommandLineTest.rouse(
                    Stream.concat(Stream.of(words), Stream.of("--token", "secret", "--server", address))
                            .toArray());
        } finally {
            server.stop(0);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {

        if (!exchange.getRequestMethod().equals("GET")) {
            changes.add(exchange.getRequestURI().getPath());
        }
        String json = exchange.getRequestURI().getPath().equals("/v1/status")
                ? "{\"site_version\": 1, \"cluster_version\": 4, \"coordinators\": [], \"buildings\": []}"
                : "{\"unit\": 1}";
        byte[] body = json.getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
