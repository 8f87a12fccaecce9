package org.rouse.cli.site;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.rouse.bacnet.client.Discovery;
import org.rouse.bacnet.client.ListedController;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.cli.nodes.BacnetOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.importer.ControllerRows;
import org.rouse.importer.SiteDraft;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "discover",
        description = "List BACnet/IP controllers and their objects as a site's tables. It only reads.")
@SuppressWarnings("NullAway.Init")
public final class DiscoverCommand implements Callable<Integer> {
    private static final int LONGEST_WAIT_S = 600;

    @Parameters(
            paramLabel = "IP[:PORT]",
            converter = BacnetOptions.Address.class,
            description = "Controllers to ask directly.")
    private List<UdpAddress> hosts = new ArrayList<>();

    @Option(
            names = "--seconds",
            defaultValue = "3",
            description = "How long controllers have to say that they are there (${DEFAULT-VALUE}).")
    private int seconds;

    @Mixin
    private BacnetOptions bacnet;

    @Mixin
    private DraftOptions options;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        bacnet.warning().ifPresent(output::progress);
        if (hosts.isEmpty() && bacnet.access().broadcasts().equals(BacnetNode.Broadcasts.NONE)) {
            throw Exit.badInput("say where to look: give controllers' addresses, --bacnet-broadcast or --bacnet-bbmd");
        }
        if (seconds < 1 || seconds > LONGEST_WAIT_S) {
            throw Exit.badInput("--seconds is not between 1 and " + LONGEST_WAIT_S);
        }
        SiteDraft draft = options.begin();
        Discovery.Found found;
        try (Threads threads = new Threads(UnaryOperator.identity())) {
            Loop loop = threads.loop("discovery");
            found = Discovery.run(
                            bacnet.access().open(threads, loop),
                            loop,
                            Threads.freshRandom(),
                            hosts,
                            seconds * 1_000_000L)
                    .join();
        }
        for (ListedController controller : found.controllers()) {
            output.progress("Controller " + controller.device() + " at " + controller.address() + " has "
                    + Terminal.count(controller.objects().size(), "point") + ".");
            ControllerRows.add(controller, draft);
        }
        found.gaps().forEach(output::progress);
        if (draft.pointCount() == 0) {
            throw Exit.failed("no controller with points answered; check the addresses and the firewall");
        }
        options.finish(draft, output);
        return found.gaps().isEmpty() ? Exit.FINE : Exit.FAILED;
    }
}
