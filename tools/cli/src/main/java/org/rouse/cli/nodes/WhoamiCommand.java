package org.rouse.cli.nodes;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Token;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "whoami", description = "Say whom commands act as, with which roles, and until when.")
@SuppressWarnings("NullAway.Init")
public final class WhoamiCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Token me = cluster.client().me();
        output.result(me, me::toString);
        return Exit.FINE;
    }
}
