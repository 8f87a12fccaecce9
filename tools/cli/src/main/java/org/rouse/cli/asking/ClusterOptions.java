package org.rouse.cli.asking;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.api.ApiServer;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.RouseClient;
import org.rouse.client.Urls;
import org.rouse.network.Credentials;
import picocli.CommandLine.Option;

/** How a command finds the cluster: by its flags, then the environment, then the credentials folder. */
@SuppressWarnings("NullAway.Init")
public final class ClusterOptions {
    @Option(
            names = "--server",
            paramLabel = "URL",
            defaultValue = "${env:ROUSE_SERVER}",
            order = 900,
            description =
                    "Coordinators, with commas between. Else ROUSE_SERVER, the credentials folder or this machine.")
    private @Nullable String servers;

    @Option(
            names = "--token",
            order = 901,
            description = "Else ROUSE_TOKEN or the credentials folder, which other users of this machine cannot see.")
    private @Nullable String token;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            defaultValue = "${env:ROUSE_CREDENTIALS:-credentials}",
            order = 902,
            description = "What 'rouse init' made, or its client folder. Else ROUSE_CREDENTIALS or ./credentials.")
    private Path credentials;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            defaultValue = "3",
            order = 903,
            description = "How long to keep asking, beyond a transaction's deadline (${DEFAULT-VALUE}).")
    private int patienceS;

    private volatile @Nullable RouseClient lastClient;

    /** Null unless the command has asked the cluster. */
    public @Nullable RouseClient lastClient() {
        return lastClient;
    }

    public Path credentials() {
        return credentials;
    }

    /** The client's own folder. */
    public Path folder() {
        Path inner = Credentials.clientFolder(credentials);
        return Files.isDirectory(inner) ? inner : credentials;
    }

    public RouseClient client() throws IOException {
        RouseClient client = clientWith(token(folder(), true));
        lastClient = client;
        return client;
    }

    /** For a program that runs unattended, which must not stop when somebody's session ends. */
    public RouseClient serviceClient() throws IOException {
        return clientWith(token(folder(), false));
    }

    public RouseClient clientWith(String secret) throws IOException {
        Path folder = folder();
        Path authority = Credentials.authorityCertificate(folder);
        return new RouseClient(servers(folder), secret, Files.exists(authority) ? authority : null)
                .withPatience(Duration.ofSeconds(patienceS));
    }

    private List<URI> servers(Path folder) throws IOException {
        Path listed = Credentials.servers(folder);
        String text = servers;
        if (text == null) {
            text = Files.exists(listed) ? Files.readString(listed) : "http://127.0.0.1:" + ApiServer.DEFAULT_PORT;
        }
        return Arrays.stream(text.split("[,\\s]+"))
                .filter(server -> !server.isEmpty())
                .map(Urls::parse)
                .toList();
    }

    private String token(Path folder, boolean mayBeSession) throws IOException {
        String given = token == null ? System.getenv("ROUSE_TOKEN") : token;
        if (given != null) {
            return given;
        }
        if (!Files.isDirectory(folder)) {
            throw Exit.badInput("there is no token. Name the folder that 'rouse init' or 'rouse demo' made, with"
                    + " --credentials or ROUSE_CREDENTIALS, or set ROUSE_TOKEN, or run 'rouse login'");
        }
        String session = mayBeSession ? Credentials.readSession(folder) : null;
        return session != null ? session : Credentials.readToken(folder);
    }
}
