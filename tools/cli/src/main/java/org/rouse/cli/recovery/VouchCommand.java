package org.rouse.cli.recovery;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        description =
                "Let a site's only coordinator serve a building though neither its line nor a gateway can vouch for its disk, or one has seen later commits.",
        footer =
                "%nIf the disk is a copy from before the building was moved away, what it commits is lost when the line returns.%nIf a witness has seen later commits, those are lost, and the building is paused in a new epoch: check the bags, and resume it.")
@SuppressWarnings("NullAway.Init")
public final class VouchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BUILDING")
    private String building;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        boolean isPaused = why.client(cluster).vouchFor(building);
        output.result(
                Map.of("name", building, "paused", isPaused),
                () -> isPaused
                        ? "The audit has your word for the disk. " + building
                                + " is paused, so no rule runs there, not even a safety rule."
                                + " Check its bags, and then run: rouse resume " + building
                        : building + " is served, and the audit has your word for its disk.");
        return Exit.FINE;
    }
}
