package org.rouse.launch.fleet;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.rouse.launch.proto.DevicesJob;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.Layout;
import org.rouse.network.Identity;
import org.rouse.node.GatewayShell;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Wan;
import org.rouse.site.Place;
import org.rouse.site.SiteGateway;

/** Makes and reads a {@link Layout}. */
public final class Layouts {
    static final String LOOPBACK = "127.0.0.1";
    private static final int CORES_A_PROCESS = 4;
    // Every JVM compiles the same code again, which on a large site takes more of the machine than the work does.
    private static final int CORES_A_LARGE_PROCESS = 32;

    private Layouts() {}

    /**
     * Everything on this machine. Each cell has a process for its devices and one for its gateway as long as there are
     * cores for them, and beyond that neighbours share. A gateway that a fault will stop always has its own.
     */
    static Layout local(Scenario scenario, int cores, IntSupplier ports) {
        Wan wan = Wan.of(scenario);
        Layout.Builder layout = Layout.newBuilder()
                .putAllLines(wan.lines())
                .setLineDelayUs(wan.lineDelay().toNanos() / 1000)
                .setReplicas(scenario.settings().replicas())
                .setWireDelayUs(scenario.settings().wire().delay().toNanos() / 1000)
                .setWireLoss(scenario.settings().wire().loss());
        for (int number = 1; number <= scenario.settings().coordinators(); number++) {
            Place place =
                    requireNonNull(wan.places().get(Identity.coordinator(number).name()));
            job(layout, Identity.coordinator(number).name())
                    .getCoordinatorBuilder()
                    .setSite(place.site())
                    .setRoom(place.room())
                    .setNumber(number)
                    .setPort(ports.getAsInt())
                    .setApiPort(ports.getAsInt());
        }
        List<String> cells =
                scenario.site().gateways().stream().map(SiteGateway::name).toList();
        int processes = Math.max(
                2,
                cores
                        / (JavaCommand.isLarge(scenario.site().devices().size())
                                ? CORES_A_LARGE_PROCESS
                                : CORES_A_PROCESS));
        List<String> alone =
                cells.stream().filter(cell -> isHarmed(cell, scenario)).toList();
        List<List<String>> gateways =
                split(cells.stream().filter(cell -> !alone.contains(cell)).toList(), processes);
        alone.forEach(gateway -> gateways.add(List.of(gateway)));
        for (int i = 0; i < gateways.size(); i++) {
            job(layout, "gateways-" + (i + 1)).getGatewaysBuilder().addAllGateways(gateways.get(i));
        }
        // As many as share a gateways' thread, so that the two talk only to each other, in bundles.
        int cellsAThread = GatewayShell.gatewaysALoop();
        List<List<String>> devices = split(cells, processes);
        for (int i = 0; i < devices.size(); i++) {
            DevicesJob.Builder job =
                    job(layout, "devices-" + (i + 1)).getDevicesBuilder().addAllCells(devices.get(i));
            do {
                job.addPorts(ports.getAsInt());
            } while (job.getPortsCount() < Math.min(cores / processes, (job.getCellsCount() - 1) / cellsAThread + 1));
        }
        return layout.build();
    }

    static Wan wan(Layout layout) {
        Map<String, Place> places = layout.getJobsList().stream()
                .filter(Job::hasCoordinator)
                .collect(Collectors.toMap(
                        Job::getName,
                        job -> new Place(
                                job.getCoordinator().getSite(),
                                job.getCoordinator().getRoom())));
        return new Wan(
                places,
                layout.getLinesMap(),
                new Settings.Wire(Duration.ofNanos(layout.getWireDelayUs() * 1000), layout.getWireLoss()),
                Duration.ofNanos(layout.getLineDelayUs() * 1000));
    }

    public static URI api(Job coordinator) {
        return URI.create("http://" + coordinator.getHost() + ":"
                + coordinator.getCoordinator().getApiPort());
    }

    static Map<String, InetSocketAddress> coordinators(Layout layout) {
        Map<String, InetSocketAddress> addresses = new LinkedHashMap<>();
        for (Job job : layout.getJobsList()) {
            if (job.hasCoordinator()) {
                addresses.put(
                        job.getName(),
                        new InetSocketAddress(
                                job.getHost(), job.getCoordinator().getPort()));
            }
        }
        return addresses;
    }

    static Map<String, InetSocketAddress> radios(Layout layout) {
        Map<String, InetSocketAddress> addresses = new HashMap<>();
        for (Job job : layout.getJobsList()) {
            cellsByRadio(job).forEach((address, cells) -> cells.forEach(cell -> addresses.put(cell, address)));
        }
        return addresses;
    }

    /** Where a job's cells listen. */
    static Map<InetSocketAddress, List<String>> cellsByRadio(Job job) {
        DevicesJob devices = job.getDevices();
        Map<InetSocketAddress, List<String>> cells = new LinkedHashMap<>();
        for (int i = 0; i < devices.getCellsCount(); i++) {
            var address = new InetSocketAddress(
                    job.getHost(), devices.getPorts(i * devices.getPortsCount() / devices.getCellsCount()));
            cells.computeIfAbsent(address, first -> new ArrayList<>()).add(devices.getCells(i));
        }
        return cells;
    }

    private static Job.Builder job(Layout.Builder layout, String name) {
        return layout.addJobsBuilder().setName(name).setHost(LOOPBACK);
    }

    private static boolean isHarmed(String gateway, Scenario scenario) {
        return scenario.settings().faults().stream()
                .anyMatch(fault ->
                        fault.action() != Fault.Action.JAM && fault.target().equals(new Fault.Gateway(gateway)));
    }

    private static List<List<String>> split(List<String> names, int most) {
        int parts = Math.min(most, names.size());
        List<List<String>> split = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            split.add(names.subList(part * names.size() / parts, (part + 1) * names.size() / parts));
        }
        return split;
    }
}
