package org.rouse.cli.recovery;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "compare", description = "Ask the devices of paused buildings whether they hold what the store says.")
@SuppressWarnings("NullAway.Init")
public final class CompareCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "BUILDING", description = "Else all that are paused.")
    private @Nullable String building;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Comparisons.show(Comparisons.await(cluster.client().maintenance(), building, true, output), output);
        return Exit.FINE;
    }
}
