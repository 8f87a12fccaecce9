package org.rouse.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.NodeSettings;
import org.rouse.coordinator.TokenGrant;
import org.rouse.gateway.Gateway;
import org.rouse.gateway.Protocol;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.gateway.shards.Session;
import org.rouse.hardware.Bench;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.Flash;
import org.rouse.hardware.LockObserver;
import org.rouse.hardware.MemoryFlash;
import org.rouse.hardware.SimulatedCell;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.replication.LogSizes;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.Wan;
import org.rouse.simulation.play.Cluster;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.play.RecordingListener;
import org.rouse.simulation.play.ReplicaComparison;
import org.rouse.simulation.play.Survey;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteGateway;
import org.rouse.wire.CellSecret;

/**
 * A scenario's coordinators, gateways and cells on one virtual clock. Beyond a {@link Cluster}'s faults, it lets a test
 * reach their disks, clocks and network.
 */
public final class SimulatedCampus implements Cluster {
    private static final int SECRET_BYTES = 32;

    private final VirtualClock clock;
    private final Scenario scenario;
    private final Recorder recorder;
    private final SimulatedNetwork network;
    private final SimulatedClient client;
    private @Nullable ResettingOperator operator;
    private final Map<String, CoordinatorMachine> coordinators = new LinkedHashMap<>();
    private final Map<String, GatewayMachine> gateways = new LinkedHashMap<>();
    private final Map<String, SimulatedCell> cells = new LinkedHashMap<>();
    private final Map<String, CellSecret> secrets = new HashMap<>();
    private final ReplicaComparison replicas = new ReplicaComparison();
    private final byte[] campusSecret = new byte[SECRET_BYTES];
    private final CompletableFuture<Long> zeroWallUs = new CompletableFuture<>();
    private BiFunction<String, Loop, Session.Wired> equipment = (gateway, loop) -> Session.Wired.NONE;
    private Tuning tuning = Tuning.DEFAULT;
    private boolean withholdsReports;
    private BiConsumer<String, String> onFatal = (node, why) -> {
        throw new IllegalStateException(node + " stopped itself: " + why);
    };

    SimulatedCampus(
            VirtualClock clock,
            Scenario scenario,
            Protocol protocol,
            LogSizes logSizes,
            Recorder recorder,
            LockObserver locks,
            Consumer<Decision> decisions) {
        this(clock, scenario, protocol, logSizes, recorder, locks, decisions, Map.of(), id -> new MemoryFlash());
    }

    /** For devices that were installed earlier: their cells' secrets, and their flash by hardware id. */
    SimulatedCampus(
            VirtualClock clock,
            Scenario scenario,
            Protocol protocol,
            LogSizes logSizes,
            Recorder recorder,
            LockObserver locks,
            Consumer<Decision> decisions,
            Map<String, CellSecret> installedSecrets,
            LongFunction<Flash> flash) {
        secrets.putAll(installedSecrets);
        this.clock = clock;
        this.scenario = scenario;
        this.recorder = recorder;
        SplittableRandom random = new SplittableRandom(scenario.settings().seed());
        random.nextBytes(campusSecret);
        this.network = new SimulatedNetwork(clock, random.split(), Wan.of(scenario));
        buildCells(random.split(), recorder, locks, flash);
        buildCoordinators(random.split(), logSizes, recorder, decisions);
        buildGateways(random.split(), protocol);
        this.client = new SimulatedClient(clock, List.copyOf(coordinators.values()), scenario.site());
    }

    private void buildCells(SplittableRandom random, Recorder recorder, LockObserver locks, LongFunction<Flash> flash) {
        DeviceSetup.byCell(scenario, this::secret).forEach((name, setups) -> {
            Bench bench = new Bench(Traces.firmware(), flash, random.split(), recorder, locks);
            cells.put(
                    name,
                    new SimulatedCell(
                            clock,
                            name,
                            setups,
                            scenario.settings().radio(),
                            scenario.settings().seed(),
                            bench));
        });
    }

