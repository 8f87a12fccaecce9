package org.rouse.cli.nodes;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RejectedException;
import org.rouse.network.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "logout", description = "End the session that 'rouse login' began.")
@SuppressWarnings("NullAway.Init")
public final class LogoutCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Mixin
    private WhyOption why;

    @Override
    public Integer call() throws IOException {
        String session = Credentials.readSession(cluster.folder());
        if (session == null) {
            throw Exit.badInput("nobody is signed in with the folder " + cluster.folder());
        }
        // Even if the cluster cannot be told, the next person at this machine must not have the session.
        Credentials.deleteSession(cluster.folder());
        try {
            why.givenTo(cluster.clientWith(session)).signOut();
        } catch (RejectedException refusal) {
            if (refusal.status() != HttpURLConnection.HTTP_UNAUTHORIZED) {
                throw refusal;
            }
        }
        String rest = Credentials.hasToken(cluster.folder())
                ? " Commands now use the token in " + cluster.folder() + "; remove it if others use this machine."
                : "";
        output.result(Map.of("signed_out", true), () -> "Signed out." + rest);
        return Exit.FINE;
    }
}
