package org.rouse.launch.ideal;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.TokenGrant;
import org.rouse.network.Credentials;

/** Three coordinators on loopback, started as an operator would start them, so the launcher may be another release's. */
final class LaunchedCluster implements AutoCloseable {
    private static final int COORDINATORS = 3;
    private static final String HOST = "127.0.0.1";
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    final Path keys;
    final Credentials credentials;
    final Map<String, InetSocketAddress> addresses = new LinkedHashMap<>();

    private final Path folder;
    private final List<URI> apis = new ArrayList<>();
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    LaunchedCluster(Path folder, IntSupplier ports) throws IOException {
        this.folder = folder;
        keys = folder.resolve("credentials");
        credentials = Credentials.create(keys, TokenGrant::hash);
        InetAddress host = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
        for (int number = 1; number <= COORDINATORS; number++) {
            credentials.issueCoordinator(number, List.of());
            addresses.put("coordinator-" + number, new InetSocketAddress(host, ports.getAsInt()));
            apis.add(URI.create("http://" + HOST + ":" + ports.getAsInt()));
        }
    }

    void start(List<String> launcher) throws IOException {
        List<String> rows = new ArrayList<>(List.of("coordinator,address"));
        addresses.forEach((name, address) -> rows.add(name + "," + HOST + ":" + address.getPort()));
        Path file = Files.write(folder.resolve("cluster.csv"), rows);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (String name : addresses.keySet()) {
            List<String> command = new ArrayList<>(launcher);
            command.addAll(List.of(
                    "coordinator",
                    "--credentials=" + keys.resolve(name),
                    "--data=" + folder.resolve(name),
                    "--cluster=" + file,
                    "--api=" + apis.get(processes.size()).getAuthority()));
            processes.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve(name + ".log").toFile())
                    .start());
        }
    }

    RouseClient client() throws IOException {
        return new RouseClient(apis, credentials.adminToken()).withPatience(PATIENCE);
    }

    List<Long> pids() {
        return processes.stream().map(Process::pid).toList();
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
