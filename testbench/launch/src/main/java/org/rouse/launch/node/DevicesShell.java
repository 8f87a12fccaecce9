package org.rouse.launch.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.hardware.Antenna;
import org.rouse.hardware.Bench;
import org.rouse.hardware.DeviceRack;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.FirmwareImage;
import org.rouse.hardware.FlashFile;
import org.rouse.hardware.FrameFormat;
import org.rouse.hardware.LockObserver;
import org.rouse.hardware.SimulatedCell;
import org.rouse.hardware.Station;
import org.rouse.hardware.datagram.CellHub;
import org.rouse.hardware.datagram.RemoteDevice;
import org.rouse.network.UdpPort;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.record.DeviceLine;
import org.rouse.record.Recorder;
import org.rouse.rules.Names;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteGateway;
import org.rouse.wire.CellSecret;
import org.rouse.wire.HardwareId;

/** Simulated devices on one real loop, with their flash in files. Its methods may be called from any thread. */
public final class DevicesShell {
    private final Loop loop;
    private final Map<String, SimulatedCell> cells = new HashMap<>();
    private final Map<String, DeviceRack> racksByDevice = new HashMap<>();
    private final Map<DeviceRack, List<Stimulus>> stimuliByRack = new HashMap<>();
    private final List<DeviceRack> racks = new ArrayList<>();

    /**
     * What the devices are made from.
     *
     * @param secrets gives a cell's secret, from which its devices are given their keys
     * @param units the unit's number, of each device that has been replaced
     */
    public record Settings(
            Scenario scenario,
            Function<String, CellSecret> secrets,
            Path data,
            Recorder recorder,
            LockObserver locks,
            boolean syncsFlash,
            Map<String, Integer> units) {
        public Settings {
            units.keySet().forEach(name -> device(scenario, name));
        }

        /** With flash that outlasts the process, but not a power cut of the machine. */
        public Settings(
                Scenario scenario,
                Function<String, CellSecret> secrets,
                Path data,
                Recorder recorder,
                LockObserver locks) {
            this(scenario, secrets, data, recorder, locks, false, Map.of());
        }

        public Settings withUnits(Map<String, Integer> replaced) {
            return new Settings(scenario, secrets, data, recorder, locks, syncsFlash, replaced);
        }
    }

    private DevicesShell(Threads threads) {
        loop = threads.loop("hardware");
    }

    /** Hosts cells behind a UDP port. The devices named in {@code elsewhere} are expected to attach to it. */
    public static DevicesShell hostCells(
            Settings settings, List<String> names, Set<String> elsewhere, InetSocketAddress listen, Threads threads)
            throws IOException {
        Scenario scenario = settings.scenario();
        elsewhere.forEach(name -> device(scenario, name));
        Map<String, List<SiteDevice>> devices =
                scenario.site().devices().stream().collect(Collectors.groupingBy(SiteDevice::cell));
        Map<String, SiteGateway> gateways =
                scenario.site().gateways().stream().collect(Collectors.toMap(SiteGateway::name, Function.identity()));
        DevicesShell shell = new DevicesShell(threads);
        UdpPort port = threads.bind(listen, shell.loop);
        CellHub hub = new CellHub(shell.loop);
        for (String name : names) {
            SiteGateway gateway = gateways.get(name);
            if (gateway == null) {
                throw new IllegalArgumentException(
                        "the site has no cell " + Names.quoted(name) + Names.suggestion(name, gateways.keySet()));
            }
            List<DeviceSetup> setups = setups(settings, name, devices.getOrDefault(name, List.of()));
            SimulatedCell cell = new SimulatedCell(
                    shell.loop,
                    name,
                    setups,
                    scenario.settings().radio(),
                    scenario.settings().seed(),
                    bench(settings, name, setups),
                    elsewhere::contains);
            hub.host(
                    cell,
                    Stream.of(name, gateway.backup()).filter(Objects::nonNull).toList());
            shell.cells.put(name, cell);
            shell.add(cell.devices());
        }
        shell.shareOut(scenario.stimuli());
        port.listen(new HubPort(hub, port, shell.loop));
        return shell;
    }

    /** Runs one device, whose cell is hosted at {@code hub}. */
    public static DevicesShell attachDevice(Settings settings, String name, InetSocketAddress hub, Threads threads)
            throws IOException {
        SiteDevice device = device(settings.scenario(), name);
        List<DeviceSetup> setups = setups(settings, device.cell(), List.of(device));
        DevicesShell shell = new DevicesShell(threads);
        UdpPort port = threads.portFacing(hub, shell.loop);
        RemoteDevice remote = new RemoteDevice(
                shell.loop,
                device.cell(),
                setups.get(0),
                FrameFormat.of(settings.scenario().settings().radio()),
                bench(settings, name, setups),
                datagram -> port.send(hub, datagram));
        shell.add(remote.devices());
        shell.shareOut(settings.scenario().stimuli());
        port.listen((from, datagram) -> {
            if (from.equals(hub)) {
                remote.receive(datagram);
            }
        });
        return shell;
    }

