package org.rouse.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.client.BacnetAdapter;
import org.rouse.broker.BrokerSettings;
import org.rouse.gateway.Gateway;
import org.rouse.gateway.Protocol;
import org.rouse.modbus.ModbusAdapter;
import org.rouse.modbus.io.TcpNetwork;
import org.rouse.mqttdevices.BrokerLink;
import org.rouse.mqttdevices.MqttAdapter;
import org.rouse.mqttdevices.io.ReconnectingLink;
import org.rouse.network.Credentials;
import org.rouse.network.Network;
import org.rouse.network.NodeCredentials;
import org.rouse.network.ThreadLoop;
import org.rouse.network.TlsTransport;
import org.rouse.network.UdpPort;
import org.rouse.platform.Loop;
import org.rouse.platform.mesh.Mesh;
import org.rouse.proxy.EquipmentHost;
import org.rouse.proxy.io.EquipmentFolder;
import org.rouse.site.Site;
import org.rouse.site.SiteGateway;
import org.rouse.tether.RemoteRadios;
import org.rouse.wire.CellSecret;
import org.slf4j.LoggerFactory;

/** Gateways that share a few loops, each with its own certificate and connections, and its radios at the far end of a UDP port. */
public final class GatewayShell {
    /** Where a gateway looks for its radio unless it is told, and where simulated cells listen. */
    public static final String DEFAULT_RADIO = "127.0.0.1:7600";

    private static final int GATEWAYS_A_LOOP = 75;

    /**
     * With 150, the campus's gateways take 1.8 cores at the peak in place of 2.5. It is not the default because their threads are
     * then 87% busy. Set it where a large site must fit a small machine. See journal/decisions/processor-time/gateway-time.md.
     */
    private static final String GATEWAYS_A_LOOP_VARIABLE = "ROUSE_GATEWAYS_A_THREAD";

    /** Only a loop with many gateways is ever busy enough to nap. */
    private static final Duration NAP = Duration.ofNanos(500_000);

    private final List<TlsTransport> transports = new ArrayList<>();

    /**
     * What the gateways are told when they start.
     *
     * @param credentials a folder for each gateway, which also says which cells it serves or backs up
     * @param radios where each cell's radio is
     * @param data where each one's highest epochs and its wired equipment's state are kept; with null, simulated radio devices stand in for that equipment
     */
    public record Settings(
            List<Path> credentials,
            Map<String, InetSocketAddress> coordinators,
            Function<String, InetSocketAddress> radios,
            Protocol protocol,
            @Nullable Path data,
            BacnetAccess bacnet,
            @Nullable BrokerSettings broker) {
        public Settings(
                List<Path> credentials,
                Map<String, InetSocketAddress> coordinators,
                Function<String, InetSocketAddress> radios,
                Protocol protocol) {
            this(credentials, coordinators, radios, protocol, null, BacnetAccess.UNICAST, null);
        }
    }

    private GatewayShell() {}

    public static GatewayShell start(Settings settings, Threads threads) throws IOException {
        GatewayShell shell = new GatewayShell();
        int loopCount = Math.min(Threads.cores(), 1 + (settings.credentials().size() - 1) / gatewaysALoop());
        List<GatewayLoop> loops = IntStream.range(0, loopCount)
                .mapToObj(number -> new GatewayLoop(threads, threads.loop("gateways-" + number, NAP)))
                .toList();
        Executor disk = threads.pool("equipment-disk", 1);
        Executor marksDisk = threads.pool("epochs-disk", 1);
        for (Path folder : settings.credentials()) {
            // Neighbours share a loop, since their radios are likely to share an address.
            GatewayLoop shared = loops.get(
                    shell.transports.size() * loopCount / settings.credentials().size());
            Loop loop = shared.loop;
            NodeCredentials credentials = NodeCredentials.load(folder);
            TlsTransport transport = shared.network.gateway(credentials, settings.coordinators());
            shell.transports.add(transport);
            Gateway gateway = new Gateway(
                    loop,
                    Mesh.over(transport, loop, Threads.freshRandom().nextInt()),
                    Threads.freshRandom(),
                    List.copyOf(settings.coordinators().keySet()),
                    settings.protocol());
            for (Map.Entry<String, CellSecret> cell : credentials.cellSecrets().entrySet()) {
                RemoteRadios radios = shared.radiosAt(settings.radios().apply(cell.getKey()));
                loop.execute(() ->
                        gateway.attach(cell.getKey(), radios.add(cell.getKey(), transport.self()), cell.getValue()));
            }
            if (settings.data() != null) {
                Path own = Credentials.gatewayFolder(settings.data(), transport.self());
                keepMarks(gateway, own, folder, marksDisk);
                MarksFile directory = new MarksFile(own, directoryFileFor(credentials), marksDisk);
                gateway.keepDirectory(directory.read(), directory::write);
                MarksFile work = new MarksFile(own, "witness", marksDisk);
                gateway.keepWork(work.read(), work::write);
                gateway.host(new EquipmentHost(
                        transport.self(),
                        loop,
                        Threads.freshRandom(),
                        List.of(
                                new ModbusAdapter(new TcpNetwork(loop), loop),
                                shared.bacnet(settings.bacnet()),
                                new MqttAdapter(shared.broker(settings.broker(), transport.self()), loop)),
                        new EquipmentFolder(own, loop, disk, GatewayShell::halt)));
            }
            loop.execute(gateway::start);
        }
        return shell;
    }