    private void buildCoordinators(
            SplittableRandom random, LogSizes logSizes, Recorder recorder, Consumer<Decision> decisions) {
        List<String> names = IntStream.rangeClosed(1, scenario.settings().coordinators())
                .mapToObj(Play::coordinator)
                .toList();
        NodeSettings settings = new NodeSettings(
                        names, scenario.settings().replicas(), TokenGrant.hash("never used"), logSizes)
                .withPlaces(Wan.of(scenario).places());
        TrueProposals proposals = new TrueProposals(clock::wallUs, recorder, this::lastHeardUs);
        for (String name : names) {
            coordinators.put(name, new CoordinatorMachine(name, clock, network, settings, random.split(), process -> {
                process.watchWallClock(proposals::read);
                return new RecordingListener(
                                recorder,
                                clock::wallUs,
                                decision -> {
                                    proposals.decided(decision);
                                    decisions.accept(decision);
                                },
                                why -> clock.execute(() -> stopItself(name, process, why)))
                        .comparedIn(replicas)
                        .withholdingReportsWhile(() -> withholdsReports);
            }));
        }
    }

    private OptionalLong lastHeardUs(String bag, long byUs) {
        SiteDevice device = scenario.site().device(bag);
        SimulatedCell cell = device == null ? null : cells.get(device.cell());
        return cell == null ? OptionalLong.empty() : cell.lastHeardUs(bag, byUs);
    }

    private void buildGateways(SplittableRandom random, Protocol protocol) {
        Map<String, List<SimulatedCell>> served = new LinkedHashMap<>();
        for (SiteGateway row : scenario.site().gateways()) {
            served.computeIfAbsent(row.name(), name -> new ArrayList<>()).add(cell(row.name()));
            if (row.backup() != null) {
                served.computeIfAbsent(row.backup(), name -> new ArrayList<>()).add(cell(row.name()));
            }
        }
        List<String> names = List.copyOf(coordinators.keySet());
        served.forEach((name, itsCells) -> gateways.put(
                name, new GatewayMachine(name, clock, network, itsCells, this::secret, (loop, transport) -> {
                    Gateway gateway = new Gateway(loop, transport, random.split(), names, protocol, tuning);
                    gateway.host(equipment.apply(name, loop));
                    return gateway;
                })));
    }

    /** Gives each gateway that starts from now on, by its name and loop, something to run its wired devices. */
    void wire(BiFunction<String, Loop, Session.Wired> hosts) {
        equipment = hosts;
    }

    void compareReplicas() {
        replicas.begin();
    }

    /** For gateways that start from now on. */
    void tune(Tuning newTuning) {
        tuning = newTuning;
    }

    /** The loop on which tests may schedule more faults. */
    public Loop loop() {
        return clock;
    }

    public SimulatedNetwork network() {
        return network;
    }

    public SimulatedCell cell(String name) {
        return named(cells, name);
    }

    /** The disk that it has now. After a kill it has another. */
    public SimulatedDisk disk(String coordinator) {
        return named(coordinators, coordinator).disk();
    }

    /** Puts one of a test's own faults in the record, so that the time bounds allow for it. */
    public void note(FaultLine.Target target, String name, String action, boolean begins) {
        recorder.write(new FaultLine(clock.wallUs(), !begins, action, target, name));
    }

    /** Tells the checks of rules that are about to be applied beside the scenario's own. */
    public void noteAddedRules(String text) {
        recorder.write(new RecordLine.AddedRules(text));
    }

    public boolean isFlashBusy(String device) {
        return cellOf(device).devices().isFlashBusy(device);
    }

    /** Begins or ends a fault, and puts it in the record. */
    public void strike(FaultLine.Target target, String name, Fault.Action action, boolean begins) {
        note(target, name, action.toString(), begins);
        fault(target, name, action, begins);
    }

    /** Leaves a node only so much of a core for its {@link ProcessorCost}, or ends that. The record shows it as slow. */
    public void starve(String node, double cores, boolean begins) {
        boolean isCoordinator = coordinators.containsKey(node);
        note(isCoordinator ? FaultLine.Target.COORDINATOR : FaultLine.Target.GATEWAY, node, "slow", begins);
        machine(node).setCores(begins ? cores : Double.POSITIVE_INFINITY);
    }

    /** Makes every leader keep reports waiting, however little work there is. The record shows them as slow. */
    public void withholdReports(boolean begins) {
        note(FaultLine.Target.COORDINATOR, "coordinators", "slow", begins);
        withholdsReports = begins;
    }