    /**
     * Gives a device that was left to run elsewhere its place in the air, without a socket. It waits for the loop.
     * The antenna may be used from any thread.
     */
    public Antenna admit(SiteDevice device, long hardwareId, Station station) {
        SimulatedCell cell = Objects.requireNonNull(cells.get(device.cell()));
        Antenna onTheLoop = CompletableFuture.supplyAsync(
                        () -> cell.admit(HardwareId.of(device.name()), hardwareId, station)
                                .orElseThrow(),
                        loop::execute)
                .join();
        return (frame, sender) -> loop.execute(() -> onTheLoop.send(frame, sender));
    }

    public int deviceCount() {
        return racksByDevice.size();
    }

    /** Before the power: takes up where an earlier process's lines end. */
    public void recall(List<DeviceLine> earlier) {
        earlier.stream().collect(Collectors.groupingBy(DeviceLine::device)).forEach((device, lines) -> {
            DeviceRack rack = rackOf(device);
            long endedUs = earlier.get(earlier.size() - 1).atUs();
            loop.execute(() -> rack.recall(device, lines, endedUs));
        });
    }

    public void powerOn() {
        onEachRack(DeviceRack::powerOn);
    }

    /** Plays the scenario's stimuli, with time 0 at this time on the wall clock. */
    public void play(long zeroWallUs) {
        onEachRack(rack -> rack.play(zeroWallUs, stimuliByRack.getOrDefault(rack, List.of())));
    }

    public void playFromNow() {
        play(loop.wallUs());
    }

    public void stimulate(Stimulus stimulus) {
        DeviceRack rack = rackOf(stimulus.device());
        loop.execute(() -> rack.stimulate(stimulus));
    }

    public void harm(String device, Fault.Action action, boolean begins) {
        DeviceRack rack = rackOf(device);
        loop.execute(() -> rack.fault(device, action, begins));
    }

    public void jam(String name, boolean begins) {
        SimulatedCell cell = cells.get(name);
        if (cell == null) {
            throw new IllegalArgumentException("the cell " + name + " is not hosted here");
        }
        loop.execute(() -> cell.jam(begins));
    }

    public CompletableFuture<Integer> countLocked() {
        return CompletableFuture.supplyAsync(
                () -> racks.stream().mapToInt(DeviceRack::locked).sum(), loop::execute);
    }

    /** Stops the devices for good, and records their energy and bags. */
    public CompletableFuture<Void> finish() {
        return CompletableFuture.runAsync(() -> racks.forEach(DeviceRack::finish), loop::execute);
    }

    // One task a rack, so that the hardware's timers run in between.
    private void onEachRack(Consumer<DeviceRack> action) {
        racks.forEach(rack -> loop.after(0, () -> action.accept(rack)));
    }

    private void add(DeviceRack rack) {
        racks.add(rack);
        rack.names().forEach(device -> racksByDevice.put(device, rack));
    }

    private void shareOut(List<Stimulus> stimuli) {
        for (Stimulus stimulus : stimuli) {
            DeviceRack rack = racksByDevice.get(stimulus.device());
            if (rack != null) {
                stimuliByRack.computeIfAbsent(rack, r -> new ArrayList<>()).add(stimulus);
            }
        }
    }

    private DeviceRack rackOf(String device) {
        DeviceRack rack = racksByDevice.get(device);
        if (rack == null) {
            throw new IllegalArgumentException("the device " + Names.quoted(device) + " is not hosted here");
        }
        return rack;
    }

    /** The site's device with this name, or an error that suggests the nearest. */
    public static SiteDevice device(Scenario scenario, String name) {
        SiteDevice device = scenario.site().device(name);
        if (device == null) {
            List<String> names =
                    scenario.site().devices().stream().map(SiteDevice::name).toList();
            throw new IllegalArgumentException(
                    "the site has no device " + Names.quoted(name) + Names.suggestion(name, names));
        }
        return device;
    }

    private static List<DeviceSetup> setups(Settings settings, String cell, List<SiteDevice> devices) {
        CellSecret secret = settings.secrets().apply(cell);
        return devices.stream()
                .map(device -> DeviceSetup.of(
                        device,
                        settings.units().getOrDefault(device.name(), 1),
                        settings.scenario().link(device.name()),
                        secret))
                .toList();
    }

    private static Bench bench(Settings settings, String name, List<DeviceSetup> setups) throws IOException {
        Path file = Files.createDirectories(settings.data())
                .resolve(URLEncoder.encode(name, StandardCharsets.UTF_8) + ".flash");
        FlashFile flash = FlashFile.open(
                file,
                setups.stream().map(setup -> setup.provisioning().hardwareId()).toList());
        if (settings.syncsFlash()) {
            // The record goes first, so that it is never more than one write behind the flash.
            flash.syncWrites(settings.recorder()::flush);
        }
        return new Bench(FirmwareImage.ROUSE, flash::of, Threads.freshRandom(), settings.recorder(), settings.locks());
    }
}