    /** A copy lies beside the secrets, so that those are not taken for unused when the data is lost. */
    private static void keepMarks(Gateway gateway, Path data, Path credentials, Executor disk) {
        MarksFile marks = new MarksFile(data, "epochs", disk);
        MarksFile copy = new MarksFile(credentials, "epochs", disk);
        byte[] stored = marks.read();
        boolean canCopy = Files.isWritable(credentials);
        Consumer<byte[]> write = marks::write;
        gateway.keepMarks(stored.length > 0 ? stored : copy.read(), canCopy ? write.andThen(copy::write) : write);
        if (!canCopy) {
            gateway.assumeAPast();
        }
    }

    /** Revocations mean nothing under another authority. */
    private static String directoryFileFor(NodeCredentials credentials) {
        return "directory-"
                + Integer.toHexString(
                        Arrays.hashCode(credentials.authority().getPublicKey().getEncoded()));
    }

    /** The most gateways that share a thread, while there are cores for more threads. */
    public static int gatewaysALoop() {
        String given =
                System.getenv().getOrDefault(GATEWAYS_A_LOOP_VARIABLE, "").strip();
        if (given.isEmpty()) {
            return GATEWAYS_A_LOOP;
        }
        if (!given.matches("[1-9][0-9]{0,3}")) {
            throw new IllegalArgumentException(
                    GATEWAYS_A_LOOP_VARIABLE + " is '" + given + "'; give a whole number from 1 to 9999, or unset it");
        }
        return Integer.parseInt(given);
    }

    /** The cells that each gateway serves or backs up, whose secrets its credentials must hold. */
    public static Map<String, Set<String>> cellsByGateway(Site site) {
        Map<String, Set<String>> cells = new TreeMap<>();
        for (SiteGateway gateway : site.gateways()) {
            Stream.of(gateway.name(), gateway.backup())
                    .filter(Objects::nonNull)
                    .forEach(server -> cells.computeIfAbsent(server, first -> new TreeSet<>())
                            .add(gateway.name()));
        }
        return cells;
    }

    public List<String> names() {
        return transports.stream().map(TlsTransport::self).toList();
    }

    public void setCoordinators(Map<String, InetSocketAddress> coordinators) {
        transports.forEach(transport -> transport.setCoordinators(coordinators));
    }

    /** Cuts the gateways off from the coordinators, or joins them again. The radios go on. */
    public void isolate(boolean begins) {
        transports.forEach(transport -> transport.isolateFrom(node -> begins));
    }

    private static void halt(String why) {
        LoggerFactory.getLogger(GatewayShell.class).error("this gateway stops: {}", why);
        Runtime.getRuntime().halt(ThreadLoop.FAILED);
    }

    /** A loop, with a port for each address at which its gateways have radios. */
    private static final class GatewayLoop {
        final Loop loop;
        final Network network;
        private final Threads threads;
        private final Map<InetSocketAddress, RemoteRadios> byAddress = new HashMap<>();
        private @Nullable BacnetAdapter bacnet;

        GatewayLoop(Threads threads, Loop loop) {
            this.threads = threads;
            this.loop = loop;
            network = threads.network(loop, 1);
        }

        BacnetAdapter bacnet(BacnetAccess access) throws IOException {
            if (bacnet == null) {
                bacnet = new BacnetAdapter(access.open(threads, loop), loop, Threads.freshRandom());
            }
            return bacnet;
        }

        BrokerLink broker(@Nullable BrokerSettings settings, String gateway) throws IOException {
            if (settings == null) {
                return BrokerLink.NONE;
            }
            return new ReconnectingLink(
                    settings, gateway, task -> threads.pool("broker", 1).execute(task));
        }

        RemoteRadios radiosAt(InetSocketAddress address) throws IOException {
            RemoteRadios known = byAddress.get(address);
            if (known != null) {
                return known;
            }
            UdpPort port = threads.portFacing(address, loop);
            RemoteRadios radios = new RemoteRadios(loop, datagram -> port.send(address, datagram));
            port.listen((from, bytes) -> {
                if (from.equals(address)) {
                    radios.receive(bytes);
                }
            });
            byAddress.put(address, radios);
            return radios;
        }
    }
}