    /** The processor time that the node has been charged since it last started. */
    public long processorUs(String node) {
        return machine(node).process().chargedUs();
    }

    private SimulatedNode machine(String node) {
        return coordinators.containsKey(node) ? named(coordinators, node) : named(gateways, node);
    }

    /** Asks some coordinator to change the site. The answer may never come. */
    public CompletableFuture<InstalledSite> apply(SiteFiles files) {
        return client.apply(files);
    }

    /** The same, but only on top of this version, so that a request that comes late changes nothing. */
    public CompletableFuture<InstalledSite> apply(SiteFiles files, long base) {
        return client.apply(files, base);
    }

    /** Asks a building's leader through some coordinator. The answer may never come. */
    public CompletableFuture<ShardReply> request(String building, ShardRequest request) {
        return RecordedRequests.note(recorder, clock::wallUs, building, request, client.request(building, request));
    }

    /** Empty while it is down or paused. */
    public Optional<CoordinatorNode> node(String coordinator) {
        CoordinatorMachine machine = named(coordinators, coordinator);
        return machine.node().filter(node -> machine.process().isRunning());
    }

    /** Does the fitter's part of replacing a device. */
    public void fitUnit(String name, int unit) {
        SiteDevice device = Objects.requireNonNull(scenario.site().device(name), name);
        cellOf(name).replace(DeviceSetup.of(device, unit, scenario.link(name), secret(device.cell())));
    }

    /** Installs a device again, as some version of the site describes it. It keeps its flash. */
    public void reinstall(SiteDevice device) {
        cellOf(device.name())
                .devices()
                .reinstall(DeviceSetup.of(device, scenario.link(device.name()), secret(device.cell())));
    }

    /** The gateway lives on, with or without its radio for that cell. The record shows it as a jam. */
    public void setRadioDead(String gateway, String cell, boolean dead) {
        note(FaultLine.Target.GATEWAY, cell, "jam", dead);
        named(gateways, gateway).setRadioDead(cell, dead);
    }

    /** Slows the link between a gateway and its radios, and loses the datagrams that the supplier says. It is not recorded. */
    public void degradeRadioLink(String gateway, long slowerUs, BooleanSupplier loses) {
        named(gateways, gateway).degradeRadioLink(slowerUs, loses);
    }

    /** Stops or continues a node's process. It is not recorded. */
    public void freeze(String node, boolean begins) {
        machine(node).setPaused(begins);
    }

    public void jumpWallClock(String coordinator, long byUs) {
        named(coordinators, coordinator).process().jumpWallClock(byUs);
    }

    /**
     * A coordinator that stops itself, as after a failed sync, ends the simulation unless this is set. Then it is killed,
     * the handler is given its name and reason, and ending that kill with {@link #fault} brings it back.
     */
    public void onFatal(BiConsumer<String, String> handler) {
        onFatal = handler;
    }

    @Override
    public CompletableFuture<Survey> survey() {
        int locked = cells.values().stream()
                .mapToInt(cell -> cell.devices().locked())
                .sum();
        return shards().thenApply(shards -> Survey.of(shards, locked));
    }

    @Override
    public void playStimuli(long atWallUs) {
        Map<String, List<Stimulus>> byCell = scenario.stimuli().stream()
                .collect(Collectors.groupingBy(
                        stimulus -> cellOf(stimulus.device()).name()));
        cells.forEach((name, cell) -> cell.devices().play(atWallUs, byCell.getOrDefault(name, List.of())));
        zeroWallUs.complete(atWallUs);
    }

    @Override
    public void copyDisks() {
        coordinators.values().forEach(CoordinatorMachine::copyDisk);
    }

