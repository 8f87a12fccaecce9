package org.rouse.cli.nodes;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.gateway.Protocol;
import org.rouse.node.Addresses;
import org.rouse.node.ClusterFile;
import org.rouse.node.ClusterWatch;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gateway", description = "Run one gateway, or several.")
@SuppressWarnings("NullAway.Init")
public final class GatewayCommand implements Callable<Integer> {
    private static final String ANY_CELL = "";

    @Option(
            names = "--credentials",
            required = true,
            arity = "1..*",
            paramLabel = "DIR",
            description = "A folder under credentials/gateways for each gateway to run.")
    private List<Path> credentials;

    @Option(
            names = "--cluster",
            required = true,
            paramLabel = "FILE",
            description = "A table of coordinator,address. It is read again while the node runs.")
    private Path cluster;

    @Option(
            names = "--radio",
            paramLabel = "[CELL=]HOST:PORT",
            defaultValue = GatewayShell.DEFAULT_RADIO,
            description = "Where a cell's radio is, or every other cell's (${DEFAULT-VALUE}). It may be repeated.")
    private List<String> radios;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            defaultValue = "data",
            description =
                    "Where it keeps its highest epochs, and the state of any wired equipment (./${DEFAULT-VALUE}).")
    private Path data;

    @Mixin
    private BacnetOptions bacnet;

    @Mixin
    private DeviceBrokerOptions broker;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        bacnet.warning().ifPresent(output::progress);
        ClusterFile file = ClusterFile.read(cluster);
        GatewayShell shell = GatewayShell.start(
                new GatewayShell.Settings(
                        credentials,
                        file.addresses(),
                        radios(),
                        Protocol.WAKE_AWARE,
                        data,
                        bacnet.access(),
                        broker.settings()),
                new Threads(UnaryOperator.identity()));
        output.result(Map.of("gateways", shell.names()), () -> "running " + String.join(", ", shell.names()));
        ClusterWatch.follow(cluster, file, newer -> shell.setCoordinators(newer.addresses()));
        return Exit.FINE;
    }

    private Function<String, InetSocketAddress> radios() {
        Map<String, InetSocketAddress> byCell = new HashMap<>();
        for (String radio : radios) {
            int equals = radio.lastIndexOf('=');
            byCell.put(
                    equals < 0 ? ANY_CELL : radio.substring(0, equals), Addresses.parse(radio.substring(equals + 1)));
        }
        return cell -> {
            InetSocketAddress address = byCell.getOrDefault(cell, byCell.get(ANY_CELL));
            if (address == null) {
                throw Exit.badInput("the cell " + cell + " has no radio; add --radio " + cell + "=HOST:PORT");
            }
            return address;
        };
    }
}
