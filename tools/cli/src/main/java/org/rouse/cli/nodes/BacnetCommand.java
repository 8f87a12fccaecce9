package org.rouse.cli.nodes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import org.rouse.exporter.BacnetExporter;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.site.BacnetLink;
import org.rouse.site.UdpAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bacnet",
        description = "Show the site's points, health and alarms as a BACnet/IP device, until stopped.")
@SuppressWarnings("NullAway.Init")
public final class BacnetCommand implements Callable<Integer> {
    private static final int WRITES_AT_ONCE = 32;

    @Option(
            names = "--device",
            required = true,
            paramLabel = "NUMBER",
            description = "A device number that nothing else on the BACnet network has.")
    private int device;

    // Lets a front end hold the points that the site opens. Nobody may by default, because BACnet has no authentication
    // and an address can be forged.
    // List the front end once its network is closed to others. See journal/decisions/wired-equipment/bacnet-server.md.
    @Option(
            names = "--writer",
            paramLabel = "IP",
            description = "An address that may write to the points that have a bacnet_open_s. It may be repeated.")
    private Set<String> writers = new HashSet<>();

    @Option(names = "--building", description = "Show only this building. It may be repeated.")
    private Set<String> buildings = new HashSet<>();

    @Option(
            names = "--objects",
            paramLabel = "FILE",
            defaultValue = "bacnet-objects.csv",
            description = "Where it keeps its objects' numbers (./${DEFAULT-VALUE}).")
    private Path objects;

    @Mixin
    private BacnetOptions bacnet;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (device < 0 || device > BacnetLink.LAST_INSTANCE) {
            throw Exit.badInput("--device is not between 0 and " + BacnetLink.LAST_INSTANCE);
        }
        if (bacnet.access().own() == null) {
            throw Exit.badInput(
                    "give --bacnet-listen this machine's address on the BACnet network; whoever can reach it can read every point");
        }
        bacnet.warning().ifPresent(output::progress);
        for (String writer : writers) {
            if (UdpAddress.parse(writer)
                    .filter(address -> address.ip().equals(writer))
                    .isEmpty()) {
                throw Exit.badInput("--writer " + writer + " is not an IPv4 address without a port, such as 10.0.4.9");
            }
        }
        RouseClient client = cluster.serviceClient();
        client.status();
        try (Threads threads = new Threads(UnaryOperator.identity())) {
            Loop loop = threads.loop("bacnet");
            new BacnetExporter(
                            client,
                            new BacnetExporter.Choices(device, writers, buildings, objects),
                            bacnet.access().open(threads, loop),
                            loop,
                            threads.pool("bacnet-writes", WRITES_AT_ONCE),
                            line -> output.result(Map.of("text", line), () -> line))
                    .run();
        }
        return Exit.FINE;
    }
}
