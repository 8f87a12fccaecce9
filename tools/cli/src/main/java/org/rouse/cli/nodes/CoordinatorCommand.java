package org.rouse.cli.nodes;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.api.ApiServer;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.network.NodeCredentials;
import org.rouse.node.Addresses;
import org.rouse.node.ClusterFile;
import org.rouse.node.ClusterWatch;
import org.rouse.node.CoordinatorShell;
import org.rouse.node.Threads;
import org.rouse.site.Place;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "coordinator",
        description = "Run one coordinator, with the HTTP API.",
        footer = "%nSIGTERM or Ctrl-C hands its leaderships over, and then stops it.")
@SuppressWarnings("NullAway.Init")
public final class CoordinatorCommand implements Callable<Integer> {
    // Members that are merely slow to start must have their chance before anything is given up.
    private static final long BEFORE_FORCING_MS = 15_000;

    @Option(
            names = "--credentials",
            required = true,
            paramLabel = "DIR",
            description = "Its own folder from 'rouse init', such as credentials/coordinator-1.")
    private Path credentials;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where it keeps its log.")
    private Path data;

    @Option(
            names = "--cluster",
            required = true,
            paramLabel = "FILE",
            description =
                    "A table of coordinator,address and optionally site,room. It is read again while the node runs.")
    private Path cluster;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description =
                    "Members of each shard when the cluster is founded, the same on every node: 5, 3, or 1 for a lone node. The default is 5, or 3 if fewer coordinators are listed without a site.")
    private @Nullable Integer replicas;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where other nodes connect, if not on its address in the cluster file.")
    private @Nullable String listen;

    @Option(
            names = "--api",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:" + ApiServer.DEFAULT_PORT,
            description = "Where clients connect (${DEFAULT-VALUE}). Beyond loopback it speaks only TLS.")
    private String api;

    // Gains a shard that serves again after its majority is lost for good; the time gained was not measured. It is off
    // because it loses the commits that only those members had. Turn it on for one start, when they cannot be replaced
    // and are not serving behind a partition. See
    // journal/mended-bugs/backups-and-recovery/force-wipes-healthy-shard.md.
    @Option(
            names = "--force-recovery",
            description =
                    "Let shards that still wait for lost members after 15 s go on from the newest log that is left."
                            + " Whatever only those members had is lost.")
    private boolean forceRecovery;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String name = NodeCredentials.load(credentials).identity().name();
        ClusterFile file = ClusterFile.read(cluster);
        InetSocketAddress listed = file.addresses().get(name);
        if (listed == null) {
            throw Exit.badInput(credentials + " is for " + name + ", which " + cluster + " does not list");
        }
        InetSocketAddress own = listen == null ? Addresses.lookUp(listed) : Addresses.parse(listen);
        if (own.isUnresolved()) {
            throw Exit.badInput("this coordinator's own host " + own.getHostString()
                    + " cannot be found; give its address with --listen");
        }
        CoordinatorShell shell = CoordinatorShell.start(
                new CoordinatorShell.Settings(
                        credentials,
                        data,
                        file.addresses(),
                        file.places(),
                        replicas != null ? replicas : defaultReplicas(file),
                        own,
                        Addresses.parse(api),
                        CoordinatorShell.Rigging.NONE),
                new Threads(UnaryOperator.identity()),
                // ROUSE_STOP_ON_ERROR makes an internal error stop the node, so that a check cannot miss it. The gain
                // was not measured. It is off because one bad input would then stop each leader in turn. Turn it on in
                // tests only. See journal/mended-bugs/replication-and-overload/one-error-stops-every-leader.md.
                System.getenv("ROUSE_STOP_ON_ERROR") == null ? CoordinatorShell.inService() : CoordinatorShell::halt);
        shell.handOverAtExit();
        output.result(
                Map.of("node", name, "api", shell.api().toString()), () -> name + " serves the API on " + shell.api());
        if (forceRecovery) {
            Thread.sleep(BEFORE_FORCING_MS);
            List<String> forced = shell.node().forceRecovery().join();
            output.progress(forced.isEmpty() ? "no group was forced" : "forced " + String.join(", ", forced));
        }
        ClusterWatch.follow(cluster, file, newer -> {
            shell.transport().setCoordinators(newer.addresses());
            shell.node().setPlaces(newer.places());
        });
        return Exit.FINE;
    }

    /** A lone node is founded only if that is asked for. One that has its cluster ignores the number. */
    private int defaultReplicas(ClusterFile listed) throws IOException {
        if (listed.addresses().size() < 3 && Files.isDirectory(data)) {
            try (Stream<Path> files = Files.list(data)) {
                if (files.map(file -> String.valueOf(file.getFileName())).anyMatch(CoordinatorNode::showsCluster)) {
                    return 1;
                }
            }
        }
        return listed.places().values().stream()
                                .filter(place -> place.site().equals(Place.DATA_CENTRES))
                                .count()
                        >= 5
                ? 5
                : 3;
    }
}
