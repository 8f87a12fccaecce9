package org.rouse.launch.ideal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.launch.fleet.RunFailure;
import org.rouse.network.Credentials;
import org.rouse.network.Network;
import org.rouse.network.NodeCredentials;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.mesh.Mesh;
import org.rouse.scenario.Scenario;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteGateway;

/** Plays a scenario's stimuli to three real coordinators through ideal cells, and says what each pace cost. It verifies nothing. */
public final class CellBench {
    private static final Duration NAP = Duration.ofNanos(500_000);
    private static final long BETWEEN_STARTS_US = 4_000;
    private static final long BETWEEN_FIRST_VALUES_US = 25;
    private static final long LOOK_EVERY_MS = 500;
    private static final int MOST_LOOKS = 600;
    private static final long SETTLING_MS = 3_000;

    private final Scenario scenario;
    private final List<Pace> paces;
    private final IdealTimetable timetable;
    private final Consumer<String> progress;
    private final Map<String, IdealGateway> gateways = new HashMap<>();
    private final List<Loop> loops = new ArrayList<>();
    private volatile long startUs;

    /**
     * What one pace gave. Rates are for a second. A wait is infinite if that share of the firings was never served.
     *
     * @param cores of the three coordinators together, by kind of thread
     */
    public record Lap(
            Pace pace,
            double offered,
            double committed,
            double aborted,
            double medianMs,
            double p99Ms,
            Map<String, Double> cores,
            double loadCores) {}

    private record Totals(long atNs, long committed, long aborted, ThreadTimes coordinators, ThreadTimes load) {}

    /** Throws {@link IllegalArgumentException} if the scenario ends before the paces do. */
    public CellBench(Scenario scenario, List<Pace> paces, Consumer<String> progress) {
        this.scenario = scenario;
        this.paces = paces;
        this.progress = progress;
        timetable = new IdealTimetable(scenario.stimuli(), paces);
    }

    /** {@code launcher} is the command that stands for {@code rouse}. The cluster keeps its files in the folder. */
    public List<Lap> run(List<String> launcher, Path folder, IntSupplier ports, int threadCount)
            throws IOException, InterruptedException {
        try (LaunchedCluster cluster = new LaunchedCluster(folder, ports);
                Threads threads = new Threads(loop -> loop)) {
            cluster.start(launcher);
            cluster.credentials.issueGateways(GatewayShell.cellsByGateway(scenario.site()));
            RouseClient client = cluster.client();
            client.apply(scenario.siteFiles().files(), "a benchmark");
            progress.accept("The site is applied.");
            connect(cluster, threads, threadCount);
            awaitDevices(client);
            progress.accept("Playing to the processes " + cluster.pids() + ".");
            return play(cluster, client);
        }
    }

    private void connect(LaunchedCluster cluster, Threads threads, int threadCount) throws IOException {
        List<Network> networks = new ArrayList<>();
        for (int number = 0; number < threadCount; number++) {
            loops.add(threads.loop("cells-" + number, NAP));
            networks.add(threads.network(loops.get(number), 1));
        }
        for (SiteGateway listed : scenario.site().gateways()) {
            int number = gateways.size();
            Loop loop = loops.get(number % threadCount);
            Transport wire = networks.get(number % threadCount)
                    .gateway(
                            NodeCredentials.load(Credentials.gatewayFolder(cluster.keys, listed.name())),
                            cluster.addresses);
            IdealGateway gateway = new IdealGateway(
                    loop,
                    Mesh.over(wire, loop, number),
                    stimulus -> timetable.served(stimulus, loop.nowUs() - startUs));
            gateways.put(listed.name(), gateway);
            loop.after(number * BETWEEN_STARTS_US, () -> gateway.start(List.copyOf(cluster.addresses.keySet())));
        }
    }

