package org.rouse.cli.site;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "out-of-service",
        description = "Keep all transactions from a device for a while, or put it back in service.",
        footer = "%nIt returns by itself when the time is up, and may then move. This is no lock-out.")
@SuppressWarnings("NullAway.Init")
public final class OutOfServiceCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DEVICE")
    private String device;

    @Option(
            names = "--for",
            required = true,
            paramLabel = "TIME",
            description = "Such as 8h or 14d, which needs --why. 0 puts it back in service.")
    private String time;

    @Option(
            names = "--leave-out",
            description = "Let rules and clients go ahead without it, as if its commands said if able.")
    private boolean leaveOut;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Duration duration = WrittenDurations.ofOption(time);
        List<String> facts = why.client(cluster).outOfService(device, duration, leaveOut);
        output.result(
                Map.of("device", device, "facts", facts),
                () -> device
                        + (duration.isZero() ? " is in service.\n" : " is out of service for " + time + ".\n")
                        + String.join("\n", facts));
        return Exit.FINE;
    }
}
