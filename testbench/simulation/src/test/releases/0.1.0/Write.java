import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.rouse.api.ApiServer;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.coordinator.NodeResources;
import org.rouse.coordinator.NodeSettings;
import org.rouse.gateway.Protocol;
import org.rouse.node.CoordinatorShell;
import org.rouse.launch.node.DeviceWatcher;
import org.rouse.launch.node.DevicesShell;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.launch.node.TypedScenario;
import org.rouse.network.Credentials;
import org.rouse.network.Network;
import org.rouse.network.NodeCredentials;
import org.rouse.replication.LogSizes;
import org.rouse.replication.disk.file.FileDisk;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;

/** Compiles against 0.1.0 alone. Runs its nodes on real threads, sockets and files, and halts them in mid-work. */
class Write {
    static final List<String> NODES = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    static final Path CREDENTIALS = Path.of("credentials");
    static final Threads THREADS = new Threads(loop -> loop);
    static final Set<String> LOCKED = ConcurrentHashMap.newKeySet();
    static final Map<String, InetSocketAddress> ADDRESSES = new HashMap<>();
    static String launcher;
    static String server;
    static Scenario scenario;
    static DevicesShell devices;

    public static void main(String[] arguments) throws Exception {
        launcher = arguments[0];
        startCoordinators();
        rouse("apply", "site", "--patience", "30", "--why", "the first");
        Files.writeString(Path.of("site/rules/later.rules"), "bag b2/later holds (\"added\", 2)\n");
        rouse("apply", "site", "--why", "the second");
        rouse("replace", "b2/hall/sign");
        startRadio();
        Thread.sleep(15_000);
        ordinaryWork();
        rouse("backup", "campus.backup");
        unfinishedWork();
        Files.writeString(Path.of("stopped.txt"), Instant.now() + "\n");
        Runtime.getRuntime().halt(0);
    }

    static void ordinaryWork() throws Exception {
        start("token", "create", "porter", "--role", "operator", "--json")
                .redirectOutput(Path.of("porter.json").toFile())
                .start()
                .waitFor();
        sample("b1/lab/co2 ppm 1200");
        sample("b1/lab/smoke alarm true");
        sample("b1/lab/reader badge 7");
        rouse("txn", "--key", "by-hand", "--wait", "put b1/lab/vav (\"reheat\", 30)", "put b1/lab/vav (\"damper\", 60)",
                "put b2/hall/sign (\"text\", \"Tür zu\")", "put b2/hall/shelf (\"box\", 5)");
        rouse("txn", "--priority", "manual", "--wait", "hold b1/lab/vav (\"damper\", 90) for 8h");
        rouse("txn", "--priority", "manual", "--wait", "hold b2/hall/valve (\"open\", 40)");
        rouse("txn", "put b1/notes (\"a \\\"quoted\\\" text\", -2.5, true)", "alarm \"look at the filter\"");
        rouse("disable", "never", "--for", "300d");
        // Enough that the state above is in a snapshot of each group, and in the history's files.
        for (int number = 1; number <= 40; number++) {
            rouse("txn", "put b1/count (" + number + ")", "put b2/count (" + number + ")");
        }
    }

    static void unfinishedWork() throws Exception {
        jam("b1/lab/slow", true);
        Process pending = start("txn", "--key", "pending", "--deadline-ms", "20000", "put b1/lab/lamp (\"level\", 1)",
                "put b1/lab/slow (\"level\", 1)", "then", "put b1/notes (\"after the lamp\")").start();
        awaitLock("b1/lab/lamp");
        jam("b1/lab/lamp", true);
        jam("b1/lab/slow", false);
        check(pending.waitFor() == 0, "the pending commit");
        Thread.sleep(6_000);

        jam("b1/lab/reader", true);
        sample("b1/lab/reader badge 8");
        jam("b2/hall/sign", true);
        Process undecided = start("txn", "--key", "undecided", "--deadline-ms", "20000",
                "put b1/lab/blind (\"level\", 1)", "put b2/hall/sign (\"text\", \"never shown\")").start();
        awaitLock("b1/lab/blind");
        undecided.destroyForcibly();
        check(LOCKED.containsAll(Set.of("b1/lab/lamp", "b1/lab/blind")), "both locks");
    }

    static void startCoordinators() throws Exception {
        for (String node : NODES) {
            ADDRESSES.put(node, freeAddress());
        }
        for (String node : NODES) {
            NodeCredentials own = NodeCredentials.load(CREDENTIALS.resolve(node));
            var loop = THREADS.loop(node);
            CoordinatorNode started = CoordinatorNode.start(
                    new NodeSettings(NODES, 3, own.firstTokenHash(), new LogSizes(256 << 10, 1_500, 200_000, 16 << 10)),
                    new NodeResources(
                            List.of(loop),
                            THREADS.pool(node + "-background", 1),
                            new Network(1).coordinator(own, ADDRESSES.get(node), ADDRESSES),
                            new FileDisk(Path.of("data", node)),
                            new SplittableRandom()),
                    CoordinatorShell::halt);
            server = ApiServer.start(started, freeAddress(), own).url().toString();
        }
    }

    static void startRadio() throws Exception {
        InetSocketAddress radio = freeAddress();
        scenario = TypedScenario.load(Path.of("site"));
        DevicesShell.Settings settings = new DevicesShell.Settings(
                scenario,
                Credentials.open(CREDENTIALS)::cellSecret,
                Path.of("data/flash"),
                new DeviceWatcher(System.out::println),
                (device, number, held) -> {
                    if (held) {
                        LOCKED.add(device);
                    } else {
                        LOCKED.remove(device);
                    }
                });
        List<String> cells = List.of("b1/gw", "b2/gw");
        devices = DevicesShell.hostCells(settings.withUnits(Map.of("b2/hall/sign", 2)), cells, Set.of(), radio, THREADS);
        List<Path> folders = cells.stream().map(cell -> Credentials.gatewayFolder(CREDENTIALS, cell)).toList();
        GatewayShell.start(new GatewayShell.Settings(folders, ADDRESSES, cell -> radio, Protocol.WAKE_AWARE), THREADS);
        devices.powerOn();
    }

    static void sample(String line) throws InterruptedException {
        devices.stimulate(TypedScenario.stimulus(scenario, line));
        Thread.sleep(2_000);
    }

    static void jam(String device, boolean begins) {
        devices.harm(device, Fault.Action.JAM, begins);
    }

    static void awaitLock(String device) throws InterruptedException {
        while (!LOCKED.contains(device)) {
            Thread.sleep(5);
        }
        Thread.sleep(400);
    }

    static void rouse(String... words) throws Exception {
        check(start(words).start().waitFor() == 0, String.join(" ", words));
    }

    static ProcessBuilder start(String... words) {
        List<String> command = new ArrayList<>(List.of(launcher));
        command.addAll(List.of(words));
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        builder.environment().put("ROUSE_SERVER", server);
        return builder;
    }

    static InetSocketAddress freeAddress() throws Exception {
        try (ServerSocket socket = new ServerSocket(0)) {
            return new InetSocketAddress("127.0.0.1", socket.getLocalPort());
        }
    }

    static void check(boolean holds, String what) {
        if (!holds) {
            System.err.println("failed: " + what);
            Runtime.getRuntime().halt(1);
        }
    }
}
