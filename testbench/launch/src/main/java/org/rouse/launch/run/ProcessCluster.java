package org.rouse.launch.run;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rouse.client.RouseClient;
import org.rouse.launch.fleet.Fleet;
import org.rouse.launch.fleet.Slot;
import org.rouse.launch.proto.Harm;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.launch.proto.Shards;
import org.rouse.platform.Loop;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;
import org.rouse.simulation.play.Cluster;
import org.rouse.simulation.play.Survey;

/** A fleet, as a play needs it: requests go over HTTP, and faults are real signals and files. */
final class ProcessCluster implements Cluster {
    private static final long LEADERS_PERIOD_US = 100_000;

    private final Fleet fleet;
    private final RouseClient client;
    private final Map<String, Shards.Shard> shards = new ConcurrentHashMap<>();
    private final CompletableFuture<Long> zero = new CompletableFuture<>();

    ProcessCluster(Fleet fleet) throws IOException {
        this.fleet = fleet;
        client = fleet.client().withPatience(RequestSender.PATIENCE);
    }

    /** Completes with time 0 on the wall clock, a little ahead of it. */
    CompletableFuture<Long> zeroWallUs() {
        return zero;
    }

    /** Keeps {@link #leaderOf} fresh, since a fault cannot wait for the answer when its moment comes. */
    void followLeaders(Loop loop) {
        CompletableFuture<Void> unused = fleet.askCoordinator(Order.newBuilder().setLeaders(true))
                .thenAccept(report ->
                        report.getShards().getShardsList().forEach(shard -> shards.put(shard.getBuilding(), shard)));
        loop.after(LEADERS_PERIOD_US, () -> followLeaders(loop));
    }

    @Override
    public CompletableFuture<Survey> survey() {
        CompletableFuture<Integer> locked = askDevices(Order.newBuilder().setCountLocked(true))
                .thenApply(
                        reports -> reports.stream().mapToInt(Report::getLocked).sum());
        return fleet.survey().thenCombine(locked, Survey::of);
    }

    @Override
    public void playStimuli(long zeroWallUs) {
        fleet.devices().forEach(slot -> slot.tell(Order.newBuilder().setPlayFromUs(zeroWallUs)));
        zero.complete(zeroWallUs);
    }

    @Override
    public void copyDisks() {
        fleet.coordinators().forEach(Slot::keepDisk);
    }

    @Override
    public void fault(FaultLine.Target target, String name, Fault.Action action, boolean begins) {
        Harm.Builder harm =
                Harm.newBuilder().setName(name).setAction(action.name()).setBegins(begins);
        if (target == FaultLine.Target.DEVICE) {
            fleet.device(name).tell(Order.newBuilder().setHarm(harm));
        } else if (target == FaultLine.Target.LINE) {
            fleet.coordinators().forEach(slot -> slot.cutLine(name, begins));
        } else if (action == Fault.Action.JAM) {
            fleet.cell(name).tell(Order.newBuilder().setHarm(harm.setIsCell(true)));
        } else {
            fleet.node(name).fault(action, begins);
        }
    }

    @Override
    public @Nullable String leaderOf(String building) {
        String leader = shard(building).getLeader();
        return !leader.isEmpty() && fleet.node(leader).isWell() ? leader : null;
    }

    @Override
    public List<String> membersOf(String building) {
        return shard(building).getMembersList();
    }

    @Override
    public CompletableFuture<Reply> submit(Request request, int tries) {
        return RequestSender.send(client, request);
    }

    @Override
    public CompletableFuture<Void> stopHardware() {
        return askDevices(Order.newBuilder().setFinish(true)).thenAccept(reports -> {});
    }

    @Override
    public CompletableFuture<List<RecordLine.Bag>> storeBags(String building) {
        return fleet.askCoordinator(Order.newBuilder().setDump(building))
                .thenApply(report -> Cluster.bags(report.getBags()));
    }

    private Shards.Shard shard(String building) {
        return shards.getOrDefault(building, Shards.Shard.getDefaultInstance());
    }

    private CompletableFuture<List<Report>> askDevices(Order.Builder order) {
        List<CompletableFuture<Report>> answers =
                fleet.devices().stream().map(slot -> slot.ask(order)).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(all -> answers.stream().map(CompletableFuture::join).toList());
    }
}
