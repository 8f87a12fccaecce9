package org.rouse.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.rouse.bacnet.client.BacnetAdapter;
import org.rouse.gateway.Protocol;
import org.rouse.hardware.LockObserver;
import org.rouse.messages.proto.Decision;
import org.rouse.modbus.ModbusAdapter;
import org.rouse.mqttdevices.MqttAdapter;
import org.rouse.platform.VirtualClock;
import org.rouse.proxy.EquipmentHost;
import org.rouse.record.FaultLine;
import org.rouse.record.Recorder;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.simulation.equipment.SimulatedBacnet;
import org.rouse.simulation.equipment.SimulatedBridge;
import org.rouse.simulation.equipment.SimulatedBroker;
import org.rouse.simulation.equipment.SimulatedEquipmentDisk;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** A simulated campus whose gateways reach their wired equipment through simulated bridges, BACnet and a broker. Its radio devices are one lossy hop away. */
public final class WiredCampus {
    private static final long STEP_US = 20_000;
    private static final long PATIENCE_US = 60_000_000;

    private final VirtualClock clock;
    private final SiteFiles files;
    private final Site site;
    private final SimulatedCampus campus;
    private final SimulatedBacnet bacnet;
    private final SimulatedBroker broker;
    private final Map<String, SimulatedEquipmentDisk> disks = new HashMap<>();

    /** The bridges are by their host names. */
    public WiredCampus(
            VirtualClock clock,
            SiteFiles files,
            Map<String, SimulatedBridge> bridges,
            long seed,
            int coordinators,
            Recorder recorder,
            Consumer<Decision> decisions) {
        this.clock = clock;
        this.files = files;
        bacnet = new SimulatedBacnet(clock);
        broker = new SimulatedBroker(clock);
        site = SiteLoader.load(files);
        Map<String, Link> links = new HashMap<>();
        site.devices().forEach(device -> links.put(device.name(), new Link(1, 0.1)));
        Settings settings = Settings.of(seed, Duration.ZERO, Duration.ZERO).withCluster(coordinators, coordinators);
        campus = new SimulatedCampus(
                clock,
                new Scenario(files, site, settings, links, List.of(), List.of()),
                Protocol.WAKE_AWARE,
                LogSizes.DEFAULT,
                recorder,
                LockObserver.NONE,
                decisions);
        SplittableRandom random = new SplittableRandom(seed);
        campus.wire((gateway, loop) -> {
            SimulatedProcess process = (SimulatedProcess) loop;
            SimulatedBridge.Peer peer = new SimulatedBridge.Peer(loop, process::isDead, process::isRunning);
            return new EquipmentHost(
                    gateway,
                    loop,
                    random.split(),
                    List.of(
                            new ModbusAdapter(
                                    (host, port, listener) -> requireNonNull(bridges.get(host), host)
                                            .connect(peer, listener),
                                    loop),
                            new BacnetAdapter(
                                    bacnet.join(gateway, loop), loop, new SplittableRandom(seed + clock.nowUs())),
                            new MqttAdapter(broker.join(gateway), loop)),
                    disk(gateway).mountedBy(loop));
        });
    }

    /** Starts every node, and applies the site. The devices have yet to join. */
    public void start() {
        campus.startCoordinators();
        while (await(campus.apply(files).handle((site, failure) -> failure != null))) {
            requireTimeLeft(0, "the site could not be applied");
        }
        campus.startGateways();
        // The campus has built a radio board for each row, wired or not.
        site.devices().stream()
                .filter(device -> device.wiring() != null)
                .forEach(device -> campus.fault(FaultLine.Target.DEVICE, device.name(), Fault.Action.KILL, true));
        campus.powerDevicesOn();
    }

    public SimulatedCampus campus() {
        return campus;
    }

    public SimulatedBroker broker() {
        return broker;
    }

    public SimulatedBacnet bacnet() {
        return bacnet;
    }

    public SimulatedEquipmentDisk disk(String gateway) {
        return disks.computeIfAbsent(gateway, first -> new SimulatedEquipmentDisk());
    }

    /** Advances the clock until the answer has come. */
    public <T> T await(CompletableFuture<T> answer) {
        long sinceUs = clock.nowUs();
        while (!answer.isDone()) {
            requireTimeLeft(sinceUs, "a request was not answered");
            clock.advance(STEP_US);
        }
        return answer.join();
    }

    private void requireTimeLeft(long sinceUs, String otherwise) {
        if (clock.nowUs() - sinceUs > PATIENCE_US) {
            throw new IllegalStateException(otherwise + " within a minute");
        }
    }
}