    @Override
    public void fault(FaultLine.Target target, String name, Fault.Action action, boolean begins) {
        if (target == FaultLine.Target.LINE) {
            network.cutLine(name, begins);
            return;
        }
        if (target == FaultLine.Target.DEVICE) {
            cellOf(name).devices().fault(name, action, begins);
            return;
        }
        SimulatedNode node = target == FaultLine.Target.GATEWAY ? named(gateways, name) : named(coordinators, name);
        switch (action) {
            case JAM -> cell(name).jam(begins);
            case PAUSE -> node.setPaused(begins);
            case ISOLATE -> network.isolate(name, begins);
            case CUT -> network.cutFromGateways(name, begins);
            case SLOW -> node.setSlow(begins);
            case SLOW_DISK -> named(coordinators, name).setSlowDisk(begins);
            case STOP -> {
                if (begins) {
                    CompletableFuture<Void> unused =
                            node(name).map(CoordinatorNode::handOver).orElse(null);
                } else {
                    node.kill();
                    node.revive();
                }
            }
            case KILL, WIPE, ROLLBACK -> {
                if (begins) {
                    kill(node, action);
                } else {
                    node.revive();
                }
            }
            default -> throw new IllegalArgumentException(name + " cannot be hit by " + action);
        }
    }

    private void kill(SimulatedNode node, Fault.Action action) {
        node.kill();
        if (action == Fault.Action.WIPE) {
            disk(node.name).wipe();
        } else if (action == Fault.Action.ROLLBACK) {
            named(coordinators, node.name).rollDiskBack();
        }
    }

    /** A member that believes that it leads and can be reached. A paused or isolated one may believe so too. */
    @Override
    public @Nullable String leaderOf(String building) {
        return coordinators.values().stream()
                .filter(SimulatedNode::isReachable)
                .filter(machine -> machine.node()
                        .filter(node -> machine.name.equals(node.leaderOf(building)))
                        .isPresent())
                .map(machine -> machine.name)
                .findFirst()
                .orElse(null);
    }

    @Override
    public List<String> membersOf(String building) {
        return coordinators.values().stream()
                .flatMap(machine -> machine.node().stream())
                .map(node -> node.membersOf(building))
                .filter(members -> !members.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    @Override
    public CompletableFuture<Reply> submit(Request request, int tries) {
        return client.submit(request, tries);
    }

    /** From now on the operator hears every client's outcome. */
    public void attend(ResettingOperator newOperator) {
        operator = newOperator;
    }

    @Override
    public void answered(Request request, Reply reply, Consumer<Request> send) {
        if (operator != null) {
            operator.answered(request, reply, send);
        }
    }

    @Override
    public CompletableFuture<Void> stopHardware() {
        cells.values().forEach(cell -> cell.devices().finish());
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<RecordLine.Bag>> storeBags(String building) {
        return client.storeBags(building);
    }

    SimulatedClient client() {
        return client;
    }

    /** Completes when time 0 has been chosen. */
    CompletableFuture<Long> zeroWallUs() {
        return zeroWallUs;
    }

    void startCoordinators() {
        coordinators.values().forEach(SimulatedNode::revive);
    }

    void startGateways() {
        gateways.values().forEach(SimulatedNode::revive);
    }

    void wipeGatewayDisks() {
        gateways.values().forEach(GatewayMachine::wipeDisk);
    }

    void powerDevicesOn() {
        cells.values().forEach(cell -> cell.devices().powerOn());
    }

    /** Fails unless every building's leader answers. */
    CompletableFuture<List<ShardStatus>> shards() {
        return client.status().thenApply(status -> {
            List<ShardStatus> shards = status.buildings().stream()
                    .map(ClusterStatus.Building::status)
                    .filter(Objects::nonNull)
                    .toList();
            if (shards.size() < scenario.site().buildings().size()) {
                throw new IllegalStateException("only " + shards.size() + " of the buildings have a leader");
            }
            return shards;
        });
    }

    private void stopItself(String name, SimulatedProcess process, String why) {
        if (!process.isDead()) {
            named(coordinators, name).kill();
            onFatal.accept(name, why);
        }
    }

    private CellSecret secret(String cell) {
        return secrets.computeIfAbsent(cell, name -> CellSecret.derive(campusSecret, name));
    }

    private SimulatedCell cellOf(String device) {
        return cell(
                Objects.requireNonNull(scenario.site().device(device), device).cell());
    }

    private static <T> T named(Map<String, T> things, String name) {
        T thing = things.get(name);
        if (thing == null) {
            throw new IllegalArgumentException("the scenario has no " + name);
        }
        return thing;
    }
}
