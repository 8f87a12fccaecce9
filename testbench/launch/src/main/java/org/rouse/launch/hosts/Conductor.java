package org.rouse.launch.hosts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.client.RouseClient;
import org.rouse.gateway.Protocol;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.fleet.RunFailure;
import org.rouse.launch.proto.Cue;
import org.rouse.launch.run.RequestSender;
import org.rouse.network.Credentials;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.record.RecordFolder;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Wan;
import org.rouse.simulation.play.Cluster;
import org.rouse.simulation.play.Play;
import org.rouse.site.Place;

/** The runner's share: it keeps the run's clock, applies the site, plays the clients, and says when to begin and end. */
final class Conductor {
    private static final Duration START_PATIENCE = Duration.ofMinutes(10);
    private static final long POLL_MS = 500;
    private static final long PROGRESS_GAP_NS = 4_000_000_000L;
    /** Several beats of every machine, so that each hears of the end. */
    private static final long FAREWELL_MS = 4_000;

    private final Scenario scenario;
    private final MachineRegistry machineRegistry;
    private final RouseClient client;
    private final Consumer<String> progress;
    private final long startedNs = System.nanoTime();
    private volatile long quietUntilNs = startedNs;

    private Conductor(MachineShare share, Scenario scenario, MachineRegistry machineRegistry, Consumer<String> progress)
            throws IOException {
        this.scenario = scenario;
        this.machineRegistry = machineRegistry;
        this.progress = progress;
        Path own = Credentials.clientFolder(share.credentials());
        client = new RouseClient(
                share.hosts().with(Machine.Role.COORDINATOR).stream()
                        .map(Machine::apiUrl)
                        .toList(),
                Credentials.readToken(own),
                Credentials.authorityCertificate(own));
    }

    static void play(MachineShare share, Protocol protocol, Consumer<String> progress)
            throws IOException, InterruptedException {
        Scenario scenario = ScenarioFolder.load(share.scenario());
        check(share, scenario);
        ScenarioFolder.copy(share.scenario(), share.out());
        long offsetUs = RunClock.offsetUs(Instant.now());
        List<Place> places = scenario.settings().geography().places();
        Cue first = Cue.newBuilder()
                .addAllSites(places.stream().map(Place::site).toList())
                .addAllRooms(places.stream().map(Place::room).toList())
                .setReplicas(scenario.settings().replicas())
                .setProtocol(protocol.name())
                .build();
        try (MachineRegistry machineRegistry = new MachineRegistry(share.hosts(), first, offsetUs);
                Threads threads = new Threads(loop -> new RunClock(loop, offsetUs))) {
            Conductor conductor = new Conductor(share, scenario, machineRegistry, progress);
            Cue.Stage end = Cue.Stage.FAILED;
            try {
                conductor.start();
                try (Recorder recorder = share.openRecorder()) {
                    conductor.play(threads, recorder, protocol);
                }
                end = Cue.Stage.OVER;
            } finally {
                machineRegistry.announce(end);
                Thread.sleep(FAREWELL_MS);
            }
        }
    }

    private static void check(MachineShare share, Scenario scenario) {
        if (!scenario.settings().faults().isEmpty() || scenario.readsClock()) {
            throw new IllegalArgumentException("on separate machines a scenario can neither list faults nor read the"
                    + " clock bag; cause faults from outside and note them with 'rouse faults', or use 'rouse run'");
        }
        if (!Wan.of(scenario).isInstant()) {
            throw new IllegalArgumentException(
                    "on separate machines the wire is real; remove wire_delay, wire_loss and line_delay, and slow the network from outside");
        }
        if (Files.exists(share.out().resolve(RecordFolder.PARTS)) || RecordFolder.isMerged(share.out())) {
            throw new IllegalArgumentException(share.out() + " holds a record already. The runner cannot resume a run,"
                    + " so start every machine again with empty folders");
        }
        int listed = share.hosts().coordinators().size();
        if (listed != scenario.settings().coordinators()) {
            throw share.hosts()
                    .wrong(List.of("it lists " + listed + " coordinators, and scenario.yaml asks for "
                            + scenario.settings().coordinators()));
        }
        share.hosts().place(scenario.site());
    }

    private void start() throws InterruptedException {
        await(machineRegistry::unready, "machines have not started");
        say("every machine has started; applying the site");
        client.withPatience(START_PATIENCE).apply(scenario.siteFiles().files(), "the first version");
        say("the site is installed");
        await(this::unserved, "buildings have a cell that is not served");
        say("every cell is served; powering the devices on");
        machineRegistry.announce(Cue.Stage.JOINING);
    }

    private List<String> unserved() {
        Set<String> unserved = new TreeSet<>(scenario.site().buildings());
        client.status().buildings().stream()
                .filter(building -> building.leader() != null && building.cellsServed() == building.cells())
                .forEach(building -> unserved.remove(building.name()));
        return List.copyOf(unserved);
    }

    private void await(Supplier<List<String>> missing, String trouble) throws InterruptedException {
        long untilNs = System.nanoTime() + START_PATIENCE.toNanos();
        for (List<String> left = missing.get(); !left.isEmpty(); left = missing.get()) {
            String state = left.size() + " " + trouble + ", such as " + left.get(0);
            if (System.nanoTime() > untilNs) {
                throw new RunFailure("after " + START_PATIENCE.toMinutes() + " minutes, " + state);
            }
            sayIfQuiet(state);
            Thread.sleep(POLL_MS);
        }
    }

    private void play(Threads threads, Recorder recorder, Protocol protocol) throws InterruptedException {
        Loop loop = threads.loop("play");
        Cluster cluster = new RemoteCluster(
                client.withPatience(RequestSender.PATIENCE), machineRegistry, threads.pool("asking", 8));
        Play play = new Play(
                loop, scenario, cluster, recorder, Play.Label.of("run", protocol), step -> sayIfQuiet("" + step));
        try {
            RecordLine.Run run = CompletableFuture.completedFuture(play)
                    .thenComposeAsync(ready -> ready.start(0), loop::execute)
                    .get();
            say("the run is over; its time 0 was " + Instant.EPOCH.plus(run.zeroUs(), ChronoUnit.MICROS));
        } catch (ExecutionException e) {
            throw new RunFailure(
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        }
    }

    private void sayIfQuiet(String text) {
        if (System.nanoTime() - quietUntilNs >= 0) {
            say(text);
        }
    }

    private void say(String text) {
        quietUntilNs = System.nanoTime() + PROGRESS_GAP_NS;
        progress.accept(String.format(Locale.ROOT, "[%6.1f s] %s", (System.nanoTime() - startedNs) / 1e9, text));
    }
}
