package org.rouse.cli.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "hand-back",
        description = "End the override of wired equipment, which is then written what is commanded.",
        footer =
                "%nThis may start a motor; 'rouse rd DEVICE' shows what would move. It exits with 1 if the override lasts.")
@SuppressWarnings("NullAway.Init")
public final class HandBackCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    /** Equipment shows ok from the order on, and override again if it then does not keep what it is written. */
    private static final Duration WRITE_AND_READ_BACK = Duration.ofSeconds(3);

    private static final long LOOK_EVERY_MS = 200;

    @Parameters(paramLabel = "DEVICE")
    private String device;

    @Option(
            names = "--old-gateway-is-off",
            description =
                    "After a move under a timed hold: the gateway that it was moved from no longer runs, so its points may take commands at once.")
    private boolean oldGatewayIsOff;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RouseClient client = why.client(cluster);
        boolean wasOverridden = client.handBack(device, oldGatewayIsOff);
        String health = wasOverridden ? settledHealth(client) : health(client);
        output.result(
                Map.of("device", device, "was_overridden", wasOverridden, "health", health),
                () -> text(wasOverridden, health));
        return wasOverridden && !health.equals("ok") ? Exit.FAILED : Exit.FINE;
    }

    private String settledHealth(RouseClient client) throws InterruptedException {
        long startNs = System.nanoTime();
        long troubledNs = startNs;
        while (true) {
            String health = health(client);
            long nowNs = System.nanoTime();
            troubledNs = health.equals("ok") ? troubledNs : nowNs;
            if (nowNs - troubledNs > WRITE_AND_READ_BACK.toNanos() || troubledNs - startNs > PATIENCE.toNanos()) {
                return health;
            }
            Thread.sleep(LOOK_EVERY_MS);
        }
    }

    private String health(RouseClient client) {
        return String.valueOf(client.read(device, null, 1).health());
    }

    private String text(boolean wasOverridden, String health) {
        if (!wasOverridden) {
            return device + (oldGatewayIsOff ? " no longer waits for an old gateway, and" : "")
                    + " is not overridden. Its health is " + health + ".";
        }
        return switch (health) {
            case "ok" -> device + " follows its commands again.";
            case "override" ->
                device
                        + " is still overridden. It may be switched to local control at its panel, or be unable to keep what is"
                        + " commanded. Compare the two with 'rouse rd " + device + "', and then try again.";
            default -> device + " now shows " + health + ". If it returns overridden, hand it back again.";
        };
    }
}
