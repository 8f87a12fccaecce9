package org.rouse.cli.recovery;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Maintenance;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "pause",
        description = "Start a new epoch in a halted building. None of its rules fires until 'rouse resume'.")
@SuppressWarnings("NullAway.Init")
public final class PauseCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BUILDING")
    private String building;

    @Option(names = "--why", required = true, paramLabel = "TEXT", description = "Shown in its alarm.")
    private String why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Maintenance maintenance = cluster.client().maintenance();
        maintenance.pause(building, why);
        output.progress("Paused " + building + "; asking its devices...");
        Comparisons.show(Comparisons.await(maintenance, building, true, output), output);
        return Exit.FINE;
    }
}
