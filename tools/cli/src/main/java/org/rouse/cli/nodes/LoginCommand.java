package org.rouse.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import org.rouse.client.SignInStart;
import org.rouse.client.Token;
import org.rouse.network.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "login",
        description = "Sign in through a browser. Later commands then act as you.",
        footer = "%nThe session is kept in the credentials folder, and is used in place of the token there.")
@SuppressWarnings("NullAway.Init")
public final class LoginCommand implements Callable<Integer> {
    private static final int PATIENCE_MINUTES = 10;

    @Option(
            names = "--port",
            defaultValue = "7499",
            description =
                    "The browser comes back to http://127.0.0.1:PORT/, which the provider must know (${DEFAULT-VALUE}).")
    private int port;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RouseClient client = cluster.clientWith("none");
        BlockingQueue<String> responses = new LinkedBlockingQueue<>(1);
        try (RedirectListener listener = new RedirectListener(port, target -> offer(target, responses))) {
            URI redirect = listener.address();
            SignInStart start = client.startSignIn(redirect);
            output.progress(
                    "Open this in a browser. If that is on another machine, paste here the address at which it ends.");
            output.progress(start.url().toString());
            readPasted(responses);
            String response = responses.poll(PATIENCE_MINUTES, TimeUnit.MINUTES);
            if (response == null) {
                throw Exit.failed("nobody signed in within " + PATIENCE_MINUTES + " minutes; run this again");
            }
            Token session = client.finishSignIn(redirect, start, response);
            Credentials.writeSession(cluster.folder(), Objects.requireNonNull(session.secret()));
            if (System.getenv("ROUSE_TOKEN") != null) {
                output.progress("Commands use ROUSE_TOKEN in place of this session until you unset it.");
            }
            output.result(session.withoutSecret(), () -> "Signed in as " + session + ".");
            return Exit.FINE;
        }
    }

    private static void readPasted(BlockingQueue<String> responses) {
        Thread reader = new Thread(
                () -> new BufferedReader(new InputStreamReader(System.in, UTF_8))
                        .lines()
                        .forEach(line -> offer(line, responses)),
                "pasted");
        reader.setDaemon(true);
        reader.start();
    }

    private static void offer(String address, BlockingQueue<String> responses) {
        if (address.contains("state=")) {
            responses.offer(address.strip());
        }
    }
}
