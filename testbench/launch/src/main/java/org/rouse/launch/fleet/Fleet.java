package org.rouse.launch.fleet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.TokenGrant;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.Layout;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.launch.proto.Shards;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.network.Credentials;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.scenario.Scenario;
import org.rouse.site.SiteDevice;

/**
 * A scenario's cluster as child processes, with their credentials and disks in a folder of the fleet's own. Closing it,
 * or the end of this process by any means, ends them all and deletes that folder.
 */
public final class Fleet implements AutoCloseable {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);
    private static final long POLL_MS = 100;

    private final Scenario scenario;
    private final Path folder;
    private final CleanupGuard janitor;
    private final List<Slot> slots = new CopyOnWriteArrayList<>();
    private final Map<String, Slot> slotsByNode = new HashMap<>();
    private final Map<String, Slot> slotsByCell = new HashMap<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final Thread atExit = new Thread(this::end, "end-fleet");

    /** Hears from the workers, on a thread for each. */
    public interface Listener {
        void heard(Slot from, Report news);

        /** The process ended, and not by a fault. */
        void died(Slot slot, int exitCode);
    }

    /** Makes the fleet's folder, readable by this user alone, inside {@code parent}. */
    public Fleet(Scenario scenario, Path parent) throws IOException {
        this.scenario = scenario;
        folder = Files.createTempDirectory(parent, "rouse-").toAbsolutePath();
        janitor = CleanupGuard.deleting(folder);
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    public Path folder() {
        return folder;
    }

    public Path credentials() {
        return folder.resolve("credentials");
    }

    /** Starts every process, applies the site and powers the devices on. {@code common} goes to every worker. */
    public void start(Briefing common, Path logs, Listener listener, Consumer<String> progress)
            throws IOException, InterruptedException {
        Layout layout = Layouts.local(scenario, Threads.cores(), new FreePorts());
        issueCredentials();
        JavaCommand java =
                new JavaCommand(Threads.cores(), scenario.site().devices().size());
        Files.createDirectories(logs);
        for (Job job : layout.getJobsList()) {
            Briefing briefing = common.toBuilder()
                    .setLayout(layout)
                    .setJob(job)
                    .setCredentialsFolder(credentials().toString())
                    .setDataFolder(folder.resolve(job.getName()).toString())
                    .build();
            add(new Slot(briefing, java.of(job), logs.resolve(job.getName() + ".log"), listener));
        }
        Credentials.writeServers(Credentials.clientFolder(credentials()), apis());
        progress.accept("starting %d coordinator, %d gateway and %d device processes"
                .formatted(
                        coordinators().size(),
                        slots(Job::hasGateways).size(),
                        devices().size()));
        await(CompletableFuture.allOf(slots.stream().map(Slot::ready).toArray(CompletableFuture[]::new)), "start");
        progress.accept("applying the site: %d buildings, %d devices, %d rules"
                .formatted(
                        scenario.site().buildings().size(),
                        scenario.site().devices().size(),
                        scenario.site().rules().size()));
        RouseClient client = client();
        await(
                CompletableFuture.supplyAsync(
                        () -> client.apply(scenario.siteFiles().files(), "the first version")),
                "take the site");
        awaitShards(shard -> shard.getCellsServed() == shard.getCells(), "serve every cell");
        devices().forEach(slot -> slot.tell(Order.newBuilder().setPowerOn(true)));
    }

    /** Makes every wait of the fleet end with a {@link RunFailure} that quotes the end of the worker's log. */
    public void fail(Slot slot, int exitCode) {
        failure.completeExceptionally(new RunFailure(slot.job().getName() + " ended with exit code " + exitCode
                + ". From " + slot.log() + ":\n" + Logs.tail(slot.log())));
    }

    /** Waits for the work, unless the fleet fails first. */
    public <T> T await(CompletableFuture<T> work, Duration patience, String purpose) throws InterruptedException {
        try {
            CompletableFuture.anyOf(failure, work).get(patience.toMillis(), TimeUnit.MILLISECONDS);
            return work.join();
        } catch (TimeoutException e) {
            throw new RunFailure("the cluster did not " + purpose + " in " + patience.toSeconds() + " s; see the logs");
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw cause instanceof RunFailure known
                    ? known
                    : new RunFailure("the cluster did not " + purpose + ": " + cause.getMessage());
        }
    }

    /** Waits until every building's leader answers, and meets the condition. */
    public void awaitShards(Predicate<ShardStatus> condition, String purpose) throws InterruptedException {
        long untilNs = System.nanoTime() + START_PATIENCE.toNanos();
        while (!await(survey().handle((all, no) -> no == null && all.stream().allMatch(condition)), purpose)) {
            if (System.nanoTime() > untilNs) {
                throw new RunFailure("the cluster did not " + purpose + " in time; see the logs");
            }
            Thread.sleep(POLL_MS);
        }
    }

    /** Every building's status. It fails if one has no leader. */
    public CompletableFuture<List<ShardStatus>> survey() {
        return askCoordinator(Order.newBuilder().setSurvey(true)).thenApply(report -> {
            List<Shards.Shard> shards = report.getShards().getShardsList();
            if (shards.size() != scenario.site().buildings().size()) {
                throw new RunFailure("the coordinator does not know the site yet");
            }
            return shards.stream().map(Shards.Shard::getStatus).toList();
        });
    }

    /** Asks the coordinators that are well, in turn. */
    public CompletableFuture<Report> askCoordinator(Order.Builder order) {
        List<Slot> well = coordinators().stream().filter(Slot::isWell).toList();
        return well.isEmpty()
                ? CompletableFuture.failedFuture(new RunFailure("every coordinator is down"))
                : well.get(Math.floorMod(turn.getAndIncrement(), well.size())).ask(order);
    }

    public RouseClient client() throws IOException {
        return new RouseClient(apis(), Credentials.readToken(Credentials.clientFolder(credentials())));
    }

    public List<URI> apis() {
        return coordinators().stream().map(slot -> Layouts.api(slot.job())).toList();
    }

    public List<Slot> slots(Predicate<Job> kind) {
        return slots.stream().filter(slot -> kind.test(slot.job())).toList();
    }

    public List<Slot> coordinators() {
        return slots(Job::hasCoordinator);
    }

    public List<Slot> devices() {
        return slots(Job::hasDevices);
    }

    /** The process of a coordinator or a gateway. */
    public Slot node(String name) {
        return found(slotsByNode, name);
    }

    public Slot cell(String name) {
        return found(slotsByCell, name);
    }

    public Slot device(String name) {
        SiteDevice device = scenario.site().device(name);
        return cell(device == null ? name : device.cell());
    }

    @Override
    public void close() {
        end();
        try {
            Runtime.getRuntime().removeShutdownHook(atExit);
        } catch (IllegalStateException alreadyExiting) {
            // The hook then runs, and finds nothing left to do.
        }
    }

    private synchronized void end() {
        slots.forEach(Slot::kill);
        slots.forEach(Slot::awaitEnd);
        janitor.close();
    }

    private <T> T await(CompletableFuture<T> work, String purpose) throws InterruptedException {
        return await(work, START_PATIENCE, purpose);
    }

    private void add(Slot slot) {
        slots.add(slot);
        Job job = slot.job();
        if (job.hasCoordinator()) {
            slotsByNode.put(job.getName(), slot);
        }
        job.getGateways().getGatewaysList().forEach(gateway -> slotsByNode.put(gateway, slot));
        job.getDevices().getCellsList().forEach(cell -> slotsByCell.put(cell, slot));
    }

    private static Slot found(Map<String, Slot> slots, String name) {
        Slot slot = slots.get(name);
        if (slot == null) {
            throw new IllegalArgumentException("no process runs " + name);
        }
        return slot;
    }

    private void issueCredentials() throws IOException {
        Credentials credentials = Credentials.create(credentials(), TokenGrant::hash);
        for (int number = 1; number <= scenario.settings().coordinators(); number++) {
            credentials.issueCoordinator(number, List.of());
        }
        credentials.issueGateways(GatewayShell.cellsByGateway(scenario.site()));
    }
}
