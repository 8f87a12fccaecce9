package org.rouse.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rouse.cli.terminal.Exit;

/**
 * Run once by the launcher for each build or archive, so that the JVM can archive the classes that client commands load. They
 * talk to a server of this class's own, which knows one answer.
 */
public final class ClassArchiveRun {
    private static final String ANSWER = """
            {"outcome": "committed", "ops": [{"op": "put", "tuple": ["a", 1.5]}], "parts": [{"state": "applied"}],
             "entries": [{"tuple": [1]}], "site_version": 1, "cluster_version": 5, "coordinators": [{}],
             "buildings": [{"name": "b", "leader": "a", "alarms": [{"kind": "k", "subject": "s", "text": "t"}]}],
             "decisions": [{"outcome": "committed", "decided": "2027-01-05T00:00:00Z", "ops": [{"op": "put"}]}],
             "items": [{"line": "l"}], "rows": [{"device": "d"}], "versions": [{"version": 1}, {"version": 2, "why": ""}],
             "paused": [{"building": "b", "findings": [{"device": "d"}]}]}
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
            "history --csv",
            "rollback",
            "replace b/x",
            "pause b --why rehearsal",
            "resume --yes");

    static final Map<String, String> SITE = Map.of(
            "gateways.csv", "gateway\nb/gw\n",
            "devices.csv", "device,gateway,wake_period_s,on_demand\nb/fan,b/gw,5,yes\nb/air,b/gw,5,yes\n",
            "points.csv", """
                    device,point,role,type,min,max,initial
                    b/fan,speed,actuator,number,0,100,0
                    b/air,ppm,sensor,number,,,400
                    """,
            "rules/a.rules", """
                    rule r
                    when
                      rd b/air ("ppm", > 1000)
                    do
                      put b/fan ("speed", 80)
                    end
                    """);

    private ClassArchiveRun() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                // A site's summary counts the buildings that a status lists.
                byte[] answer = (exchange.getRequestURI().getPath().equals("/v1/site") ? "{\"changed\": true}" : ANSWER)
                        .getBytes(StandardCharsets.UTF_8);
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, answer.length);
                exchange.getResponseBody().write(answer);
            }
        });
        server.start();
        List<String> cluster = List.of(
                "--token=none",
                "--server=http://127.0.0.1:" + server.getAddress().getPort());
        Path folder = Files.createTempDirectory("rouse-rehearsal-");
        try {
            COMMANDS.forEach(command -> run(cluster, command.split(" ")));
            String site = folder.resolve("site").toString();
            String backup = folder.resolve("backup").toString();
            Files.createDirectories(Path.of(site, "rules"));
            for (Map.Entry<String, String> file : SITE.entrySet()) {
                Files.writeString(Path.of(site, file.getKey()), file.getValue());
            }
            run(List.of(), "check", site);
            run(cluster, "apply", site);
            run(cluster, "backup", backup);
            run(cluster, "restore", backup, "--yes");
        } finally {
            server.stop(0);
            delete(folder);
        }
    }

    static void delete(Path folder) throws IOException {
        try (Stream<Path> written = Files.walk(folder)) {
            for (Path path : written.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    static void run(List<String> options, String... words) {
        StringWriter said = new StringWriter();
        PrintWriter out = new PrintWriter(said);
        if (Main.run(out, out, Stream.concat(Stream.of(words), options.stream()).toArray(String[]::new)) != Exit.FINE) {
            throw new IllegalStateException("the rehearsal of " + words[0] + " failed: " + said);
        }
    }
}
