package org.rouse.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.api.ApiServer;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.coordinator.NodeListener;
import org.rouse.coordinator.NodeResources;
import org.rouse.coordinator.NodeSettings;
import org.rouse.messages.Release;
import org.rouse.network.Identity;
import org.rouse.network.NodeCredentials;
import org.rouse.network.Reactor;
import org.rouse.network.ThreadLoop;
import org.rouse.network.TlsTransport;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.mesh.Mesh;
import org.rouse.replication.LogSizes;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.disk.file.FileDisk;
import org.rouse.shard.warmup.WarmUp;
import org.rouse.site.Place;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator on real threads, sockets and files, with its HTTP API. */
public record CoordinatorShell(CoordinatorNode node, TlsTransport transport, URI api) {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorShell.class);
    private static final CompletableFuture<CoordinatorNode> FIRST_NODE = new CompletableFuture<>();
    // Saves up to four processor-seconds at each start. It is off because a cold node's first building would stall at
    // the
    // peak. Turn it on for tests that start many nodes for a tiny site. See journal/decisions/testing/ci-time.md.
    private static final boolean SKIPS_WARM_UP = Boolean.getBoolean("rouse.skip-warm-up");
    /** It runs once in a process, however often it is begun. */
    private static final FutureTask<?> WARM_UP = new FutureTask<>(CoordinatorShell::warmUp, null);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
    private static final int MOST_LOOKS_FOR_REJOINING = 200;

    private static final int MOST_LOOPS = 8;
    // Waking threads and syncing would be a third of what a busy node does, and this is little beside the radio.
    private static final Duration NAP = Duration.ofNanos(700_000);
    // Long enough for a request that is passing through this node to finish its round on the radio.
    private static final long LAST_ANSWERS_MS = 500;

    /** {@code listen} is where the other nodes reach it. */
    public record Settings(
            Path credentials,
            Path data,
            Map<String, InetSocketAddress> coordinators,
            Map<String, Place> places,
            int replicas,
            InetSocketAddress listen,
            InetSocketAddress api,
            Rigging rigging) {}

    /** What a test bench puts between a node and its network and disk. */
    public interface Rigging {
        Rigging NONE = new Rigging() {};

        default Transport around(TlsTransport transport) {
            return transport;
        }

        default Disk around(Disk disk) {
            return disk;
        }
    }

    public static CoordinatorShell start(Settings settings, Threads threads, NodeListener listener) throws IOException {
        NodeCredentials credentials = NodeCredentials.load(settings.credentials());
        List<String> founders = founders(settings.coordinators().keySet(), settings.replicas());
        NodeSettings own = new NodeSettings(
                founders,
                settings.replicas(),
                credentials.firstTokenHash(),
                LogSizes.DEFAULT,
                Release.CURRENT,
                settings.coordinators().containsKey(founders.get(0)),
                settings.places());
        Reactor reactor = Reactor.start("reactor", Math.min(MOST_LOOPS, Threads.cores()), NAP);
        ThreadLoop prompt = reactor.promptLoop();
        Loop standIn = threads.adopt(prompt);
        FileDisk disk = new FileDisk(settings.data(), prompt::inCompany, task -> Threads.vital("disk", task));
        boolean hasData = disk.list().stream().anyMatch(CoordinatorNode::showsCluster);
        FolderOwner.claim(settings.data(), credentials.identity().name(), hasData);
        Threads.daemon("warm-up", hasData ? CoordinatorShell::warmUpOnceRejoined : WARM_UP)
                .start();
        TlsTransport transport = threads.network(standIn, Math.max(1, Math.min(4, Threads.cores() / 2)))
                .coordinator(credentials, settings.listen(), settings.coordinators());
        Transport mesh = Mesh.over(
                settings.rigging().around(transport),
                standIn,
                Threads.freshRandom().nextInt());
        List<Loop> loops = IntStream.range(0, Math.max(2, Math.min(MOST_LOOPS, Threads.cores())))
                .mapToObj(number -> threads.adopt(reactor.loop()))
                .toList();
        CoordinatorNode node = CoordinatorNode.start(
                own,
                new NodeResources(
                        loops,
                        standIn,
                        threads.pool("background", 2),
                        mesh,
                        settings.rigging().around(disk),
                        Threads.freshRandom(),
                        Runtime.getRuntime().maxMemory(),
                        Threads::machineUs),
                listener);
        FIRST_NODE.complete(node);
        ApiServer api = ApiServer.start(node, settings.api(), credentials);
        String host = settings.coordinators()
                .getOrDefault(node.name(), settings.listen())
                .getHostString();
        node.advertise(api.urlAs(host).toString());
        return new CoordinatorShell(node, transport, api.url());
    }

    /** Only after a {@link #start}. */
    public static void awaitWarmUp() throws ExecutionException, InterruptedException {
        WARM_UP.get();
    }

    private static void warmUp() {
        if (!SKIPS_WARM_UP) {
            WarmUp.run(() -> FIRST_NODE.isDone() && leadsABuilding(FIRST_NODE.join()));
        }
    }

    /** Beside the replay it would delay the first commit after a power cut. A building goes back to a node only 10 s after it has rejoined. */
    private static void warmUpOnceRejoined() {
        CoordinatorNode node = FIRST_NODE.join();
        for (int look = 0; look < MOST_LOOKS_FOR_REJOINING && !node.hasRejoined(); look++) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
        WARM_UP.run();
    }

    private static boolean leadsABuilding(CoordinatorNode node) {
        return node.buildings().stream().map(node::leaderOf).anyMatch(node.name()::equals);
    }

    /** For a node in service, which outlives an internal error of a leader. */
    public static NodeListener inService() {
        return new NodeListener() {
            @Override
            public void contained(String group, Throwable error) {}

            @Override
            public void fatal(String why) {
                halt(why);
            }
        };
    }

    /** For {@link NodeListener#fatal}. No shutdown hook runs, since the node must do nothing more. */
    public static void halt(String why) {
        LOG.error("this coordinator stops: {}", why);
        Runtime.getRuntime().halt(ThreadLoop.FAILED);
    }

    /** Makes SIGTERM and Ctrl-C give away the node's leaderships before the process ends. */
    public void handOverAtExit() {
        handOverAtExit(() -> true);
    }

    /** The same, unless by then the rest of the cluster is ending too. */
    public void handOverAtExit(BooleanSupplier othersGoOn) {
        Runnable hook = () -> {
            if (othersGoOn.getAsBoolean()) {
                handOver();
            }
        };
        Runtime.getRuntime().addShutdownHook(new Thread(hook, "hand-over"));
    }

    private void handOver() {
        try {
            node.handOver().get();
            LOG.info("{} leads nothing, and stops", node.name());
            Thread.sleep(LAST_ANSWERS_MS);
        } catch (ExecutionException e) {
            LOG.warn("{} stops without handing over: {}", node.name(), e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The listed coordinators, beginning with the lowest numbers. Those found the catalog, if their files agree on who they are. */
    static List<String> founders(Collection<String> listed, int replicas) {
        List<String> founders = new ArrayList<>(listed);
        // Four of five can found a cluster, but wait for the first unless it is taken out of the file.
        String first = Identity.coordinator(1).name();
        if (replicas == 5 && listed.size() == 4 && !listed.contains(first)) {
            founders.add(first);
        }
        if (founders.size() < replicas) {
            throw new IllegalArgumentException(
                    replicas + " replicas need as many coordinators, but only " + listed.size() + " are listed");
        }
        List<String> lowest = founders.stream()
                .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .limit(replicas)
                .toList();
        return Stream.concat(lowest.stream(), listed.stream()).distinct().toList();
    }
}