    private void awaitDevices(RouseClient client) throws InterruptedException {
        int devices = scenario.site().devices().size();
        for (int look = 0; sum(client.status(), Status.Building::joined) < devices; look++) {
            if (look == MOST_LOOKS) {
                throw new RunFailure("not all of the " + devices + " devices have joined");
            }
            Thread.sleep(LOOK_EVERY_MS);
        }
        long delayUs = LOOK_EVERY_MS * 1_000;
        for (SiteDevice device : scenario.site().devices()) {
            IdealGateway gateway = gatewayOf(device.name());
            delayUs += BETWEEN_FIRST_VALUES_US;
            gateway.loop.after(delayUs, () -> gateway.reportFirstValues(device));
        }
        Thread.sleep(delayUs / 1_000 + SETTLING_MS);
    }

    private List<Lap> play(LaunchedCluster cluster, RouseClient client) throws IOException, InterruptedException {
        List<ArrayDeque<Integer>> shares =
                loops.stream().map(loop -> new ArrayDeque<Integer>()).toList();
        for (int number = 0; number < timetable.size(); number++) {
            shares.get(loops.indexOf(gatewayOf(timetable.stimulus(number).device()).loop))
                    .add(number);
        }
        List<Totals> totals = new ArrayList<>(List.of(totals(cluster, client)));
        startUs = loops.get(0).nowUs();
        loops.forEach(loop -> loop.execute(() -> playWhatIsDue(loop, shares.get(loops.indexOf(loop)))));
        long endUs = startUs;
        for (Pace pace : paces) {
            endUs += pace.seconds() * 1_000_000L;
            Thread.sleep(Math.max(0, endUs - loops.get(0).nowUs()) / 1_000);
            totals.add(totals(cluster, client));
        }
        Thread.sleep(SETTLING_MS);
        List<Lap> laps = new ArrayList<>();
        for (int pace = 0; pace < paces.size(); pace++) {
            laps.add(lap(pace, totals.get(pace), totals.get(pace + 1)));
        }
        return laps;
    }

    private void playWhatIsDue(Loop loop, ArrayDeque<Integer> share) {
        long nowUs = loop.nowUs() - startUs;
        while (!share.isEmpty() && timetable.dueUs(share.element()) <= nowUs) {
            int number = share.remove();
            gatewayOf(timetable.stimulus(number).device()).play(number, timetable.stimulus(number));
        }
        if (!share.isEmpty()) {
            loop.after(timetable.dueUs(share.element()) - nowUs, () -> playWhatIsDue(loop, share));
        }
    }

    private Lap lap(int pace, Totals before, Totals after) {
        double seconds = (after.atNs - before.atNs) / 1e9;
        long[] waitsUs = timetable.waitsUs(pace);
        return new Lap(
                paces.get(pace),
                (double) waitsUs.length / paces.get(pace).seconds(),
                (after.committed - before.committed) / seconds,
                (after.aborted - before.aborted) / seconds,
                percentileMs(waitsUs, 0.5),
                percentileMs(waitsUs, 0.99),
                after.coordinators.coresByKind(before.coordinators, seconds),
                after.load.coresByKind(before.load, seconds).values().stream().reduce(0.0, Double::sum));
    }

    private static double percentileMs(long[] sortedUs, double share) {
        long waitUs = sortedUs.length == 0 ? 0 : sortedUs[(int) Math.ceil(share * sortedUs.length) - 1];
        return waitUs == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : waitUs / 1e3;
    }

    private static Totals totals(LaunchedCluster cluster, RouseClient client) throws IOException {
        Status status = client.status();
        return new Totals(
                System.nanoTime(),
                sum(status, Status.Building::committed),
                sum(status, Status.Building::aborted),
                ThreadTimes.of(cluster.pids()),
                ThreadTimes.of(List.of(ProcessHandle.current().pid())));
    }

    private static long sum(Status status, ToLongFunction<Status.Building> figure) {
        return status.buildings().stream().mapToLong(figure).sum();
    }

    private IdealGateway gatewayOf(String device) {
        return requireNonNull(
                gateways.get(requireNonNull(scenario.site().device(device)).cell()));
    }
}
